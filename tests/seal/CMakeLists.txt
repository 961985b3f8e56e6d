halyard_unit_tests(seal)
