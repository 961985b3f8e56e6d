halyard_unit_tests(launch)
target_link_libraries(launch_test PRIVATE halyard_launcher)

add_executable(launch_member member.c)
target_link_libraries(launch_member PRIVATE halyard)

add_executable(launch_finisher programs/finisher.c)
target_link_libraries(launch_finisher PRIVATE halyard)

add_executable(launch_early_set_up programs/early_set_up.c)
target_link_libraries(launch_early_set_up PRIVATE halyard)

add_executable(launch_phases programs/phases.c)
target_link_libraries(launch_phases PRIVATE halyard)

add_executable(launch_unheard_leaver programs/unheard_leaver.cc)
target_include_directories(launch_unheard_leaver PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(launch_unheard_leaver PRIVATE halyard fmt::fmt)

halyard_python_tests(launch one_host_test.py Running Ending CloseSignals Restarting)
halyard_python_tests(launch meeting_test.py Meeting FirstMoment OnlyRendezvous Relayed)
halyard_python_tests(launch many_hosts_test.py Failing Replacing)
halyard_python_tests(launch restarts_test.py BrieflyStopped Rejoining Notices LongNotice)
halyard_python_tests(launch overlap_test.py Overlap Guard)
halyard_python_tests(launch kept_ports_test.py KeptPorts)
halyard_python_tests(launch endings_test.py Statuses Patience StartUp Input ChangedInput MappedInput Waits
                     DrainAsTheJobFinalizes BatchScript)
halyard_python_tests(launch beginnings_test.py SecondJob EveryHostLost NotesOnLoopback ClearedEnvironment ClosedDescriptors)
halyard_python_tests(launch unwatched_test.py InInit LateInInit NoRankLeft Wrapped Abort)
halyard_python_tests(launch wrappers_test.py AfterFinalize BeforeInit LastByExec RunTwice Resigned Helpers Signals Families StoppedLauncher StoppedRank Aborts AbortsBesideMpi)
set_tests_properties(launch.Resigned launch.Helpers launch.Families launch.StoppedLauncher launch.StoppedRank launch.AbortsBesideMpi PROPERTIES LABELS unsanitized)
halyard_python_tests(launch done_test.py Leftovers LastProgram AbortWithZero OpenLoop)
halyard_python_tests(launch input_test.py SameInput KeptInput Delivery)
set_tests_properties(launch.KeptInput launch.LongNotice PROPERTIES LABELS unsanitized)
halyard_python_tests(launch programs_test.py OneProgram SideBySide)
set_tests_properties(launch.SideBySide PROPERTIES LABELS unsanitized)
halyard_python_tests(launch later_jobs_test.py LaterJobs)
halyard_python_tests(launch other_launchers_test.py Alone)
halyard_python_tests(launch intruders_test.py Intruders)
halyard_python_tests(launch strangers_test.py Strangers)
set_tests_properties(launch.Strangers PROPERTIES SKIP_RETURN_CODE 77)

# Tests of wrapped ranks again, on a kernel with no pidfd. Those that need the status of a reaped process are left out.
add_executable(launch_old_kernel programs/old_kernel.c)
add_test(NAME launch.OldKernel
         COMMAND launch_old_kernel python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/wrappers_test.py -v Families
                 BeforeInit.test_the_next_program_does_not_take_the_place_of_one_that_was_killed
                 AfterFinalize.test_no_wrapper_hides_an_error)
get_test_property(launch.Families ENVIRONMENT environment)
set_tests_properties(launch.OldKernel PROPERTIES ENVIRONMENT "${environment}" LABELS unsanitized PROCESSORS 4 TIMEOUT 600)
add_library(short_tcp_info MODULE programs/short_tcp_info.c)
halyard_python_tests(launch old_tcp_test.py OldTcp)
set_tests_properties(launch.OldTcp PROPERTIES LABELS unsanitized)

# Neither MPI runs clean under the sanitizers.
foreach(mpi ompi-c mpich)
  pkg_check_modules(${mpi} REQUIRED IMPORTED_TARGET ${mpi})
  add_executable(launch_with_${mpi} with_mpi.c)
  target_link_libraries(launch_with_${mpi} PRIVATE halyard PkgConfig::${mpi})
  add_executable(launch_aborter_${mpi} programs/aborter.c)
  target_link_libraries(launch_aborter_${mpi} PRIVATE halyard PkgConfig::${mpi})
endforeach()
add_executable(launch_global_exit programs/global_exit.c)
target_link_libraries(launch_global_exit PRIVATE halyard_shmem PkgConfig::mpich)
halyard_python_tests(launch other_launchers_test.py OpenMpi Mpich ServingPmi)
halyard_python_tests(launch pmix_test.py ServingPmix PmixPort)
set_tests_properties(launch.OpenMpi launch.Mpich launch.ServingPmi launch.ServingPmix PROPERTIES LABELS unsanitized)
halyard_known_bug(abort_after_mpi_finalize SHOWS "a rank has gone on"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/other_launchers_test.py TRIGGER AbortAfterMpiFinalize
                  CONTROL Mpich.test_so_it_does_in_a_job_that_was_started_from_a_communicator)
halyard_python_tests(launch other_launchers_test.py Reordered)
set_tests_properties(launch.Reordered PROPERTIES SKIP_RETURN_CODE 77)

halyard_python_tests(launch unwatched_test.py StalledEventLog)
set_tests_properties(launch.StalledEventLog PROPERTIES LABELS unsanitized) # a sanitizer's library must be loaded first

add_library(launch_no_memory MODULE programs/no_memory.c)
halyard_python_tests(launch address_limit_test.py OwnAddressLimit NoMemoryLeft)
set_tests_properties(launch.OwnAddressLimit launch.NoMemoryLeft PROPERTIES LABELS unsanitized)

halyard_python_tests(launch open_bugs_test.py Controls)
halyard_known_bug(waking_machine SHOWS "the old rank has written after the new one"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/overlap_test.py TRIGGER WakingMachine CONTROL WakingMachine.control)
halyard_known_bug(no_sign_of_the_launcher SHOWS "each has run alone" COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/open_bugs_test.py
                  TRIGGER NoSignOfTheLauncher CONTROL NoSignOfTheLauncher.control)
halyard_known_bug(mixed_runs SHOWS "two runs have joined" COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/open_bugs_test.py
                  TRIGGER MixedRuns CONTROL MixedRuns.control)
halyard_known_bug(two_traps SHOWS "the wrapper's trap did not run"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/open_bugs_test.py TRIGGER TwoTraps CONTROL TwoTraps.control)
halyard_known_bug(long_line SHOWS "the line was split"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/open_bugs_test.py
                  TRIGGER LongLine CONTROL Controls.test_a_line_of_4_mib_is_forwarded_whole)
halyard_known_bug(first_hosts_return SHOWS "they did not get the job's status"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/beginnings_test.py
                  TRIGGER FirstHostsReturn CONTROL EveryHostLost.test_one_host_that_comes_back_does)
