set_directory_properties(PROPERTIES LABELS one_thread)
halyard_unit_tests(store_simulation SHARDS 10)
target_link_libraries(store_simulation_test PRIVATE halyard_launcher_store halyard_launcher_paxos)
foreach(shard RANGE 1 10) # five of the cases take minutes each under ASan
  set_tests_properties(store_simulation.${shard} PROPERTIES TIMEOUT 1200)
endforeach()

set(open_bug $<TARGET_FILE:store_simulation_test> --gtest_also_run_disabled_tests)
halyard_known_bug(stalled_disk_of_two_hosts SHOWS "the healthy host cannot save" COMMAND ${open_bug}
                  TRIGGER --gtest_filter=OpenBug.DISABLED_StalledDiskOfTwo CONTROL --gtest_filter=OpenBug.StalledDiskBesideASpare)
halyard_known_bug(host_leaves_beside_full_disks SHOWS "it asks for a machine that has left" COMMAND ${open_bug}
                  TRIGGER --gtest_filter=OpenBug.DISABLED_NoticeBesideAFullDisk CONTROL --gtest_filter=OpenBug.NoticeBesideADiskWithRoom)
halyard_known_bug(resumption_beside_many_objects SHOWS "the leader is flooded" COMMAND ${open_bug}
                  TRIGGER --gtest_filter=OpenBug.DISABLED_HundredsOfObjects CONTROL --gtest_filter=OpenBug.FewObjects)
halyard_known_bug(notices_that_are_too_short SHOWS "the notices have lost the checkpoint" COMMAND ${open_bug}
                  TRIGGER --gtest_filter=OpenBug.DISABLED_NoticesThatAreTooShort CONTROL --gtest_filter=OpenBug.NoticesThatAreLongEnough)
