find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(hwloc REQUIRED IMPORTED_TARGET hwloc)

# Each folder but cli is an archive, halyard_FOLDER, so that the tests can link it.
function(halyard_tool folder)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*.cc)
  add_library(halyard_${folder} STATIC ${sources})
  target_include_directories(halyard_${folder} PUBLIC .)
  target_link_libraries(halyard_${folder} ${ARGN})
endfunction()

halyard_tool(common PUBLIC halyard_layers PRIVATE nlohmann_json::nlohmann_json)
halyard_tool(inspect PUBLIC halyard_common)
halyard_tool(launcher PUBLIC halyard_inspect PRIVATE PkgConfig::hwloc)
halyard_tool(bench PUBLIC halyard halyard_launcher)
halyard_tool(check PUBLIC halyard halyard_launcher PRIVATE nlohmann_json::nlohmann_json)

file(GLOB command_sources CONFIGURE_DEPENDS cli/*.cc)
add_executable(halyard_command ${command_sources})
set_target_properties(halyard_command PROPERTIES OUTPUT_NAME halyard)
target_link_libraries(halyard_command PRIVATE halyard_bench halyard_check CLI11::CLI11)

install(TARGETS halyard_command)
