halyard_python_tests(runner runner_test.py RunTests Stages)
set_tests_properties(runner.RunTests runner.Stages PROPERTIES LABELS unsanitized) # they run no compiled code
