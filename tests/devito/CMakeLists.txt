# They are skipped unless HALYARD_PYTHON has Devito.
halyard_python_tests(devito devito_test.py Examples Operators LostHost)
set_tests_properties(devito.Examples devito.Operators devito.LostHost PROPERTIES LABELS unsanitized SKIP_RETURN_CODE 77
                     ENVIRONMENT_MODIFICATION PYTHON=set:${HALYARD_PYTHON})
