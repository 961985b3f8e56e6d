halyard_unit_tests(inspect)
target_link_libraries(inspect_test PRIVATE halyard_inspect)

add_executable(inspect_subject subject.c)
target_link_libraries(inspect_subject PRIVATE halyard halyard_shmem)

halyard_python_tests(inspect live_test.py Why ManyHosts UnderFaults Top Tracing)
halyard_python_tests(inspect forgery_test.py Forgeries)
