add_executable(stencil_test stencil_test.cc)
target_link_libraries(stencil_test PRIVATE seismic_common GTest::gtest_main)
add_test(NAME seismic.Stencil COMMAND stencil_test)

halyard_python_tests(seismic seismic_test.py Answers Physics Complaints Crashes Faults Resuming KillsDuringCheckpoints SetUp)
halyard_python_tests(seismic files_test.py Models Positions Outputs DifferingModels)
set_tests_properties(seismic.SetUp PROPERTIES LABELS unsanitized) # it preloads a library
if(HALYARD_SANITIZE STREQUAL thread) # checking the copies in its hundreds of saves would take most of its time
  set_property(TEST seismic.Faults APPEND PROPERTY ENVIRONMENT TSAN_OPTIONS=intercept_intrin=0)
  set_tests_properties(seismic.Faults PROPERTIES RUN_SERIAL TRUE)
endif()
if(TARGET seismic-mpi)
  halyard_python_tests(seismic seismic_test.py MpiTwin)
endif()

halyard_python_tests(migration migration_test.py Reflectors OwnData BadInput Answers Kills Stacking Pools Tutorial)
halyard_python_tests(migration odd_files_test.py OddHeaders SplitSurveys ReplacedFiles)
set_tests_properties(migration.Reflectors migration.Tutorial PROPERTIES LABELS unsanitized) # they are mostly arithmetic
halyard_python_tests(seismic files_test.py EarlyCrashOnUsedDisks)
