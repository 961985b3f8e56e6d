find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(hwloc REQUIRED IMPORTED_TARGET hwloc)

# What reads status pages, which the launcher does too.
file(GLOB inspect_sources CONFIGURE_DEPENDS inspect/*.cc)
list(FILTER inspect_sources EXCLUDE REGEX "/command\\.cc$")
add_library(halyard_inspect STATIC ${inspect_sources})
target_include_directories(halyard_inspect PUBLIC .)
target_link_libraries(halyard_inspect PUBLIC halyard_layers nlohmann_json::nlohmann_json)

# The launcher is an archive of its own, so that the tests can reach inside it.
file(GLOB_RECURSE launch_sources CONFIGURE_DEPENDS launcher/*.cc)
add_library(halyard_launcher STATIC ${launch_sources})
target_include_directories(halyard_launcher PUBLIC .)
target_link_libraries(halyard_launcher PUBLIC halyard_inspect PRIVATE PkgConfig::hwloc)

# So is all of `halyard check` but its command line.
file(GLOB check_sources CONFIGURE_DEPENDS check/*.cc)
list(FILTER check_sources EXCLUDE REGEX "/command\\.cc$")
add_library(halyard_check STATIC ${check_sources})
target_link_libraries(halyard_check PUBLIC halyard halyard_launcher nlohmann_json::nlohmann_json)

file(GLOB_RECURSE command_sources CONFIGURE_DEPENDS *.cc)
list(REMOVE_ITEM command_sources ${inspect_sources} ${launch_sources} ${check_sources})
add_executable(halyard_command ${command_sources})
set_target_properties(halyard_command PROPERTIES OUTPUT_NAME halyard)
target_link_libraries(halyard_command PRIVATE halyard halyard_launcher halyard_check CLI11::CLI11 nlohmann_json::nlohmann_json)

install(TARGETS halyard_command)
