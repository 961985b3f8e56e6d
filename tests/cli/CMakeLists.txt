halyard_python_tests(cli command_line_test.py Help Spellings Completion Oshrun)

add_executable(cli_stepper stepper.c)
target_link_libraries(cli_stepper PRIVATE halyard)
halyard_python_tests(debugging debugging_test.py Messages Suspending CoreDumps)
set_tests_properties(debugging.CoreDumps PROPERTIES LABELS unsanitized) # a sanitizer catches SIGSEGV itself
