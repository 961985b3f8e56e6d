if(TARGET halyard_fortran)
  add_executable(fortran_module_test module_test.f90)
  target_link_libraries(fortran_module_test PRIVATE halyard_fortran)
  halyard_job_test(fortran.module RANKS 3 COMMAND $<TARGET_FILE:fortran_module_test>)
  halyard_job_test(fortran.module.tcp RANKS 3 ENV HALYARD_PATHS=tcp COMMAND $<TARGET_FILE:fortran_module_test>)
  add_executable(fortran_types_test types_test.f90)
  target_link_libraries(fortran_types_test PRIVATE halyard_fortran)
  halyard_job_test(fortran.types RANKS 3 COMMAND $<TARGET_FILE:fortran_types_test>)
  add_executable(fortran_grid_test grid_test.f90)
  target_link_libraries(fortran_grid_test PRIVATE halyard_fortran)
  halyard_job_test(fortran.grid RANKS 6 COMMAND $<TARGET_FILE:fortran_grid_test>)
  halyard_python_tests(fortran constants_test.py Constants)
  halyard_job_test(fortran.heat.alone RANKS 1 COMMAND $<TARGET_FILE:heat>)
  halyard_job_test(fortran.heat RANKS 12 COMMAND $<TARGET_FILE:heat>)

  add_executable(fortran_checkpoint_test checkpoint_test.f90)
  target_link_libraries(fortran_checkpoint_test PRIVATE halyard_fortran)
  add_test(NAME fortran.checkpoint COMMAND ${PROJECT_BINARY_DIR}/bin/halyard run -n 3 --restarts 1 --
                                           $<TARGET_FILE:fortran_checkpoint_test>)
  set_tests_properties(fortran.checkpoint PROPERTIES TIMEOUT 300 FAIL_REGULAR_EXPRESSION WRONG)

  add_executable(fortran_recovery_test recovery_test.f90)
  target_link_libraries(fortran_recovery_test PRIVATE halyard_fortran)
  add_test(NAME fortran.recovery COMMAND ${PROJECT_BINARY_DIR}/bin/halyard run -n 3 --restarts 1 --
                                         env LD_PRELOAD=$<TARGET_FILE:crasher> $<TARGET_FILE:fortran_recovery_test>)
  set_tests_properties(fortran.recovery PROPERTIES TIMEOUT 300 FAIL_REGULAR_EXPRESSION WRONG LABELS unsanitized)

  # One build of the module must work with both MPIs. Neither runs clean under the sanitizers.
  set(openmpi_launcher mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none
                       --mca orte_tmpdir_base ${CMAKE_CURRENT_BINARY_DIR})
  set(mpich_launcher mpiexec.mpich -localhost 127.0.0.1)
  foreach(mpi openmpi mpich)
    find_program(mpifort_${mpi} mpifort.${mpi})
    if(HALYARD_SANITIZE OR NOT mpifort_${mpi})
      continue()
    endif()
    set(program ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/fortran_with_${mpi})
    add_custom_command(OUTPUT ${program} DEPENDS communicator_test.f90 halyard_fortran
                       COMMAND ${mpifort_${mpi}} ${CMAKE_CURRENT_SOURCE_DIR}/communicator_test.f90 -I${PROJECT_BINARY_DIR}/modules
                               $<TARGET_FILE:halyard_fortran> -Wl,-rpath,${CMAKE_LIBRARY_OUTPUT_DIRECTORY} -o ${program})
    add_custom_target(fortran_test_with_${mpi} ALL DEPENDS ${program})
    add_test(NAME fortran.${mpi} COMMAND ${${mpi}_launcher} -n 5 ${program})
    set_tests_properties(fortran.${mpi} PROPERTIES TIMEOUT 300 PROCESSORS 4 LABELS unsanitized
                         ENVIRONMENT "UCX_TLS=sm,self;OMPI_MCA_btl=self,vader;OMPI_MCA_pml=ob1")
  endforeach()
endif()
