file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(halyard_shmem SHARED ${sources})
target_include_directories(halyard_shmem PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(halyard_shmem PUBLIC halyard)
target_compile_options(halyard_shmem PRIVATE -fno-plt)
halyard_precompile_headers(halyard_shmem)
# nodelete: the library's exit handler must still be there at exit, even in a program that unloads it.
target_link_options(halyard_shmem PRIVATE -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map -Wl,-z,nodelete)
set_target_properties(halyard_shmem PROPERTIES OUTPUT_NAME halyard-shmem EXPORT_NAME shmem VERSION ${PROJECT_VERSION}
                                               SOVERSION ${PROJECT_VERSION_MAJOR})
install(TARGETS halyard_shmem EXPORT halyard)
