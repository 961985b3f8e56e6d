add_subdirectory(unit)

add_executable(checkpoint_job_test job/calls_test.cc)
target_link_libraries(checkpoint_job_test PRIVATE halyard_job_main)
halyard_job_test(checkpoint.calls.alone RANKS 1 COMMAND $<TARGET_FILE:checkpoint_job_test>)
halyard_job_test(checkpoint.calls.shm RANKS 11 COMMAND $<TARGET_FILE:checkpoint_job_test>)
halyard_job_test(checkpoint.calls.impaired_tcp RANKS 4 COMMAND $<TARGET_FILE:checkpoint_job_test>
                 ENV HALYARD_PATHS=tcp HALYARD_IMPAIR=drop=0.01,dup=0.01,jitter=300us,reset=0.001)
halyard_known_bug(checkpoint.late_timeout_beside_a_snapshot SOMETIMES SHOWS "the wait ran out late"
                  COMMAND ${PROJECT_BINARY_DIR}/bin/halyard run -n 2 -- $<TARGET_FILE:checkpoint_job_test>
                          --gtest_also_run_disabled_tests --gtest_filter=Checkpoint.DISABLED_AWaitRunsOut*)
halyard_known_bug(checkpoint.levels_swapped_before_any_object SHOWS "another level was read"
                  COMMAND ${PROJECT_BINARY_DIR}/bin/halyard run -n 2 -- $<TARGET_FILE:checkpoint_job_test>
                          --gtest_also_run_disabled_tests --gtest_filter=SymmetricLevels.DISABLED_ThatSwappedBefore*)
halyard_known_bug(checkpoint.level_reached_from_another_pointer SHOWS "another level was read"
                  COMMAND ${PROJECT_BINARY_DIR}/bin/halyard run -n 2 -- $<TARGET_FILE:checkpoint_job_test>
                          --gtest_also_run_disabled_tests --gtest_filter=SymmetricLevels.DISABLED_ThatAreReached*)

add_executable(checkpoint_workload workload.cc)
target_link_libraries(checkpoint_workload PRIVATE halyard Threads::Threads)
halyard_python_tests(checkpoint faults_test.py Losses RandomKills Directories FullDisk)

add_executable(checkpoint_cases cases.cc)
target_link_libraries(checkpoint_cases PRIVATE halyard)
add_executable(checkpoint_shorten shorten.cc)
target_link_libraries(checkpoint_shorten PRIVATE halyard_layers)
halyard_python_tests(checkpoint files_test.py OtherMachines MachinesLeftBehind LateSpares OneDirectory RoomForThree OlderFormat
                     EveryLauncherSignalled EveryLauncherSignalledOnSmallDisks UnmountedDirectory FilesOfOtherGroups DrainToAFullDisk
                     BackupOnASpare SmallerHeap)
halyard_python_tests(checkpoint loops_test.py Loops LaterLoops SymmetricState SymmetricPipelines TimedSymmetricPipelines ShortOfMemory
                     Interrupted ShotsWithObjects ShotsWithGroups LikeGroups LoopsOfAChild)
halyard_known_bug(checkpoint.held_back_with_threads SOMETIMES SHOWS "the second shot's end"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/loops_test.py ShotsWithGroupsAndThreads)
set_tests_properties(checkpoint.ShortOfMemory PROPERTIES LABELS unsanitized) # it limits the address space
halyard_known_bug(checkpoint.failure_between_loops SHOWS "WRONG total"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/loops_test.py FailureBetweenLoops)
halyard_known_bug(checkpoint.step_waits_for_a_poll SHOWS "in vain for the last batch"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/loops_test.py Batches)
halyard_known_bug(checkpoint.write_before_a_replacements_loop SHOWS "WRONG tally 5"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/loops_test.py WriteBeforeAReplacementsLoop)
halyard_known_bug(checkpoint.short_wait_beside_a_snapshot SOMETIMES SHOWS "the wait timed out"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/loops_test.py ShortWaitBesideASnapshot)
halyard_known_bug(checkpoint.late_for_a_snapshot SOMETIMES SHOWS "WRONG tally"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/loops_test.py LateForASnapshot)

add_executable(checkpoint_moves_workload moves_workload.cc)
target_link_libraries(checkpoint_moves_workload PRIVATE halyard)
halyard_known_bug(checkpoint.absent_machines SHOWS "it resumed from an old step"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/files_test.py AbsentMachines)
halyard_known_bug(checkpoint.other_kind_on_another_host SHOWS "it began again in silence"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/files_test.py OtherKindOnAnotherHost)
halyard_known_bug(checkpoint.file_of_a_slow_group SOMETIMES SHOWS "the disk stayed full"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/files_test.py FileOfASlowGroup)

add_executable(checkpoint_swapping swapping.c)
target_link_libraries(checkpoint_swapping PRIVATE halyard)
halyard_python_tests(checkpoint swapping_test.py Swapping)
halyard_known_bug(checkpoint.swapped_symmetric_levels SOMETIMES SHOWS "not false : the job did not finish"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/swapping_test.py SwappedSymmetricLevels)
halyard_known_bug(checkpoint.pointers_on_one_array SOMETIMES SHOWS "not false : the job did not finish"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/swapping_test.py PointersOnOneArray)

add_executable(checkpoint_evicted evicted.c)
target_link_libraries(checkpoint_evicted PRIVATE halyard)
halyard_python_tests(checkpoint evicted_test.py Evicted ExitOnceOut)
add_executable(checkpoint_evicted_exit evicted_exit.c)
target_link_libraries(checkpoint_evicted_exit PRIVATE halyard)
halyard_known_bug(checkpoint.exit_at_an_eviction SOMETIMES SHOWS "ended: no checkpoint"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/evicted_test.py ExitAtTheError)

add_executable(checkpoint_slow_copy slow_copy.c)
target_link_libraries(checkpoint_slow_copy PRIVATE halyard Threads::Threads)
halyard_python_tests(checkpoint files_test.py SlowCopy)
set_tests_properties(checkpoint.SlowCopy PROPERTIES LABELS unsanitized) # it handles SIGSEGV
halyard_known_bug(checkpoint.slow_rebuild SHOWS "and the copy went on"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/files_test.py SlowRebuild)

add_executable(checkpoint_stalled_disk stalled_disk.c)
target_link_libraries(checkpoint_stalled_disk PRIVATE halyard)
halyard_python_tests(checkpoint files_test.py StalledDisk SparesWithoutTheSharedDirectory)

add_library(coarse_clock MODULE coarse_clock.c)
halyard_python_tests(checkpoint files_test.py GroupsThatBeganTogether)
set_tests_properties(checkpoint.GroupsThatBeganTogether PROPERTIES LABELS unsanitized) # a sanitizer's library must be loaded first

add_executable(checkpoint_edges edges.c)
target_link_libraries(checkpoint_edges PRIVATE halyard)
halyard_known_bug(checkpoint.next_loop_with_another_list SOMETIMES SHOWS "the second loop did not end"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/edges_test.py NextLoopWithAnotherList)
halyard_known_bug(checkpoint.inner_loop_that_runs_again SOMETIMES SHOWS "the shots did not end"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/edges_test.py InnerLoopThatRunsAgain)

halyard_python_tests(checkpoint files_test.py StepsThatCountDown)
halyard_known_bug(checkpoint.death_in_the_last_save SOMETIMES SHOWS "the bug has shown"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/known_bugs_test.py DeathInTheLastSave)
