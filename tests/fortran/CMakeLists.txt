if(TARGET halyard_fortran)
  add_executable(fortran_module_test module_test.f90)
  target_link_libraries(fortran_module_test PRIVATE halyard_fortran)
  halyard_job_test(fortran.module RANKS 3 COMMAND $<TARGET_FILE:fortran_module_test>)
  halyard_job_test(fortran.module.tcp RANKS 3 ENV HALYARD_PATHS=tcp COMMAND $<TARGET_FILE:fortran_module_test>)
  halyard_job_test(fortran.heat.alone RANKS 1 COMMAND $<TARGET_FILE:heat>)
  halyard_job_test(fortran.heat RANKS 12 COMMAND $<TARGET_FILE:heat>)

  add_executable(fortran_recovery_test recovery_test.f90)
  target_link_libraries(fortran_recovery_test PRIVATE halyard_fortran)
  add_test(NAME fortran.recovery COMMAND ${PROJECT_BINARY_DIR}/bin/halyard run -n 3 --restarts 1 --
                                         env LD_PRELOAD=$<TARGET_FILE:crasher> $<TARGET_FILE:fortran_recovery_test>)
  set_tests_properties(fortran.recovery PROPERTIES TIMEOUT 300 FAIL_REGULAR_EXPRESSION WRONG LABELS unsanitized)
endif()
