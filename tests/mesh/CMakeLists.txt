halyard_unit_tests(mesh)
target_link_libraries(mesh_test PRIVATE halyard_launcher_mesh)
# GCC 12 reports overflows that cannot happen where the encoding appends to an empty vector.
target_compile_options(mesh_test PRIVATE -O1 "$<$<CXX_COMPILER_ID:GNU>:-Wno-array-bounds;-Wno-stringop-overflow;-Wno-maybe-uninitialized>")

add_executable(table_traffic programs/table_traffic.cc)
target_link_libraries(table_traffic PRIVATE halyard_launcher)
add_test(NAME mesh.table_traffic COMMAND table_traffic 100)

add_executable(mesh_patterned programs/patterned.c)
target_link_libraries(mesh_patterned PRIVATE halyard)
halyard_python_tests(mesh wire_test.py Wire Checksummed)
halyard_python_tests(mesh translated_test.py Translated)
set_tests_properties(mesh.Wire mesh.Checksummed mesh.Translated PROPERTIES SKIP_RETURN_CODE 77)

foreach(class SpareForAMissingHost PoolWithoutAHost CheckpointOfAMissingHost CheckpointThatNeedsMissingHosts NoSecondJob NoSecondJobOnEmptyDisks)
  halyard_python_tests(mesh missing_test.py ${class})
  set_tests_properties(mesh.${class} PROPERTIES SKIP_RETURN_CODE 77 PROCESSORS 1)
endforeach()
