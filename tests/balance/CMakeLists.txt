add_executable(balance_rod rod.c)
target_link_libraries(balance_rod PRIVATE halyard)
halyard_python_tests(balance balance_test.py DearEnds GoingBack Refusals)
