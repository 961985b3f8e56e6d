halyard_python_tests(spares spares_test.py Takeover Returning Guests Draining)
set_tests_properties(spares.Takeover spares.Returning spares.Guests spares.Draining PROPERTIES SKIP_RETURN_CODE 77)
