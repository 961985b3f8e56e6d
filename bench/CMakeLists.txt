# The seismic example's twin on MPICH. It is built if MPICH is there, and is not installed.
pkg_check_modules(mpich IMPORTED_TARGET mpich)
if(mpich_FOUND AND NOT HALYARD_SANITIZE)
  add_executable(seismic-mpi seismic_mpi.cc)
  target_link_libraries(seismic-mpi PRIVATE seismic_physics PkgConfig::mpich)
  target_compile_definitions(seismic-mpi PRIVATE MPICH_SKIP_MPICXX)
endif()
