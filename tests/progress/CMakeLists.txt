halyard_unit_tests(progress)

halyard_known_bug(progress_lags SHOWS "a write can wait for the long delay"
                  COMMAND $<TARGET_FILE:progress_test> --gtest_also_run_disabled_tests --gtest_filter=HandoffDelay.DISABLED_*)
