add_executable(pmi_beside_mpi beside_mpi.c)
target_link_libraries(pmi_beside_mpi PRIVATE halyard)
set_target_properties(pmi_beside_mpi PROPERTIES ENABLE_EXPORTS ON C_VISIBILITY_PRESET default)
halyard_python_tests(pmi session_test.py Session)

# Neither MPI runs clean under the sanitizers.
if(NOT HALYARD_SANITIZE)
  halyard_python_tests(pmi recovery_test.py Mpi4py Cuts Resets EarlyReset AfterFinalize TasksAtACut RejectedCalls Abort MpichAborts)
  set_tests_properties(pmi.Mpi4py pmi.Cuts pmi.Resets pmi.EarlyReset pmi.AfterFinalize pmi.TasksAtACut pmi.RejectedCalls pmi.Abort pmi.MpichAborts PROPERTIES LABELS unsanitized SKIP_RETURN_CODE 77
                       ENVIRONMENT_MODIFICATION PYTHON=set:${HALYARD_PYTHON})
  halyard_known_bug(pmi.ResetOfAGreeting SOMETIMES SHOWS "has lost a first message" TRIGGER ResetOfAGreeting CONTROL EarlyDrop
                    ENV PYTHON=${HALYARD_PYTHON} COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/recovery_test.py)
  set(openmpi_test FortranOpenMpi)
  set(mpich_test FortranMpich)
  foreach(mpi openmpi mpich)
    find_program(mpifort_${mpi} mpifort.${mpi})
    if(NOT TARGET halyard_fortran OR NOT mpifort_${mpi})
      continue()
    endif()
    set(program ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/pmi_ring_${mpi})
    add_custom_command(OUTPUT ${program} DEPENDS ring.f90 halyard_fortran
                       COMMAND ${mpifort_${mpi}} ${CMAKE_CURRENT_SOURCE_DIR}/ring.f90 -I${PROJECT_BINARY_DIR}/modules
                               $<TARGET_FILE:halyard_fortran> -Wl,-rpath,${CMAKE_LIBRARY_OUTPUT_DIRECTORY} -o ${program})
    add_custom_target(pmi_ring_with_${mpi} ALL DEPENDS ${program})
    halyard_python_tests(pmi recovery_test.py ${${mpi}_test})
    set_tests_properties(pmi.${${mpi}_test} PROPERTIES LABELS unsanitized SKIP_RETURN_CODE 77)
  endforeach()
endif()

add_library(pmi_standard_abi_library SHARED standard_abi.c)
target_compile_definitions(pmi_standard_abi_library PRIVATE AS_LIBRARY)
set_target_properties(pmi_standard_abi_library PROPERTIES OUTPUT_NAME mpi_abi SOVERSION 1 LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
add_executable(pmi_standard_abi standard_abi.c)
target_link_libraries(pmi_standard_abi PRIVATE halyard pmi_standard_abi_library)
halyard_job_test(pmi.StandardAbi RANKS 2 COMMAND $<TARGET_FILE:pmi_standard_abi>)
