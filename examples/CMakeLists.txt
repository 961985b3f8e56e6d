find_package(CLI11 REQUIRED)
find_package(PNG REQUIRED)
find_library(segyio_library segyio REQUIRED)

# Only these files call Halyard. The rest is physics and files, which the MPI twin in bench/ shares.
file(GLOB seismic_parallel CONFIGURE_DEPENDS seismic/main.cc seismic/solver.cc seismic/agreement.cc)
file(GLOB seismic_serial CONFIGURE_DEPENDS seismic/*.cc)
list(REMOVE_ITEM seismic_serial ${seismic_parallel})

add_library(seismic_physics STATIC ${seismic_serial})
target_include_directories(seismic_physics PUBLIC seismic ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(seismic_physics PUBLIC fmt::fmt PRIVATE CLI11::CLI11 PNG::PNG ${segyio_library})
target_compile_definitions(seismic_physics PRIVATE XXH_INLINE_ALL)
# A fused multiply-add rounds differently, and a compiler may use it for some cells and not for others.
target_compile_options(seismic_physics PRIVATE -ffp-contract=off)
# The stencil must vectorise. It runs on one thread, and the thread sanitizer would only make it a hundred times slower.
set_source_files_properties(seismic/wave.cc PROPERTIES COMPILE_OPTIONS
                            "-O3;-fopenmp-simd;-fno-trapping-math;-fno-sanitize=thread")
# Option parsing runs once, and takes half as long to compile with little optimisation.
set_source_files_properties(seismic/survey.cc PROPERTIES COMPILE_OPTIONS "$<$<NOT:$<CONFIG:Debug>>:-Og>")

add_executable(halyard-seismic ${seismic_parallel})
target_link_libraries(halyard-seismic PRIVATE halyard seismic_physics)
set_target_properties(seismic_physics halyard-seismic PROPERTIES UNITY_BUILD ${HALYARD_UNITY_BUILD} UNITY_BUILD_BATCH_SIZE 0)
install(TARGETS halyard-seismic)
