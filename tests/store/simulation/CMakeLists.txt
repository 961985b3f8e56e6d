set_directory_properties(PROPERTIES LABELS one_thread)
halyard_unit_tests(store_simulation)
target_link_libraries(store_simulation_test PRIVATE halyard_launcher_store)
set_tests_properties(store_simulation PROPERTIES TIMEOUT 1200) # it takes seven minutes under ASan
