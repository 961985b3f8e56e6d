halyard_unit_tests(check)
target_link_libraries(check_test PRIVATE halyard_check)
halyard_python_tests(check command_test.py Command Hang Limits)

add_library(planted_bugs MODULE planted_bugs.c)
target_link_libraries(planted_bugs PRIVATE halyard ${CMAKE_DL_LIBS})
halyard_python_tests(check planted_bugs_test.py PlantedBugs)
set_tests_properties(check.PlantedBugs PROPERTIES LABELS unsanitized) # a sanitizer's library must be loaded first

add_library(slow_disk MODULE slow_disk.c)
halyard_python_tests(check slow_disk_test.py SlowDisk)
set_tests_properties(check.SlowDisk PROPERTIES LABELS unsanitized)
