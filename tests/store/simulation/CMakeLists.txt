set_directory_properties(PROPERTIES LABELS one_thread)
halyard_unit_tests(store_simulation)
target_link_libraries(store_simulation_test PRIVATE halyard_launcher_store)
set_tests_properties(store_simulation PROPERTIES TIMEOUT 1200) # it takes seven minutes under ASan

set(open_bug $<TARGET_FILE:store_simulation_test> --gtest_also_run_disabled_tests)
halyard_known_bug(drain_with_no_receipt SHOWS "the new job is refused" COMMAND ${open_bug}
                  TRIGGER --gtest_filter=OpenBug.*AFullDisk CONTROL --gtest_filter=OpenBug.*WithRoom)
