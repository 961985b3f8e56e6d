add_executable(inspect_test diagnosis_test.cc page_test.cc)
target_link_libraries(inspect_test PRIVATE halyard_inspect GTest::gmock GTest::gtest_main)
add_test(NAME inspect COMMAND inspect_test)
set_tests_properties(inspect PROPERTIES TIMEOUT 600)

add_executable(inspect_subject subject.c)
target_link_libraries(inspect_subject PRIVATE halyard halyard_shmem)

halyard_python_tests(inspect live_test.py Why ManyHosts UnderFaults Top Tracing)
