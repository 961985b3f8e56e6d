add_subdirectory(python)

if(NOT CMAKE_Fortran_COMPILER)
  message(STATUS "No Fortran compiler: the Fortran module is left out")
  return()
endif()

set(modules ${PROJECT_BINARY_DIR}/modules)
file(GLOB fortran_modules CONFIGURE_DEPENDS fortran/halyard*.[fF]90)
file(GLOB fortran_helpers CONFIGURE_DEPENDS fortran/*.c)
add_library(halyard_fortran SHARED ${fortran_modules} ${fortran_helpers})
target_link_libraries(halyard_fortran PUBLIC halyard PRIVATE ${CMAKE_DL_LIBS})
target_include_directories(halyard_fortran INTERFACE $<BUILD_INTERFACE:${modules}> PRIVATE ${PROJECT_SOURCE_DIR}/src)
# Raise this when a module procedure goes, or its arguments change: even an optional one is passed. The file's name has it
# too, or an installation would replace the library behind the old link.
set(fortran_abi 2)
set_target_properties(halyard_fortran PROPERTIES OUTPUT_NAME halyard-fortran EXPORT_NAME fortran
                      Fortran_MODULE_DIRECTORY ${modules} VERSION ${fortran_abi}.${PROJECT_VERSION} SOVERSION ${fortran_abi})
# The module must flush the program's own units, and the program may have a static copy of the runtime. That copy serves only
# references without a version. So the module is linked with an empty library that bears the shared runtime's name.
if(CMAKE_Fortran_COMPILER_ID STREQUAL GNU)
  file(CONFIGURE OUTPUT runtime_name.c CONTENT "typedef int nothing;\n")
  add_library(runtime_name SHARED ${CMAKE_CURRENT_BINARY_DIR}/runtime_name.c)
  set_target_properties(runtime_name PROPERTIES NO_SONAME ON LINK_OPTIONS -Wl,-soname,libgfortran.so.5
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  list(REMOVE_ITEM CMAKE_Fortran_IMPLICIT_LINK_LIBRARIES gfortran)
  set_target_properties(halyard_fortran PROPERTIES LINKER_LANGUAGE C)
  target_link_options(halyard_fortran PRIVATE -Wl,--push-state,--no-as-needed,$<TARGET_FILE:runtime_name>,--pop-state)
  add_dependencies(halyard_fortran runtime_name)
endif()

include(${PROJECT_SOURCE_DIR}/cmake/FortranDescriptors.cmake)
configure_file(${fortran_binding_folder}/ISO_Fortran_binding.h descriptors/ISO_Fortran_binding.h COPYONLY)
target_include_directories(halyard_fortran SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/descriptors) # before the C compiler's own

add_executable(heat fortran/heat.f90)
target_link_libraries(heat PRIVATE halyard_fortran)
set_target_properties(heat PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

install(TARGETS halyard_fortran EXPORT halyard)
install(FILES ${modules}/halyard.mod TYPE INCLUDE)
