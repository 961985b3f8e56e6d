halyard_unit_tests(codec)
target_compile_definitions(codec_test PRIVATE HALYARD_STORED_VOLUMES="${CMAKE_CURRENT_SOURCE_DIR}/volumes-of-format-5")

add_test(NAME codec.portability COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/portability/check)
set_tests_properties(codec.portability PROPERTIES LABELS unsanitized SKIP_RETURN_CODE 77 PROCESSORS 3 TIMEOUT 600)
