halyard_unit_tests(launch)
target_link_libraries(launch_test PRIVATE halyard_launcher)

add_executable(launch_member member.c)
target_link_libraries(launch_member PRIVATE halyard)

add_executable(launch_phases programs/phases.c)
target_link_libraries(launch_phases PRIVATE halyard)

# The same program, with all of its code in a shared library.
add_library(launch_phases_library SHARED programs/phases.c)
target_link_libraries(launch_phases_library PRIVATE halyard)
set_target_properties(launch_phases_library PROPERTIES C_VISIBILITY_PRESET default)
file(CONFIGURE OUTPUT no_code.c CONTENT "typedef int nothing;\n")
add_executable(launch_phases_in_library ${CMAKE_CURRENT_BINARY_DIR}/no_code.c)
target_link_libraries(launch_phases_in_library PRIVATE launch_phases_library)

add_executable(launch_unheard_leaver programs/unheard_leaver.cc)
target_include_directories(launch_unheard_leaver PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(launch_unheard_leaver PRIVATE halyard)
add_subdirectory(takeover)

halyard_python_tests(launch one_host_test.py Running Ending CloseSignals Restarting)
halyard_python_tests(launch many_hosts_test.py Meeting Failing Replacing)
halyard_python_tests(launch endings_test.py Statuses Patience StartUp Input ChangedInput Waits BatchScript)
halyard_python_tests(launch beginnings_test.py FirstMoment SecondJob EveryHostLost ClearedEnvironment ClosedDescriptors Relayed)
halyard_python_tests(launch unwatched_test.py InInit Wrapped Abort)
halyard_python_tests(launch later_jobs_test.py LaterJobs)
halyard_python_tests(launch other_launchers_test.py Alone)
halyard_python_tests(launch intruders_test.py Intruders)
halyard_python_tests(launch strangers_test.py Strangers)
set_tests_properties(launch.Strangers PROPERTIES SKIP_RETURN_CODE 77)

# Neither MPI runs clean under the sanitizers.
foreach(mpi ompi-c mpich)
  pkg_check_modules(${mpi} REQUIRED IMPORTED_TARGET ${mpi})
  add_executable(launch_with_${mpi} with_mpi.c)
  target_link_libraries(launch_with_${mpi} PRIVATE halyard PkgConfig::${mpi})
endforeach()
add_executable(launch_global_exit programs/global_exit.c)
target_link_libraries(launch_global_exit PRIVATE halyard_shmem PkgConfig::mpich)
halyard_known_bug(abort_after_mpi_finalize SHOWS "a rank has gone on"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/other_launchers_test.py AbortAfterMpi)
halyard_python_tests(launch other_launchers_test.py OpenMpi Mpich ServingPmi)
set_tests_properties(launch.OpenMpi launch.Mpich launch.ServingPmi PROPERTIES LABELS unsanitized)
halyard_python_tests(launch other_launchers_test.py Reordered)
set_tests_properties(launch.Reordered PROPERTIES SKIP_RETURN_CODE 77)
halyard_known_bug(groups_under_other_launchers SHOWS "give the machines in their earlier order"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/other_launchers_test.py ReorderedResume)

halyard_python_tests(launch unwatched_test.py StalledEventLog)
set_tests_properties(launch.StalledEventLog PROPERTIES LABELS unsanitized) # a sanitizer's library must be loaded first

halyard_known_bug(first_hosts_return SHOWS "they did not get the job's status"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/beginnings_test.py FirstHostsReturn)
halyard_known_bug(drain_as_the_job_finalizes SOMETIMES SHOWS "the drain has failed the job"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/endings_test.py DrainAsTheJobFinalizes)
halyard_known_bug(mapped_input SHOWS "the drain was not refused" COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/endings_test.py MappedInput)
halyard_known_bug(input_changed_early SHOWS "it was given another input"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/endings_test.py InputChangedEarly)
halyard_known_bug(only_rendezvous_lost_at_once SHOWS "the job has ended with a spare free"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/beginnings_test.py OnlyRendezvous)
halyard_known_bug(late_answer_in_init SHOWS "the answer was late"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/unwatched_test.py LateInInit)
halyard_known_bug(no_rank_left SHOWS "the job has ended with a spare free"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/unwatched_test.py NoRankLeft)
halyard_known_bug(late_abort SHOWS "a rank was replaced after the abort"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/unwatched_test.py LateAbort)
halyard_known_bug(wrapped_quick_exit SOMETIMES SHOWS "rank [0-9] died"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/unwatched_test.py ReapedAtOnce)
halyard_known_bug(unnamed_job_skipped_too_soon SHOWS "a sum has mixed two jobs"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/later_jobs_test.py SkippedTooSoon)
halyard_known_bug(no_sign_of_the_launcher SHOWS "each rank ran alone"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/beginnings_test.py NoSignOfTheLauncher)
halyard_known_bug(unnamed_jobs_in_a_loop SHOWS "exited without saying 'replacing it'"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/later_jobs_test.py JobsInALoop)
