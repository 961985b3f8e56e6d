halyard_unit_tests(stalls)

set(open_bug $<TARGET_FILE:stalls_test> --gtest_also_run_disabled_tests)
halyard_known_bug(starved_pings SHOWS "the answer is late" COMMAND ${open_bug} --gtest_filter=*DISABLED_OfAStarved*)
halyard_known_bug(one_way_cut_behind_a_full_link SHOWS "the answer is late" COMMAND ${open_bug} --gtest_filter=*DISABLED_*OneDirection*)
halyard_known_bug(full_link_acts_as_a_cut SHOWS "acts as a cut" COMMAND ${open_bug} --gtest_filter=*DISABLED_*OneInAThousand*)
