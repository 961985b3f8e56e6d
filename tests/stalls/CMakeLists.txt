halyard_unit_tests(stalls)
