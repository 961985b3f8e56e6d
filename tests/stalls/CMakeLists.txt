halyard_unit_tests(stalls)

set(open_bug $<TARGET_FILE:stalls_test> --gtest_also_run_disabled_tests)
halyard_known_bug(starved_pings SHOWS "the answer is late" COMMAND ${open_bug}
                  TRIGGER --gtest_filter=*DISABLED_OfAStarved* CONTROL --gtest_filter=*OfAProcessThatRuns*)
halyard_known_bug(one_way_cut_behind_a_full_link SHOWS "the answer is late" COMMAND ${open_bug}
                  TRIGGER --gtest_filter=*DISABLED_*OneDirection* CONTROL --gtest_filter=*BehindSuchALinkStill*)
halyard_known_bug(full_link_acts_as_a_cut SHOWS "acts as a cut" COMMAND ${open_bug}
                  TRIGGER --gtest_filter=*DISABLED_*OneInAThousand* CONTROL --gtest_filter=*OneInFortyFive*)
