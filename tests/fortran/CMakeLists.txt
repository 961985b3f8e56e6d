if(TARGET halyard_fortran)
  add_library(fortran_expectations STATIC expectations.f90)
  target_link_libraries(fortran_expectations PUBLIC halyard_fortran)
  add_executable(fortran_module_test module_test.f90)
  target_link_libraries(fortran_module_test PRIVATE halyard_fortran)
  halyard_job_test(fortran.module RANKS 3 COMMAND $<TARGET_FILE:fortran_module_test>)
  halyard_job_test(fortran.module.tcp RANKS 3 ENV HALYARD_PATHS=tcp COMMAND $<TARGET_FILE:fortran_module_test>)
  add_executable(fortran_types_test types_test.f90)
  target_link_libraries(fortran_types_test PRIVATE fortran_expectations)
  halyard_job_test(fortran.types RANKS 3 COMMAND $<TARGET_FILE:fortran_types_test>)
  add_executable(fortran_mixed_test mixed_test.f90)
  target_link_libraries(fortran_mixed_test PRIVATE fortran_expectations)
  halyard_job_test(fortran.mixed RANKS 3 COMMAND $<TARGET_FILE:fortran_mixed_test>)
  add_executable(fortran_grid_test grid_test.f90)
  target_link_libraries(fortran_grid_test PRIVATE halyard_fortran)
  halyard_job_test(fortran.grid RANKS 6 COMMAND $<TARGET_FILE:fortran_grid_test>)
  halyard_python_tests(fortran constants_test.py Constants)
  # Programs that were built against version 0 would crash on this library.
  add_test(NAME fortran.soname
           COMMAND echo $<TARGET_SONAME_FILE_NAME:halyard_fortran> $<TARGET_FILE_NAME:halyard_fortran>)
  set_tests_properties(fortran.soname PROPERTIES FAIL_REGULAR_EXPRESSION "[.]so[.]0")
  halyard_job_test(fortran.heat.alone RANKS 1 COMMAND $<TARGET_FILE:heat>)
  halyard_job_test(fortran.heat RANKS 12 COMMAND $<TARGET_FILE:heat>)

  add_executable(fortran_checkpoint_test checkpoint_test.f90)
  target_link_libraries(fortran_checkpoint_test PRIVATE halyard_fortran)
  add_test(NAME fortran.checkpoint COMMAND ${PROJECT_BINARY_DIR}/bin/halyard run -n 3 --restarts 1 --
                                           $<TARGET_FILE:fortran_checkpoint_test>)
  set_tests_properties(fortran.checkpoint PROPERTIES TIMEOUT 300 FAIL_REGULAR_EXPRESSION WRONG)

  foreach(runtime shared static)
    add_executable(fortran_output_${runtime} output.f90)
    target_link_libraries(fortran_output_${runtime} PRIVATE halyard_fortran)
  endforeach()
  target_link_options(fortran_output_static PRIVATE -static-libgfortran)
  add_executable(fortran_troubled_output troubled_output.f90)
  target_link_libraries(fortran_troubled_output PRIVATE halyard_fortran)
  halyard_python_tests(fortran output_test.py Output)
  set_tests_properties(fortran.Output PROPERTIES LABELS unsanitized)

  add_executable(fortran_arguments_test arguments_test.f90)
  target_link_libraries(fortran_arguments_test PRIVATE fortran_expectations)
  if(HALYARD_SANITIZE)
    target_compile_options(fortran_arguments_test PRIVATE -fno-sanitize=null) # it passes an array that has been freed
  endif()
  halyard_job_test(fortran.arguments RANKS 2 COMMAND $<TARGET_FILE:fortran_arguments_test>)
  foreach(name kept_types fields empty_list resized sent_types summed_types)
    add_executable(fortran_${name}_test ${name}_test.f90)
    target_link_libraries(fortran_${name}_test PRIVATE fortran_expectations)
  endforeach()
  add_custom_command(OUTPUT forms_test.f90 DEPENDS forms_program.py
                     COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/forms_program.py forms_test.f90)
  add_executable(fortran_forms_test ${CMAKE_CURRENT_BINARY_DIR}/forms_test.f90)
  target_compile_options(fortran_forms_test PRIVATE -O0 -w -ffree-line-length-none)
  target_link_libraries(fortran_forms_test PRIVATE fortran_expectations)
  foreach(name kept_types fields empty_list resized forms)
    halyard_job_test(fortran.${name} RANKS 1 COMMAND $<TARGET_FILE:fortran_${name}_test>)
  endforeach()
  halyard_job_test(fortran.sent_types RANKS 2 COMMAND $<TARGET_FILE:fortran_sent_types_test>)
  halyard_job_test(fortran.summed_types RANKS 2 COMMAND $<TARGET_FILE:fortran_summed_types_test>)
  add_executable(fortran_unseen unseen.f90)
  target_link_libraries(fortran_unseen PRIVATE halyard_fortran)
  halyard_job_test(fortran.unseen.control RANKS 1 COMMAND $<TARGET_FILE:fortran_unseen>)
  foreach(mistake VectorSubscript PassedOnPart PointerComponent)
    halyard_known_bug(fortran.${mistake} SHOWS "has taken other memory" COMMAND $<TARGET_FILE:fortran_unseen> ${mistake})
  endforeach()
  halyard_known_bug(fortran.AbsentAllocatable SHOWS "received signal" COMMAND $<TARGET_FILE:fortran_unseen> AbsentAllocatable)
  halyard_python_tests(fortran compiling_test.py Compiling)
  set_tests_properties(fortran.Compiling PROPERTIES ENVIRONMENT_MODIFICATION
                       "FC=set:${CMAKE_Fortran_COMPILER};MODULES=set:${PROJECT_BINARY_DIR}/modules")

  foreach(seed 1 2 3)
    add_custom_command(OUTPUT random_${seed}.f90 DEPENDS random_program.py
                       COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/random_program.py ${seed} random_${seed}.f90
                               $<$<EQUAL:${seed},3>:parts>)
    add_executable(fortran_random_${seed} ${CMAKE_CURRENT_BINARY_DIR}/random_${seed}.f90)
    target_compile_options(fortran_random_${seed} PRIVATE -O0 -w -ffree-line-length-none)
    target_link_libraries(fortran_random_${seed} PRIVATE halyard_fortran)
    add_test(NAME fortran.random.${seed} COMMAND ${PROJECT_BINARY_DIR}/bin/halyard run -n 3 --restarts 2 --
                                                 $<TARGET_FILE:fortran_random_${seed}>)
    set_tests_properties(fortran.random.${seed} PROPERTIES TIMEOUT 300 PROCESSORS 3 FAIL_REGULAR_EXPRESSION WRONG)
  endforeach()

  add_executable(fortran_recovery_test recovery_test.f90)
  target_link_libraries(fortran_recovery_test PRIVATE halyard_fortran)
  add_test(NAME fortran.recovery COMMAND ${PROJECT_BINARY_DIR}/bin/halyard run -n 3 --restarts 1 --
                                         $<TARGET_FILE:fortran_recovery_test>)
  set_tests_properties(fortran.recovery PROPERTIES TIMEOUT 300 FAIL_REGULAR_EXPRESSION WRONG)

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
