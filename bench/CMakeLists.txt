# The seismic example's twin on MPICH. It is built if MPICH is there, and is not installed.
pkg_check_modules(mpich IMPORTED_TARGET mpich)
if(mpich_FOUND AND NOT HALYARD_SANITIZE)
  add_executable(seismic-mpi seismic_mpi.cc)
  target_link_libraries(seismic-mpi PRIVATE seismic_physics PkgConfig::mpich)
  target_compile_definitions(seismic-mpi PRIVATE MPICH_SKIP_MPICXX)
endif()

# Its hand-written packing gets the compiler's best effort, whatever the build's own flags are.
add_executable(grid-packing EXCLUDE_FROM_ALL grid_packing.cc)
target_link_libraries(grid-packing PRIVATE halyard fmt::fmt)
target_compile_options(grid-packing PRIVATE -O3 -fopenmp-simd $<$<CXX_COMPILER_ID:GNU>:-fno-tree-loop-distribute-patterns>)

add_executable(codec-bench EXCLUDE_FROM_ALL codec.cc)
target_link_libraries(codec-bench PRIVATE halyard_bench)
