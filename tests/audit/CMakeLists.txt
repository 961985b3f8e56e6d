file(GLOB sources CONFIGURE_DEPENDS client/*.cc)
add_executable(audit_client ${sources})
target_link_libraries(audit_client PRIVATE halyard Threads::Threads)
add_executable(audit_shmem_client shmem_client.cc client/ledger.cc client/script.cc)
target_link_libraries(audit_shmem_client PRIVATE halyard halyard_shmem)
add_executable(audit_quarrel_client quarrel_client.cc client/ledger.cc client/script.cc)
target_link_libraries(audit_quarrel_client PRIVATE halyard)

# It holds the library to its 3 s, and reads memory that failed processes may be writing.
halyard_python_tests(audit audit_test.py ShortRun)
set_tests_properties(audit.ShortRun PROPERTIES RUN_SERIAL ON LABELS unsanitized SKIP_RETURN_CODE 77)
