halyard_unit_tests(archive)
target_link_libraries(archive_test PRIVATE halyard_files)
# See threaded_job.h.
target_link_options(archive_test PRIVATE
                    LINKER:--wrap=openat,--wrap=mkdirat,--wrap=unlinkat,--wrap=write,--wrap=fsync,--wrap=fcntl,--wrap=readdir)
target_compile_definitions(archive_test PRIVATE OLD_FILES="${CMAKE_CURRENT_SOURCE_DIR}/../old")
