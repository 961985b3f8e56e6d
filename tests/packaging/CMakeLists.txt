add_test(NAME packaging COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/installation_test ${PROJECT_BINARY_DIR})
# A sanitized library needs programs that are built with the sanitizer.
set_tests_properties(packaging PROPERTIES LABELS unsanitized PROCESSORS 2 TIMEOUT 600)
