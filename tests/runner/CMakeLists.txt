halyard_python_tests(runner runner_test.py RunTests Stages)
halyard_python_tests(runner known_bug_test.py KnownBug)
set_tests_properties(runner.KnownBug runner.RunTests runner.Stages PROPERTIES LABELS unsanitized) # they run no compiled code
