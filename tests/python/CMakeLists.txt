if(NOT HALYARD_PYTHON)
  message(FATAL_ERROR "The tests need a Python with NumPy and cffi; name one with -DHALYARD_PYTHON=PATH")
endif()

# An interpreter that was built without a sanitizer cannot load a library that has one.
set(package PYTHONPATH=${PROJECT_BINARY_DIR}/python)
foreach(paths shm tcp)
  halyard_job_test(python.calls.${paths} RANKS 4 ENV ${package} HALYARD_PATHS=${paths}
                   COMMAND ${HALYARD_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/calls_test.py --failfast)
  set_tests_properties(python.calls.${paths} PROPERTIES LABELS unsanitized)
endforeach()

halyard_job_test(python.agreement RANKS 3 ENV ${package}
                 COMMAND ${HALYARD_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/agreement_test.py --failfast)
set_tests_properties(python.agreement PROPERTIES LABELS unsanitized)

halyard_job_test(python.mixed RANKS 3 ENV ${package} HALYARD_MIXED_PROGRAMS=on COMMAND ${HALYARD_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/mixed_test.py --failfast)
set_tests_properties(python.mixed PROPERTIES LABELS unsanitized)

function(python_program_tests file)
  halyard_python_tests(python ${file} ${ARGN})
  list(TRANSFORM ARGN PREPEND python.)
  set_tests_properties(${ARGN} PROPERTIES LABELS unsanitized ENVIRONMENT_MODIFICATION PYTHON=set:${HALYARD_PYTHON})
endfunction()
python_program_tests(state_test.py Restores WithOpenShmem GridsLeftOpen RandomPrograms Mistakes StoredFiles)
python_program_tests(state_test.py WaitsBesideASave WaitForSeveralWords UntimedWaitBesideASave WaitsBesideARankThatHasEnded)
python_program_tests(restored_test.py BufferedFiles OldHeaps Masks)
python_program_tests(failing_test.py FailingThreads ExitBesideAThread ExitOfMain FailingBesideMpi LateCalls Values)
python_program_tests(failing_test.py FailingAgain FailingAgainUnderNewNames FailingInEveryShot)
python_program_tests(failing_test.py HandlersThatFinalizeMpi FinalizingAfterAnError WaitingBesideMpi StartingBesideMpi)
python_program_tests(failing_test.py FinallyWithoutSource FinallyWithSource ExitLookedUpEarly)
halyard_known_bug(python.CaughtError SHOWS "it hangs" TRIGGER CaughtError CONTROL FinallyWithSource
                  ENV PYTHON=${HALYARD_PYTHON} COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/failing_test.py)
python_program_tests(clauses_test.py Clauses)
python_program_tests(inversions_test.py KilledAtEveryStep KilledAtEveryUnsavedStep OtherFunctions)
python_program_tests(shots_test.py Sums ChangedModel LostShot WrappedSteps InnerStart RefusedSums ShortShots InversionExample)
python_program_tests(stalls_test.py PlantedStalls)
python_program_tests(twins_test.py Twins)
python_program_tests(sums_test.py SumOnHostsInTurn)
python_program_tests(levels_test.py LevelsByTheStep LikeFields SymmetricLevelsInTheState ReboundEntries ExchangedArrays)
python_program_tests(programs_test.py Endings Exits CodeOfAClass EarlierExceptions RareEndings)
python_program_tests(programs_test.py Interrupts CtrlCInMpi Recovery Starting Installing)

function(python_known_bug class shows)
  halyard_known_bug(python.${class} SHOWS "${shows}" TRIGGER ${class} CONTROL ${class}.control
                    ENV PYTHON=${HALYARD_PYTHON} OMP_NUM_THREADS=1 COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/open_bugs_test.py)
endfunction()
python_program_tests(open_bugs_test.py ExitWithItsOwnCode HalyardBeforeOpenMpi5)
foreach(class SerializedMpi ExitFromBeforeTheImport)
  python_known_bug(${class} "AssertionError: .*the wait was in vain")
endforeach()
