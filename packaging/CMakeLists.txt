# How other programs find Halyard. Every path is relative to the file that holds it, so an installation can be moved.
include(CMakePackageConfigHelpers)

set(staged ${CMAKE_CURRENT_BINARY_DIR}/staged)
set(executable FILE_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)

# Writes one wrapper for the build tree, and one to install.
function(compiler_wrapper name variable compiler)
  list(JOIN sanitize " " flags)
  file(RELATIVE_PATH to_include ${CMAKE_INSTALL_FULL_BINDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
  file(RELATIVE_PATH to_lib ${CMAKE_INSTALL_FULL_BINDIR} ${CMAKE_INSTALL_FULL_LIBDIR})
  configure_file(oshcc.in ${staged}/${name} @ONLY ${executable})
  install(PROGRAMS ${staged}/${name} TYPE BIN)

  set(to_include ../include)
  set(to_lib ../lib)
  configure_file(oshcc.in ${PROJECT_BINARY_DIR}/bin/${name} @ONLY ${executable})
endfunction()

file(CREATE_LINK ${PROJECT_SOURCE_DIR}/include ${PROJECT_BINARY_DIR}/include SYMBOLIC)
# The library has a C interface, so a program need not use the compiler that built it, unless that added a sanitizer.
if(HALYARD_SANITIZE)
  compiler_wrapper(oshcc OSHMEM_CC ${CMAKE_C_COMPILER})
  compiler_wrapper(oshc++ OSHMEM_CXX ${CMAKE_CXX_COMPILER})
else()
  compiler_wrapper(oshcc OSHMEM_CC cc)
  compiler_wrapper(oshc++ OSHMEM_CXX c++)
endif()
configure_file(oshrun ${PROJECT_BINARY_DIR}/bin/oshrun COPYONLY)
install(PROGRAMS oshrun TYPE BIN)
install(FILES completion.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions RENAME halyard)

function(pkg_config_file name description requires)
  file(RELATIVE_PATH pc_to_include ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
  configure_file(halyard.pc.in ${staged}/${name}.pc @ONLY)
  install(FILES ${staged}/${name}.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endfunction()

pkg_config_file(halyard "Put-with-signal over shared memory and TCP" "")
pkg_config_file(halyard-shmem "OpenSHMEM 1.6 on Halyard" "halyard = ${PROJECT_VERSION}")
if(CMAKE_Fortran_COMPILER)
  pkg_config_file(halyard-fortran "Halyard's Fortran module" "halyard = ${PROJECT_VERSION}")
endif()

# find_package(halyard) gives halyard::halyard and halyard::shmem.
set(package ${CMAKE_INSTALL_LIBDIR}/cmake/halyard)
install(EXPORT halyard NAMESPACE halyard:: FILE halyard-targets.cmake DESTINATION ${package})
write_basic_package_version_file(${staged}/halyard-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES halyard-config.cmake ${staged}/halyard-config-version.cmake DESTINATION ${package})

configure_file(modulefile.in ${staged}/modulefile @ONLY)
install(FILES ${staged}/modulefile DESTINATION ${CMAKE_INSTALL_DATADIR}/modulefiles/halyard RENAME ${PROJECT_VERSION})

# The licence, the manual's sources and the examples.
set(top ${PROJECT_SOURCE_DIR})
install(FILES ${top}/LICENSE ${top}/README.md ${top}/CHANGELOG.md TYPE DOC)
install(DIRECTORY ${top}/docs ${top}/examples TYPE DOC PATTERN site EXCLUDE PATTERN __pycache__ EXCLUDE
        PATTERN CMakeLists.txt EXCLUDE)
install(DIRECTORY slurm kubernetes container cloud DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples USE_SOURCE_PERMISSIONS)
install(FILES ${top}/bindings/fortran/heat.f90 DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples/fortran)
# A .mod file serves only the compiler that wrote it, so users of another one need the source.
install(DIRECTORY ${top}/bindings/fortran DESTINATION ${CMAKE_INSTALL_DATADIR}/halyard PATTERN heat.f90 EXCLUDE)
install(FILES ${top}/src/api/binding_calls.h DESTINATION ${CMAKE_INSTALL_DATADIR}/halyard/fortran/api)
install(FILES ${top}/cmake/FortranDescriptors.cmake DESTINATION ${CMAKE_INSTALL_DATADIR}/halyard/fortran)
install(FILES fortran-source.cmake DESTINATION ${CMAKE_INSTALL_DATADIR}/halyard/fortran RENAME CMakeLists.txt)

# The man pages are made by running the programs, which a cross build cannot do.
find_program(help2man help2man)
if(help2man AND NOT HALYARD_SANITIZE AND NOT CMAKE_CROSSCOMPILING)
  set(pages ${PROJECT_BINARY_DIR}/man/man1)
  add_custom_command(OUTPUT ${pages}/halyard.1
                     COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/manpages ${PROJECT_BINARY_DIR}/bin ${PROJECT_VERSION} ${pages}
                     DEPENDS manpages halyard_command $<TARGET_NAME_IF_EXISTS:halyard-seismic>
                             $<TARGET_NAME_IF_EXISTS:halyard-rtm>)
  add_custom_target(manpages ALL DEPENDS ${pages}/halyard.1)
  install(DIRECTORY ${pages} TYPE MAN)
endif()
