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

halyard_job_test(python.mixed RANKS 3 ENV ${package} COMMAND ${HALYARD_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/mixed_test.py --failfast)
set_tests_properties(python.mixed PROPERTIES LABELS unsanitized)

function(python_program_tests file)
  halyard_python_tests(python ${file} ${ARGN})
  list(TRANSFORM ARGN PREPEND python.)
  set_tests_properties(${ARGN} PROPERTIES LABELS unsanitized ENVIRONMENT_MODIFICATION PYTHON=set:${HALYARD_PYTHON})
endfunction()
python_program_tests(state_test.py Restores WithOpenShmem SwappedEntries SwappedAroundASave GridsLeftOpen RandomPrograms Mistakes SwapsWithNoSurvivor)
python_program_tests(state_test.py WaitsBesideASave WaitForSeveralWords ChosenAfterSkippedWork ChosenAndSavedByHand FieldByItsFirstArrayAndSavedByHand)
python_program_tests(state_test.py FilledAgain WrittenBeforeTheChoice InOneArray)
python_program_tests(known_bugs_test.py LikeFieldsChangePlaces)
python_program_tests(twins_test.py Twins TwinsAmongOthers OtherInAClosedTwinsPlace)
python_program_tests(levels_test.py SymmetricLevels SymmetricLevelsInTheState ForgottenBinds)
python_program_tests(programs_test.py Endings Exits CodeOfAClass EarlierExceptions Interrupts Recovery Starting Installing)

foreach(class SwappedWithoutAGrid LeftOutWithoutAGrid SwappedWithoutABind LeapfrogLevelLeftOut LikeFieldsFromOneLine)
  halyard_known_bug(python.${class} SHOWS "a wrong result in silence" ENV PYTHON=${HALYARD_PYTHON}
                    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/known_bugs_test.py ${class})
endforeach()
foreach(class SkippedOnlyObject TwinsInAnotherOrder OtherWithNoShapeInATwinsPlace)
  halyard_known_bug(python.${class} SOMETIMES SHOWS "a wrong result in silence" ENV PYTHON=${HALYARD_PYTHON}
                    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/twins_test.py ${class})
endforeach()
foreach(class ChosenAfterTheStep ChosenAfterASave ExchangedBeforeTheStep FieldByItsFirstArray
              ReadBeforeTheStep PartlyFilledAtTheStart WrittenLikeTheOtherLevel ChosenAfterAnOlderSave)
  halyard_known_bug(python.${class} SHOWS "a wrong result in silence" ENV PYTHON=${HALYARD_PYTHON}
                    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/state_test.py ${class})
endforeach()
foreach(class UntimedWaitBesideASave MisreadEndings)
  halyard_known_bug(python.${class} SOMETIMES SHOWS "the bug has shown" ENV PYTHON=${HALYARD_PYTHON}
                    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/known_bugs_test.py ${class})
endforeach()
halyard_known_bug(python.CtrlCInMpi SHOWS "no exception was raised" ENV PYTHON=${HALYARD_PYTHON}
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/known_bugs_test.py CtrlCInMpi)
