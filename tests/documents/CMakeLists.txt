halyard_python_tests(documents documents_test.py Programs Pages)
set_tests_properties(documents.Programs PROPERTIES LABELS unsanitized ENVIRONMENT_MODIFICATION PYTHON=set:${HALYARD_PYTHON})
