# An interpreter that was built without a sanitizer cannot load a library that has one.
foreach(run shm:1 shm:6 tcp:4)
  string(REPLACE ":" ";" run ${run})
  list(POP_FRONT run paths ranks)
  halyard_job_test(fields.numpy.${paths}.${ranks} RANKS ${ranks} ENV PYTHONPATH=${PROJECT_BINARY_DIR}/python HALYARD_PATHS=${paths}
                   COMMAND ${HALYARD_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/numpy_test.py --failfast)
  set_tests_properties(fields.numpy.${paths}.${ranks} PROPERTIES LABELS unsanitized)
endforeach()

halyard_python_tests(fields resume_test.py Seismic SeismicOnLocalDisks FromPython Refusals Groups Exports)
halyard_python_tests(fields levels_test.py ExportedLevels)
set_tests_properties(fields.ExportedLevels fields.FromPython fields.Refusals fields.Groups fields.Exports PROPERTIES LABELS unsanitized ENVIRONMENT_MODIFICATION
                     PYTHON=set:${HALYARD_PYTHON})

if(TARGET halyard_fortran)
  add_executable(fields_swapping swapping.f90)
  target_link_libraries(fields_swapping PRIVATE halyard_fortran)
  halyard_python_tests(fields resume_test.py FromFortran)
endif()
