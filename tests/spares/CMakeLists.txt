halyard_unit_tests(spares)
target_link_libraries(spares_test PRIVATE halyard_launcher)

halyard_python_tests(spares spares_test.py Seismic Takeover YieldingToSpare Returning LongCuts Guests Draining SlowHosts
                     SlowHostsSwitchedOff)
set_tests_properties(spares.Seismic spares.Takeover spares.YieldingToSpare spares.Returning spares.Guests spares.Draining spares.SlowHosts
                     spares.LongCuts spares.SlowHostsSwitchedOff
                     PROPERTIES SKIP_RETURN_CODE 77)
set_tests_properties(spares.Seismic PROPERTIES LABELS unsanitized)  # the solver is too slow there
