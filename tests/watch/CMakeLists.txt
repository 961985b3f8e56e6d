halyard_unit_tests(watch)
