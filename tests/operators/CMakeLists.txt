add_executable(operators_walker walker.c)
target_link_libraries(operators_walker PRIVATE halyard)

halyard_python_tests(hostfile hostfile_test.py Files Starting Ending)
halyard_python_tests(hostfile delivery_test.py Delivery SlowInput Ports)
set_tests_properties(hostfile.SlowInput PROPERTIES LABELS unsanitized)
halyard_python_tests(hostfile ssh_test.py OverSsh)
halyard_python_tests(metrics metrics_test.py Numbers Clients)
set_tests_properties(hostfile.OverSsh hostfile.Ports PROPERTIES SKIP_RETURN_CODE 77)
