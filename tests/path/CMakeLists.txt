halyard_unit_tests(path)
