# The package is Python over cffi, so building it needs no Python. Three files are added to its sources: halyard.cdef, the
# preprocessed C API; library.path, the way from the package to the shared library; and at-exit.so.
set(package ${PROJECT_BINARY_DIR}/python/halyard)
file(MAKE_DIRECTORY ${package})
file(GLOB sources CONFIGURE_DEPENDS halyard/*.py halyard/py.typed)
foreach(source ${sources})
  cmake_path(GET source FILENAME name)
  file(CREATE_LINK ${source} ${package}/${name} SYMBOLIC)
endforeach()
set(soname libhalyard.so.${PROJECT_VERSION_MAJOR})
file(WRITE ${package}/library.path "../../lib/${soname}\n")

# cffi knows the standard types itself, and -imacros keeps their headers out of the output.
file(GLOB headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/include/halyard/*.h)
add_custom_command(OUTPUT ${package}/halyard.cdef
                   COMMAND ${CMAKE_C_COMPILER} -E -P -imacros stddef.h -imacros stdint.h -imacros stdio.h "-D__attribute__(x)="
                           -I${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/include/halyard.h -o ${package}/halyard.cdef
                   DEPENDS ${PROJECT_SOURCE_DIR}/include/halyard.h ${headers} VERBATIM)
add_library(halyard_python_at_exit MODULE at_exit.c)
target_include_directories(halyard_python_at_exit PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(halyard_python_at_exit PRIVATE Threads::Threads)
set_target_properties(halyard_python_at_exit PROPERTIES PREFIX "" OUTPUT_NAME at-exit LIBRARY_OUTPUT_DIRECTORY ${package})
add_custom_target(halyard_python ALL DEPENDS ${package}/halyard.cdef halyard halyard_python_at_exit)

# The interpreter that the tests use, and whose search path decides where the package is installed.
function(has_numpy_and_cffi result interpreter)
  execute_process(COMMAND ${interpreter} -c "import cffi, numpy" RESULT_VARIABLE failed OUTPUT_QUIET ERROR_QUIET)
  if(failed)
    set(${result} FALSE PARENT_SCOPE)
  endif()
endfunction()
if(NOT HALYARD_PYTHON)
  find_program(python_on_path python3)
  foreach(interpreter ${python_on_path} /usr/bin/python3)
    set(usable TRUE)
    has_numpy_and_cffi(usable ${interpreter})
    if(usable)
      set(HALYARD_PYTHON ${interpreter} CACHE FILEPATH "A Python that has NumPy and cffi" FORCE)
      break()
    endif()
  endforeach()
endif()
set(HALYARD_PYTHON_DIR "" CACHE STRING "Where to install the Python package, relative to the prefix; by default the interpreter decides")

configure_file(install.cmake.in install.cmake @ONLY)
install(SCRIPT ${CMAKE_CURRENT_BINARY_DIR}/install.cmake)
