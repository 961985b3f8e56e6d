halyard_unit_tests(grid)
