halyard_unit_tests(archive)
# See threaded_job.h.
target_link_options(archive_test PRIVATE
                    LINKER:--wrap=openat,--wrap=mkdirat,--wrap=unlinkat,--wrap=write,--wrap=fsync,--wrap=fcntl,--wrap=readdir)
