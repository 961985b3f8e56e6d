halyard_unit_tests(memory)
