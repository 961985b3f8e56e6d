add_executable(launch_member member.c)
target_link_libraries(launch_member PRIVATE halyard)

halyard_python_tests(launch one_host_test.py Running Ending Restarting)
halyard_python_tests(launch many_hosts_test.py Meeting Failing Replacing)
