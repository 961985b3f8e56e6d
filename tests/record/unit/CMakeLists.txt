halyard_unit_tests(record_rules)
target_link_libraries(record_rules_test PRIVATE halyard_launcher_paxos)
halyard_known_bug(spare_restarts_a_job_with_no_loop SHOWS "incarnation"
                  COMMAND $<TARGET_FILE:record_rules_test> --gtest_also_run_disabled_tests
                  TRIGGER --gtest_filter=OpenBug.*GuestsWithNoLoop* CONTROL --gtest_filter=Moves.GuestsWithUnsavedWork*)
