halyard_unit_tests(base)
