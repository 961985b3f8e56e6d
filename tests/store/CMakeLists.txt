add_subdirectory(unit)
add_subdirectory(simulation)

add_executable(store_large_state large_state.c)
target_link_libraries(store_large_state PRIVATE halyard)
halyard_python_tests(store jobs_test.py Memory UnchangedState Restarts DyingLauncher WithoutMemory SharedDirectory)
set_tests_properties(store.Memory store.UnchangedState store.DyingLauncher store.WithoutMemory PROPERTIES LABELS unsanitized)
halyard_python_tests(store cuts_test.py Cuts)
set_tests_properties(store.Cuts PROPERTIES SKIP_RETURN_CODE 77)
