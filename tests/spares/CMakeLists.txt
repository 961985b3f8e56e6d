halyard_unit_tests(spares SHARDS 4) # four minutes in all under ThreadSanitizer
target_link_libraries(spares_test PRIVATE halyard_launcher)

halyard_python_tests(spares spares_test.py Seismic Takeover YieldingToSpare Returning LongCuts Guests Draining SlowHosts
                     SlowHostsSwitchedOff MixedCommands)
set_tests_properties(spares.Seismic spares.Takeover spares.YieldingToSpare spares.Returning spares.Guests spares.Draining spares.SlowHosts
                     spares.LongCuts spares.SlowHostsSwitchedOff spares.MixedCommands
                     PROPERTIES SKIP_RETURN_CODE 77)
set_tests_properties(spares.Seismic PROPERTIES LABELS unsanitized)  # the solver is too slow there

halyard_python_tests(spares second_job_test.py Notes NotesOfCrashedHosts Healing)
set_tests_properties(spares.Notes spares.NotesOfCrashedHosts spares.Healing PROPERTIES SKIP_RETURN_CODE 77)
halyard_known_bug(two_jobs_behind_a_cut SHOWS "a second job has started"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/second_job_test.py TwoJobs)

set(move_tests GuestsGoHome SlowGroups Notices NoticesOfTheLastHosts UnfitSpares NoticeBetweenJobs Refusals UnaskedMoves Levels OtherMoments SilentHosts DrainInSetUp
               DrainsOfFinishedGroups NoticeOfAFinishedGroup NoticeOfAFinishedGroupsFiles NoticesOfAFinishedGroupsHosts
               NoticesOfAFinishedGroupsDisks NoticesThatGainNothingByHaste NoticesOfAFinishedGroupWithASharedDirectory
               NoticeOfAOneHostGroupWithASharedDirectory NoticeOfTheFilesOfAnObjectThatIsNotTheLast
               NoticesOfTheDisksOfAnObjectThatIsNotTheLast DrainOfTheSameCommand DrainOfAMachineThatCameBack
               DrainOfAnEarlierJobsFiles DrainsThatAreCutShort NoticeAfterFinalize MovesAfterACrash SparesWhoseRanksCannotJoin
               HalfOfTheJobOnASpareThatIsDeafForAWhile DrainedMachinesOutOfReach HostsLostBeforeTheyHandOver DrainsBesideAFullDisk
               HostsLostInSetUp)
halyard_python_tests(moves moves_test.py ${move_tests})
set(hand_over_tests FailuresInMoves LastRanksInMoves WholeGroups ReplacementsInTheirSetUp Pauses)
halyard_python_tests(moves hand_over_test.py ${hand_over_tests})
list(APPEND move_tests ${hand_over_tests})
list(TRANSFORM move_tests PREPEND moves.)
set_tests_properties(${move_tests} PROPERTIES SKIP_RETURN_CODE 77)
halyard_known_bug(drain_in_set_up SOMETIMES SHOWS "the group was moved away from its files"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/moves_test.py DrainBeforeARecovery)
halyard_known_bug(drain_of_another_commands_files SOMETIMES SHOWS "the files were taken away"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/moves_test.py DrainOfAnotherCommandsFiles)
halyard_known_bug(host_with_files_lost_in_set_up SOMETIMES SHOWS "the program was not told"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/moves_test.py HostWithFilesLostInSetUp)
halyard_known_bug(second_drain_of_a_cut_off_host SOMETIMES SHOWS "the second drain still waits"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/moves_test.py SecondDrainOfACutOffHost)
halyard_known_bug(drain_beside_work_that_is_not_resumed SOMETIMES SHOWS "the drain still waits"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/moves_test.py DrainBesideWorkThatIsNotResumed)
halyard_known_bug(notice_of_a_destroyed_checkpoint SOMETIMES SHOWS "finished work fails the job"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/moves_test.py NoticeOfADestroyedCheckpoint)
halyard_known_bug(half_of_the_job_on_a_deaf_spare SHOWS "the spare has ended the job"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/moves_test.py HalfOfTheJobOnADeafSpare)
halyard_known_bug(two_moves_in_a_pause SOMETIMES SHOWS "OpenBug"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/stalled_jobs_test.py TwoMovesInAPause)
halyard_known_bug(notice_in_an_outage SOMETIMES SHOWS "no replacement was admitted"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/hand_over_test.py NoticeInAnOutage)
halyard_known_bug(notice_as_the_job_starts_afresh SOMETIMES SHOWS "rank never joined"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/hand_over_test.py NoticeAsTheJobStartsAfresh)
