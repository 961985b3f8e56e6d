# The command's stack traces need only its symbols, and line tables would be most of its size.
if(NOT HALYARD_TESTS)
  add_compile_options($<$<CONFIG:RelWithDebInfo>:-g0>)
endif()

find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(hwloc REQUIRED IMPORTED_TARGET hwloc)
pkg_check_modules(microhttpd REQUIRED IMPORTED_TARGET libmicrohttpd>=0.9.71)

# Each folder but cli and pmix is an archive, halyard_FOLDER, so that the tests can link it.
function(halyard_tool folder)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*.cc)
  add_library(halyard_${folder} STATIC ${sources})
  target_include_directories(halyard_${folder} PUBLIC .)
  target_link_libraries(halyard_${folder} ${ARGN})
endfunction()

halyard_tool(common PUBLIC halyard_layers PRIVATE nlohmann_json::nlohmann_json)
halyard_tool(inspect PUBLIC halyard_common)
add_subdirectory(launcher)
halyard_tool(bench PUBLIC halyard halyard_launcher)
set_source_files_properties(bench/wavefield.cc PROPERTIES COMPILE_OPTIONS -fopenmp-simd SKIP_PRECOMPILE_HEADERS ON)
halyard_tool(check PUBLIC halyard halyard_launcher PRIVATE nlohmann_json::nlohmann_json)
halyard_tool(files PUBLIC halyard_launcher_store)
halyard_tool(rehearsal PUBLIC halyard_launcher)
halyard_precompile_headers(halyard_common filesystem fmt/format.h set)
foreach(target halyard_inspect halyard_rehearsal ${launcher_targets})
  halyard_reuse_headers(${target} halyard_common)
endforeach()
halyard_precompile_headers(halyard_bench filesystem fmt/format.h set)
halyard_reuse_headers(halyard_check halyard_bench)

file(GLOB command_sources CONFIGURE_DEPENDS cli/*.cc)
add_executable(halyard_command ${command_sources})
set_target_properties(halyard_command PROPERTIES OUTPUT_NAME halyard)
target_link_libraries(halyard_command PRIVATE halyard_bench halyard_check halyard_files halyard_rehearsal CLI11::CLI11)

# A folder's files share large templates, such as CLI11's and the launchers' messages, so they are compiled in batches.
# Their private names must therefore differ from file to file.
set_target_properties(halyard_inspect halyard_bench halyard_check halyard_files halyard_rehearsal halyard_command
                      PROPERTIES UNITY_BUILD ${HALYARD_UNITY_BUILD} UNITY_BUILD_BATCH_SIZE 16)

# These spend their time in system calls, and compile much faster with less optimisation. The ranks of `bench` and
# `check` fill and verify every byte that they send, so those keep the build's own level.
if(NOT CMAKE_BUILD_TYPE STREQUAL Debug)
  # At these levels GCC 12 reports overflows in std::string that cannot happen.
  set(false_alarms "$<$<CXX_COMPILER_ID:GNU>:-Wno-array-bounds;-Wno-stringop-overflow;-Wno-maybe-uninitialized>")
  foreach(target halyard_common halyard_inspect halyard_rehearsal ${launcher_targets})
    target_compile_options(${target} PRIVATE -O1 "${false_alarms}")
  endforeach()
  target_compile_options(halyard_command PRIVATE -Og "${false_alarms}")
  target_compile_definitions(halyard_command PRIVATE XXH_NO_INLINE_HINTS=1) # newer GCCs refuse its forced inlining at -Og
endif()

install(TARGETS halyard_command)

# Only this program links libpmix. The command looks for it in ../libexec.
if(HALYARD_WITH_PMIX AND pmix_FOUND AND pmix_VERSION VERSION_GREATER_EQUAL 4.2)
  add_executable(halyard_pmix pmix/connections.cc pmix/main.cc launcher/process/pmix_protocol.cc)
  set_target_properties(halyard_pmix PROPERTIES OUTPUT_NAME halyard-pmix INSTALL_RPATH_USE_LINK_PATH ON
                                                RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/libexec)
  target_include_directories(halyard_pmix SYSTEM PRIVATE ${pmix_INCLUDE_DIRS})
  target_link_libraries(halyard_pmix PRIVATE halyard_common ${pmix_LINK_LIBRARIES})
  add_dependencies(halyard_command halyard_pmix)
  install(TARGETS halyard_pmix DESTINATION libexec)
endif()
