add_test(NAME packaging COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/installation_test ${PROJECT_BINARY_DIR})
# A sanitized library needs programs that are built with the sanitizer.
set_tests_properties(packaging PROPERTIES LABELS unsanitized PROCESSORS 2 TIMEOUT 600)

add_test(NAME packaging.site COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/site_test ${PROJECT_BINARY_DIR} ${HALYARD_PYTHON})
set_tests_properties(packaging.site PROPERTIES LABELS unsanitized PROCESSORS 2 TIMEOUT 600 SKIP_RETURN_CODE 77)
