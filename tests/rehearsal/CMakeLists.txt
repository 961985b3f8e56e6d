add_executable(rehearsal_ring ring.c)
target_link_libraries(rehearsal_ring PRIVATE halyard)
halyard_python_tests(rehearsal rehearsal_test.py InC CorrectPrograms OtherFindings Surroundings Seismic InPython OtherWords Results RepeatedSteps)
set_tests_properties(rehearsal.InPython rehearsal.OtherWords rehearsal.Results PROPERTIES LABELS unsanitized ENVIRONMENT_MODIFICATION PYTHON=set:${HALYARD_PYTHON})
halyard_known_bug(rehearsal.AppendedLog SHOWS "the file log-. differs" COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/rehearsal_test.py
                  TRIGGER AppendedLog CONTROL AppendedLog.control)

if(TARGET halyard_fortran)
  add_executable(rehearsal_fibonacci fibonacci.f90)
  target_link_libraries(rehearsal_fibonacci PRIVATE halyard_fortran)
  halyard_python_tests(rehearsal rehearsal_test.py InFortran)
endif()
