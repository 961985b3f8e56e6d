add_library(sick_slow_disk MODULE slow_disk.c)
add_executable(sick_state state.c)
target_link_libraries(sick_state PRIVATE halyard)
add_executable(sick_rejoiner rejoiner.c)
target_link_libraries(sick_rejoiner PRIVATE halyard)

# These are skipped without root.
function(sick_host_tests file)
  halyard_python_tests(sick ${file} ${ARGN})
  list(TRANSFORM ARGN PREPEND sick. OUTPUT_VARIABLE tests)
  set_tests_properties(${tests} PROPERTIES SKIP_RETURN_CODE 77 LABELS unsanitized)
endfunction()

sick_host_tests(slow_test.py SlowLink VerySlowLink SlowDisks BusyDisk Suspension HandOver SecondDrain NoticesWithoutRestarts EndedHostByHost)
sick_host_tests(routing_test.py StalledDisk StalledOnlyDisk StalledDiskInAPool UnsearchedDisk LargePacketsInAPool LateVote FewDescriptors)
sick_host_tests(ranks_test.py UnfitSpares LostSpare StuckProcesses LongSaveOfADrain FinishedHosts LateSpare CutOffTask WaitingTask)
halyard_known_bug(cut_off_task_without_restarts SHOWS "in vain for the save"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/ranks_test.py
                  TRIGGER CutOffTaskWithoutRestarts CONTROL CutOffTask.test_it_is_told_promptly)
halyard_known_bug(save_behind_a_long_queue SOMETIMES SHOWS "the save did not succeed"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/slow_test.py
                  TRIGGER LongQueue.test_of_seconds CONTROL LongQueue.test_of_milliseconds)
