halyard_unit_tests(archive)
# See threaded_job.h.
target_link_options(archive_test PRIVATE
                    LINKER:--wrap=openat,--wrap=mkdirat,--wrap=unlinkat,--wrap=write,--wrap=fsync,--wrap=fcntl,--wrap=readdir)
target_compile_definitions(archive_test PRIVATE OLD_FILES="${CMAKE_CURRENT_SOURCE_DIR}/../old")
