halyard_unit_tests(detector)
target_link_options(detector_test PRIVATE -Wl,--wrap=clock_gettime) # for coarse_clock_test.cc
