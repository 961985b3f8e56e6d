find_package(CLI11 REQUIRED)
find_package(PNG REQUIRED)
find_library(segyio_library segyio REQUIRED)

# The solver, the physics and the files, which both programs share.
file(GLOB common CONFIGURE_DEPENDS common/*.cc)
add_library(seismic_common STATIC ${common} ${PROJECT_SOURCE_DIR}/src/base/new_file.cc)
target_include_directories(seismic_common PUBLIC common ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(seismic_common PUBLIC fmt::fmt CLI11::CLI11 PRIVATE PNG::PNG ${segyio_library})
target_compile_definitions(seismic_common PUBLIC XXH_INLINE_ALL)
# A fused multiply-add rounds differently, and a compiler may use it for some cells and not for others.
target_compile_options(seismic_common PUBLIC -ffp-contract=off)
# The stencil runs on one thread, and the thread sanitizer would only make it a hundred times slower.
set_source_files_properties(common/stencil.cc common/wave.cc PROPERTIES COMPILE_OPTIONS "-O3;-fno-sanitize=thread")
# With the checks for undefined behaviour, its many inlined forms take a minute to compile.
set_property(SOURCE common/stencil.cc APPEND PROPERTY COMPILE_OPTIONS -fno-sanitize=undefined)
# Option parsing runs once, and takes half as long to compile with little optimisation.
set_source_files_properties(common/model_options.cc seismic/options.cc rtm/options.cc
                            PROPERTIES COMPILE_OPTIONS "$<$<NOT:$<CONFIG:Debug>>:-Og>" COMPILE_DEFINITIONS XXH_NO_INLINE_HINTS=1)

# The MPI twin in bench/ shares all that does not call Halyard, so the solver is an object file of its own.
set_source_files_properties(common/solver.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
add_library(seismic_physics STATIC seismic/options.cc seismic/picture.cc seismic/segy_traces.cc)
target_include_directories(seismic_physics PUBLIC seismic)
target_link_libraries(seismic_physics PUBLIC seismic_common)

add_executable(halyard-seismic seismic/main.cc seismic/agreement.cc)
target_link_libraries(halyard-seismic PRIVATE seismic_physics seismic_common halyard)

file(GLOB rtm CONFIGURE_DEPENDS rtm/*.cc)
add_executable(halyard-rtm ${rtm})
target_link_libraries(halyard-rtm PRIVATE seismic_common halyard)

set_target_properties(seismic_common seismic_physics halyard-seismic halyard-rtm
                      PROPERTIES UNITY_BUILD ${HALYARD_UNITY_BUILD} UNITY_BUILD_BATCH_SIZE 0)
install(TARGETS halyard-seismic halyard-rtm)
