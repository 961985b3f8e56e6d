halyard_python_tests(seismic seismic_test.py Answers Physics Complaints Crashes Faults Resuming KillsDuringCheckpoints SetUp)
halyard_python_tests(seismic files_test.py Models Positions Outputs DifferingModels)
halyard_known_bug(seismic.SilentModelInTime SHOWS "taken for a model in depth"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/files_test.py SilentModelInTime)
set_tests_properties(seismic.SetUp PROPERTIES LABELS unsanitized) # it preloads a library
if(TARGET seismic-mpi)
  halyard_python_tests(seismic seismic_test.py MpiTwin)
endif()
