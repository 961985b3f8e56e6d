set(shared client/calls.cc client/recorder.cc client/message_plan.cc)
add_library(audit_shared OBJECT ${shared})
target_link_libraries(audit_shared PUBLIC halyard)

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} client/*.cc)
list(REMOVE_ITEM sources ${shared})
add_executable(audit_client ${sources})
target_link_libraries(audit_client PRIVATE audit_shared Threads::Threads)
add_executable(audit_shmem_client shmem/main.cc shmem/rounds.cc)
target_link_libraries(audit_shmem_client PRIVATE audit_shared halyard_shmem)
add_executable(audit_mismatch_client mismatch_client.cc)
target_link_libraries(audit_mismatch_client PRIVATE audit_shared)
add_executable(audit_scripted_client scripted_client.cc)
target_link_libraries(audit_scripted_client PRIVATE audit_shared)
file(GLOB sources CONFIGURE_DEPENDS stencil_client/*.cc)
add_executable(audit_stencil_client ${sources})
target_link_libraries(audit_stencil_client PRIVATE audit_shared)

# They hold the library to its 3 s, and read memory that failed processes may be writing.
halyard_python_tests(audit audit_test.py ShortRun)
halyard_python_tests(audit rare_calls_test.py RareCalls)
halyard_python_tests(audit stencil_test.py Stencil)
set_tests_properties(audit.ShortRun audit.RareCalls audit.Stencil
                     PROPERTIES RUN_SERIAL ON LABELS unsanitized SKIP_RETURN_CODE 77)
