halyard_unit_tests(ip_address)
halyard_python_tests(ipv6 ipv6_test.py Jobs)
set_tests_properties(ipv6.Jobs PROPERTIES SKIP_RETURN_CODE 77)
