halyard_unit_tests(checkpoint)
halyard_known_bug(checkpoint.negative_steps_that_fall SHOWS "not known to be old"
                  COMMAND $<TARGET_FILE:checkpoint_test> --gtest_also_run_disabled_tests --gtest_filter=History.DISABLED_*)
