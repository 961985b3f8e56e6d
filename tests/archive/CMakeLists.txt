add_subdirectory(unit)

add_executable(archive_stalled_disk stalled_disk.c)
target_link_libraries(archive_stalled_disk PRIVATE halyard)
add_executable(archive_stalled_destroy stalled_destroy.c)
target_link_libraries(archive_stalled_destroy PRIVATE halyard)
add_executable(archive_stalled_rejoin stalled_rejoin.c)
target_link_libraries(archive_stalled_rejoin PRIVATE halyard)
add_library(archive_odd_file_system MODULE odd_file_system.c)
halyard_python_tests(archive directory_test.py OneDirectory UnmountedDirectory RoomForThree StepsThatCountDown NotShared
                     SparesWithoutTheSharedDirectory OddFileSystems Commands StalledDisk ReturnedBackups Destruction)
# A sanitizer's library must be loaded first.
set_tests_properties(archive.OddFileSystems PROPERTIES LABELS unsanitized)

halyard_python_tests(archive.local local_disks_test.py OtherMachines MachinesLeftBehind OtherWork StepsThatCountDown LateSpares SmallDisks
                     SmallerHeap BackupOnASpare OtherKindOnAnotherHost Commands OlderFormat EveryLauncherSignalled
                     EveryLauncherSignalledOnSmallDisks GroupsWithoutRestarts SavesWithoutRestarts UnreadableFiles)
set_tests_properties(archive.local.SavesWithoutRestarts PROPERTIES LABELS unsanitized)
halyard_python_tests(archive both_places_test.py BothPlaces Countdown)
set_tests_properties(archive.BothPlaces archive.Countdown PROPERTIES LABELS unsanitized)
halyard_python_tests(archive.chosen chosen_step_test.py InADirectory OnDisks InBothPlaces Setting)
halyard_python_tests(archive.later later_jobs_test.py Format3 Backups Strangers FullDisks)

foreach(program plain grid mixed nested work)
  add_executable(archive_${program} old/${program}.c)
  target_link_libraries(archive_${program} PRIVATE halyard)
endforeach()
halyard_python_tests(archive.upgrade upgrade_test.py FromC InAnyOrder FromLocalDisks FromPython)
halyard_python_tests(archive.upgrade in_place_test.py SharedDirectories LocalDisks InnerLoopsAndTasks InPython SomeDisks Backups
                     Countdowns OtherWork Mishaps Newcomers)
halyard_python_tests(archive remove_test.py Branches ChosenSteps OnLocalDisks OnDisksWithShards)
set_tests_properties(archive.upgrade.FromPython archive.upgrade.InPython PROPERTIES LABELS unsanitized ENVIRONMENT_MODIFICATION
                     "PYTHON=set:${HALYARD_PYTHON};PYTHONPATH=path_list_append:${PROJECT_BINARY_DIR}/python")
add_executable(archive_histories_loops histories_loops.c)
target_link_libraries(archive_histories_loops PRIVATE halyard)
add_executable(archive_rules rules.c)
target_link_libraries(archive_rules PRIVATE halyard)
halyard_python_tests(archive.rules rules_test.py Choices Redos Inputs SkippedSaves Tools Disks Records)
add_test(NAME archive.rules.histories COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/histories.py --count 24)
set_tests_properties(archive.rules.histories PROPERTIES PROCESSORS 4 TIMEOUT 600 ENVIRONMENT
                     "BINARIES=${PROJECT_BINARY_DIR}/bin;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests")
foreach(class Choices Redos Inputs SkippedSaves Tools Disks Records histories)
  set_tests_properties(archive.rules.${class} PROPERTIES SKIP_RETURN_CODE 77 LABELS unsanitized)
endforeach()
set(rules_test python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/rules_test.py)
halyard_known_bug(list_names_a_rejected_later_loop SHOWS "list has named another" COMMAND ${rules_test}
                  TRIGGER OpenBugs.test_list_after_a_choice CONTROL OpenBugs.test_list_with_no_choice)
halyard_known_bug(renamed_and_rebuilt_program SHOWS "it has started afresh" COMMAND ${rules_test}
                  TRIGGER OpenBugs.test_a_renamed_and_rebuilt_program CONTROL OpenBugs.test_a_renamed_program)
halyard_known_bug(inner_loops_fill_the_disk SHOWS "the disk has stayed full" COMMAND ${rules_test}
                  TRIGGER OpenBugs.test_many_inner_loops_between_two_outer_saves CONTROL OpenBugs.test_one_inner_loop_between_two_outer_saves)
halyard_known_bug(step_outlasts_the_grace SHOWS "the healthy group was killed" COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/local_disks_test.py
                  TRIGGER LongSteps.test_beyond_the_grace CONTROL LongSteps.test_within_the_grace)

# They run the program and the helpers of tests/checkpoint.
get_directory_property(tests TESTS)
set_property(TEST ${tests} APPEND PROPERTY ENVIRONMENT_MODIFICATION PYTHONPATH=path_list_append:${PROJECT_SOURCE_DIR}/tests/checkpoint)
