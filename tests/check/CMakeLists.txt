halyard_unit_tests(check)
target_link_libraries(check_test PRIVATE halyard_check)
halyard_python_tests(check command_test.py Command)
