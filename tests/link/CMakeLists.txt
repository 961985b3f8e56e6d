halyard_unit_tests(link)
