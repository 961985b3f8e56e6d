halyard_python_tests(cli command_line_test.py Help Spellings Completion Oshrun)
