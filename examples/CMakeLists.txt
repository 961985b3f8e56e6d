find_package(CLI11 REQUIRED)
find_package(PNG REQUIRED)
find_library(segyio_library segyio REQUIRED)

file(GLOB seismic_sources CONFIGURE_DEPENDS seismic/*.cc)
add_executable(halyard-seismic ${seismic_sources})
target_link_libraries(halyard-seismic PRIVATE halyard fmt::fmt CLI11::CLI11 PNG::PNG ${segyio_library})
target_compile_definitions(halyard-seismic PRIVATE XXH_INLINE_ALL)
halyard_precompile_headers(halyard-seismic fmt/core.h)
# A fused multiply-add rounds differently, and a compiler may use it for some cells and not for others.
target_compile_options(halyard-seismic PRIVATE -ffp-contract=off)
# The stencil must vectorise. It runs on one thread, and the thread sanitizer would only make it a hundred times slower.
set_source_files_properties(seismic/wave.cc PROPERTIES COMPILE_OPTIONS
                            "-O3;-fopenmp-simd;-fno-trapping-math;-fno-sanitize=thread")
install(TARGETS halyard-seismic)
