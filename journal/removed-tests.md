# The tests that went with recovery in place

The rule was that a test of an outcome keeps its faults and limits, and that only a test of a call or behaviour that no longer exists may go.
A script compared the names of the tests at d20d084 with those after the change, and the differences were then read, except that deleted unit tests were matched by name. The verdicts are model-labelled.

## What the ports had lost, and has been put back

| Test | What was missing |
|---|---|
| `NoHandle.NoObjectIsLeftBehind` | The check of the arena after a refused halo object. After a refused group it cannot be made, since that breaks every group. |
| `archive.local.SmallDisks` | A drain must fail if the job ends while the spare's disk is full. A job with half of the swapped disks must not start afresh. |
| `archive.local.MachinesLeftBehind` | It passed on any rank's error, though the rank in question had no answer. |
| `checkpoint.Directories` | That no older files are left behind |
| `moves` | A notice between a script's two jobs, a drain of ranks that use MPI, and a drain's status after `SIGHUP` |
| `launch.Waits` | A drain in a job whose hosts differ in `--restarts` |
| The audit's foreign files | A job that starts afresh beside them must warn. |
| The campaign of short jobs | After a cut in two, any launcher was excused. Now the far side is only if the near one may have had the majority. |

The drain to a full disk had kept the disk's size, though a spare now holds all three groups' files. With room for one checkpoint, it failed 16 of 24 runs under load.
The disk is three times as large, so it again holds three.

## What is still weaker

[A later review](weakened-tests.md) went through these.

| Test | Change | Why |
|---|---|---|
| `faults.finalize_across_a_cut` | It needs a relay | Without one, a restart [cannot cross the cut](bugs/restart-across-a-cut.md) |
| About 30 tests of partial cuts, and five parts of the brief audit | They set `HALYARD_RELAY=off`, so they no longer test the default | A relay would go round the cut |
| The fault tests' wait for a running job | A rank that two cuts have evicted may stay a guest | The same bug: its host is set aside for good |
| `launch.StartUp`, with no room | The start-up timeout is 20 s, and was 1,000 s | A job that loses a host as it starts now waits that long for a spare, as a running one always did |
| `launch.Restarting`, starts that fail | 100 restarts, and was 1 | A failed start is one more incarnation, and counts |
| `collective.Outsider`, `faults.groups_apart` | They run without restarts | With them, a failure ends every group |
| `seismic.Outputs` | Any rank's death while a pipe is written fails the job | The writer restarts too |
| The audit | Two pauses in turn may cost a restart. A launcher that is cut off at the end may exit with 1. Damaged local disks may give an earlier step, with a warning. | The manual says so |

## Each name that went

"Now" names the tests that have its faults. "A limit" marks an expected failure whose subject is on [the page of limits](../docs/semantics.md#conditions). Python's names are given without `test_`.

| File | Tests | What became of them |
|---|---|---|
| `agent/cut_off_test.cc` | `DISABLED_OpenBug.AWriterThatIsPausedInsideAPutGetsAnErrorWithoutUserfaultfd`, `.AnOwnerOutlivesAWriterThatItCanNeitherCutOffNorKill` | Now two of `WriterGuard`, which assert the limit |
| `agent/open_bugs_test.cc` | `DISABLED_OpenBug.ARankOutlivesAShortageOfDescriptors` | A limit: descriptors |
| `agent/slow_peer_test.cc` | `SlowPeer.DoesNotHoldUpAFailedRecovery`, `.OwesAReplyToAThreadThatHasEndedWhoseLossFailsOneLaterThread`, `.DoesNotHoldUpTheEndOfAContextAndGetsItsWritesByTheRecovery` | Now `SlowPeer`, with no recovery |
|  | `SlowPeer.OwesAReplyWhoseLossFailsEachThreadOnceUntilItsOwnHasBeenTold` | Gone with errors that were cleared |
| `audit/audit_test.py` | `ShortRun.a_team_that_is_told_of_another_teams_fault_is_caught`, `.a_put_that_a_recovery_lost_is_caught` | Gone with the recovery of single groups |
| `audit/ring_test.py` | `LateAnswers.a_cut_in_a_pause_is_answered_within_3_s_of_the_pause` | A limit: two faults in turn |
| `audit/stencil_test.py` | `Stencil.an_error_in_another_group_is_caught`, `.a_group_that_waits_for_another_is_caught` | Gone with the recovery of single groups |
| `check/command_test.py` | `Limits.a_loss_beyond_the_level` | Now a restore that must succeed, since the host keeps the checkpoint |
| `check/judge_checkpoints_test.cc` | `JudgeCheckpoints.ARankIsGivenUpExactlyWhenNoRestartIsLeft` | Now judged for the whole job |
|  | `JudgeApart.PassesAGroupThatRecoversAndFinishesByItself`, `.FindsARecoveryThatWaitedForAnotherGroupsFaultToEnd`, `.FindsARecoveryThatWaitedForAFaultWhichBeganAfterItsOwn`, `.FindsAGroupThatDidNotFinish` | Gone with the recovery of single groups |
| `check/judge_failures_test.cc` | `JudgeAnswers.FindsAMemberThatWasNeverTold`, `.OfTwoFaultsWithinAHeartbeatEitherMayBeNamedButNotLate`; `JudgeFailures.FindsARecoveryThatNothingCaused` | Now judged for the whole job |
|  | `JudgeAnswers.NewsOfALaterFaultIsNoAnswer`, `.NewsOfAFaultWithinAHeartbeatDoesNotHideThatTheFirstWasFoundLate`, `.NewsOfAnEarlierFaultDoesNotHideALateAnswerInRecover`; `JudgeFailures.BeingCalledToRecoverIsAnAnswer` | Gone with second errors: a process leaves its incarnation at the first |
| `checkpoint/faults_test.py` | `Losses.redundancy_is_rebuilt_without_waiting_for_the_next_checkpoint`, `.a_checkpoint_survives_though_the_only_member_that_knew_it_was_saved_has_died`, `.a_job_that_a_failure_in_its_set_up_would_end_is_refused`, `.and_so_are_the_replacements_of_a_group_that_has_lost_every_member`, `.nor_if_a_replacement_gives_up_before_anybody_has_entered_the_body`, `.nor_does_a_replacements_if_another_member_gives_up_without_entering_the_loop`, `.a_replacement_in_an_earlier_loop_is_not_given_a_later_loops_state`, `.a_replacement_that_keeps_other_memory_is_refused_everywhere`, `.a_paused_rank_that_wakes_after_it_was_replaced_changes_nothing`; `Directories.it_serves_when_too_much_is_lost_from_memory` | Now `Losses` and `LostHosts`. The death of ranks loses no checkpoint, and a plain init recovers |
| `checkpoint/files_test.py` | `OtherMachines.so_they_do_if_a_variable_gives_each_machine_a_path_of_its_own`, `.without_those_spares_every_member_is_told_until_the_notes_are_removed`, `.a_file_that_was_found_by_one_members_path_can_be_fetched_by_another`, `.nor_into_a_group_whose_members_are_all_replacements`, `.such_a_group_is_told_if_a_spare_has_only_an_old_step_of_its_own_run`, `.a_spare_whose_directory_cannot_be_made_does_not_stop_a_recovery_from_memory`; `MachinesLeftBehind.such_spares_of_which_only_one_had_marked_its_last_file_as_saved`; `StepsThatCountDown.a_group_of_replacements_is_told_if_a_spare_has_only_an_old_step`; `LateSpares.it_is_warned_if_they_never_come`; `OneDirectory.so_it_is_if_a_power_loss_has_undone_the_newest_files_last_renaming`, `.so_are_those_that_were_written_after_the_files_of_this_format_but_not_those_before`, `.a_file_whose_state_is_short_is_an_error_and_no_abort_though_its_checksums_are_right`; `RoomForThree.is_enough_on_local_disks_beside_a_file_that_a_move_has_made_larger`; `FilesOfOtherGroups.all_go_from_disks_with_room_for_three_and_a_job_that_has_only_their_notes_is_told`, `.those_of_another_job_stay_on_a_full_disk`, `.so_do_the_two_newest_of_a_group_that_writes_there`; `FileOfASlowGroup.leaves_room_for_the_group_that_has_taken_its_machine`; `DrainToAFullDisk.the_machine_serves_its_files_until_a_write_succeeds`, `.the_command_fails_with_a_program_that_finalizes_on_the_error`; `OlderFormat.those_on_a_spare_are_passed_over_with_a_warning`; `SparesWithoutTheSharedDirectory.are_asked_if_the_hosts_had_crashed` | Now `archive` and `archive.local` |
|  | `AbsentMachines.a_job_that_has_only_machines_which_had_crashed_does_not_resume_from_an_old_step` | Now `archive.local.LateSpares`, which demands an error |
|  | `GroupsThatBeganTogether.do_not_take_each_others_files_for_their_own`; `FilesOfOtherGroups.stay_while_there_is_room`, `.the_older_go_first` | Gone with a folder and a lineage for each group: one store owns the disk |
|  | `SlowRebuild.test` | Gone with decoding in the rank |
| `checkpoint/job/calls_test.cc` | `Checkpoint.SendsOnlyWhatHasChanged` | Now `Store.SendsOnlyWhatHasChangedAndKeepsOnlyTheLatest` |
|  | `SymmetricLevels.ThatDifferStayWhereTheyAreAndCannotBeNamed`, `.ThatTakeTurnsWithAnArrayThatWasLeftOutCannotBeNamed`, `.ThatWereAddedInAnotherOrderAreJudgedByWhereTheyAreNow`, `.ThatAllHaveSwappedAlikeStayWhereTheyAre`, `.ThatDifferAreNotMistakenOnceTheObjectHasBeenDestroyed`, `.ThatDifferStillDoSoInTheNextObject`, `.ThatTheNextObjectFindsAlikeCanBeNamedAgain`, `.ThatDifferedAreForgottenWhenTheirMemoryIsAllocatedAgain`, `.ThatDifferFailTheRestoreIfAMemberHasAPointerToAPeersLevel`, `.DISABLED_ThatSwappedBeforeAnyObjectFollowedThemAreNotMistaken`, `.DISABLED_ThatAreReachedFromAPointerToOtherMemoryAreNotMistaken` | Gone with survivors that had swapped levels while a replacement had not |
|  | `Checkpoint.TheLoopGoesBackToTheInitialStateAndThenToTheLatestCheckpoint`, `.MembersThatSaveDifferentStepsKeepTheCheckpointBefore` | Now `Losses` and `Restarts`, with real restarts |
|  | `RotatingLevels.ChosenByTheStepGiveNoWarning`, `.SwappedThroughPointersThatAreFollowedGiveNoWarning`, `.SwappedThroughPointersThatAreNotFollowedGiveAWarningAndAnError`; `Passes.AStepWithTheSavedOnesNumberIsNotTakenForIt`, `.NorIsOneThatWasSavedInThePassBefore` | Gone with the guess at swapped levels; `rehearsal` finds those |
|  | `Checkpoint.DISABLED_AWaitRunsOutInTimeThoughTheOthersHaveComeToASave` | Now enabled |
| `checkpoint/loops_test.py` | `Loops.replacements_that_make_the_object_after_recovering_are_not_told_that_nothing_was_saved`, `.nor_if_they_have_made_and_recovered_a_child_group_too`; `LoopsOfAChild.one_that_is_held_back_at_the_end_leaves_when_it_is_called_again`, `.so_it_does_if_the_program_has_recovered_the_child_too`; `LaterLoops.a_replacement_gets_the_state_from_which_its_predecessor_began`, `.or_a_warning_if_that_had_not_begun`; `FailureBetweenLoops.test`; `WriteBeforeAReplacementsLoop.test`; `SymmetricState.nor_if_it_lands_before_the_replacements_first_call`; `SymmetricPipelines.one_whose_members_cannot_meet_at_a_save_goes_on_with_a_warning`; `ShortWaitBesideASnapshot.test`; `Interrupted.a_thread_that_is_told_of_a_lost_reply_after_the_recovery_does_not_end_the_loop`; `LikeGroups.a_replacement_in_the_loop_of_an_earlier_group_is_refused`, `.one_that_makes_every_group_and_skips_the_loop_is_not` | Now `Loops`, `LoopsOfAChild`, `LaterLoops`, `Symmetric*`, `Interrupted` and `LikeGroups`, with every rank restarted |
| `checkpoint/swapping_test.py` | `SwappedSymmetricLevels.test`; `PointersOnOneArray.test` | Now `Swapping` |
| `checkpoint/unit/directory_test.cc` | `Writers.ASupersededIncarnationCanNeitherWriteNorRenameNorRemove`, `.NorCanOneThatWasPausedBeforeItsFirstUse`, `.AnotherGroupIsRefusedUntilTheFirstHasGone`, `.ADirectoryThatHasBeenRemovedIsMadeAgain`, `.OnlyTheGivenLineageIsRemoved` | Now the archive's `Writers`, `Submissions`, `Saving`, `Opening` and `Files` |
| `checkpoint/unit/disk_test.cc` | `Disk.APowerLossCannotUndoTheMarkThatACheckpointWasSaved`, `.ARootThatCannotBeListedIsAnErrorAndNotEmpty` | Now the archive's `Writers`, `Submissions`, `Saving`, `Opening` and `Files` |
| `checkpoint/unit/file_test.cc` | `File.GivesBackWhatWasWritten`, `.IsRefusedIfAnyBitIsFlipped`, `.IsRefusedIfItIsCutShortOrExtended` | Now the archive's `Writers`, `Submissions`, `Saving`, `Opening` and `Files` |
| `checkpoint/unit/history_test.cc` | `History.ProgressGrowsWhicheverWayTheStepsGoButNotForTheSameStep`, `.ProgressDoesNotWrapWhenTheLargestStepsAreMadeAgain`, `.DISABLED_ProgressGrowsAsNegativeStepsFall` | Gone with ordering by the step; `StepsThatCountDown` tests the outcome |
| `checkpoint/unit/redundancy_test.cc` | `ErasureCode.AnyOfTheShardsAsManyAsTheDataGiveTheStateBack`, `.AShardWithItsChangesAppliedIsTheNewShard`; `ShardMap.SurvivesEveryLossOfAsManyHostsAsItSays`, `.OnAThousandHostsALongRunOfAdjacentOnesMayBeLostAndEachMemberHoldsAsManyShards`, `.OneHostThatStaysHoldsAllThatTheDrainedOnesHad`, `.HostsThatAreBeingDrainedHoldNothing`, `.ASaveForAnyLeaversButTheWholeGroupSurvivesThemAll`, `.OnlyLossesThatLeaveAMajorityOfTheJobCount` | Now the store's `Code`, `Holders` and `Store` |
|  | `ShardMap.AGroupOnOneHostSurvivesRanksButNoHost`, `.LoneGuestsHoldNothingIfTheyHaveNoRoomForTheirMachinesShare` | Gone with shards in the ranks |
| `checkpoint/unit/schedule_test.cc` | `Schedule.PollsThatAreSlowToCrossTheGroupDoNotSetThePace`, `.PollsAFewTimesASecondWhateverAStepTakes` | Gone with polls that a step waited for |
| `checkpoint/unit/twins_test.cc` | `TwinsMadeInOrder.NeverGetEachOthersState`, `.GetTheirOwnIfTheReplacementRepeatsThePredecessorsCalls`; `TwinsWithAShape.NeverGetEachOthersStateWhereverAnotherObjectIsMade` | Gone with objects that were known by their order |
| `collective/fault/hopeless_waits_test.cc` | `Ring.RecoversThoughMostWaitsDoNotListTheFailedRank`; `Listed.AWaitForAMemberThatIsNotRecoveringGoesOn`, `.PollsThatAreAnsweredGoOnBesideARecovery`; `Unreplaced.FinalizeEndsThoughAReplacementLacksADestroyedGroup` | Now the same beside a restart or a broken group |
|  | `Listed.PollsOfManyWordsLearnOfARecovery`, `.ASlowPassOverMoreWordsThanAreFollowedLearnsOfARecovery`; `Finalize.OfAReplacementThatNeverMadeTheGroupEndsItsRecovery`; `OneThread.RecoveriesInDifferentOrdersAreAMismatch` | Gone with `halyard_recover` and replacements |
| `collective/fault/independent_groups_test.cc` | `Shots.RecoverApart`, `.EachGroupNeedsItsOwnRecovery` | Now `Shots.AllStartAgain` and `Unreplaced.EveryGroupOfTheFailedRankStaysBroken` |
| `collective/fault/leaks_test.cc` | `Destroyed.AGroupThatIsForgottenStillCannotBeRecovered` | Gone with `halyard_recover` and replacements |
| `collective/fault/left_out_test.cc` | `LeftOut.ACallThatNobodyElseMakesChangesNothing`, `.ACallOfEveryMembersChangesNothing`, `.ACallOnADestroyedGroupCountsOnlyInGroupsOfTheSameRanks`, `.ACreationOfEveryMembersChangesNothingThoughOnlySomeRecover`, `.ACreationMayBeRepeatedAlone`, `.ACreationIsNotHiddenByOneBeforeARecovery`, `.ACreationIsNotHiddenByOneBeforeASmallerGroupsRecovery`, `.ACreationIsNotHiddenByOneOfEveryMembers`, `.ACreationThatAllGiveUpChangesNothingThoughOneTriesAgain`, `.ACreationIsForgivenOnlyByARecoveryOfAllItsMembers`, `.ACreationIsNotHiddenByAnotherListWithItsTag`, `.ACreationIsNotHiddenByAnotherListsMismatch`, `.ACreationThatWasRepeatedIsNotMissedByALaterBadHandle`, `.ASurvivorsCreationIsNotHiddenByOneBeforeAFailure`, `.AReplacementsCreationIsNotHiddenByOneBeforeAFailure`, `.AReplacementMayRepeatARefusedCreationAfterItsRecovery` | Gone with repeating or forgiving a refused call |
|  | `LeftOut.ARefusedExchangeShiftsNoLaterOne`, `.ACreationWhoseGroupIsUsedShiftsNoLaterOne`, `.ACreationWhoseGroupIsSkippedShiftsNoLaterOne` | Now `LeftOut.ACreationShiftsNoLaterOne` and `RefusedStart` |
| `collective/fault/lifetime_test.cc` | `Init.HeapsOfDifferentSizesCannotAllocate`; `Finalize.WaitsForTheReplacementOfARankThatDiedInIt`, `.WaitsForTheReplacementOfARankThatFellSilentInIt` | Now `Init.HeapsOfDifferentSizesAllocateWhatFitsInAll` and `Finalize.FailsFor*` |
|  | `Finalize.TurnsAwayARecoveryThatComesTooLate` | Gone with `halyard_recover` and replacements |
| `collective/fault/like_groups_test.cc` | `LikeGroups.ThatWereMadeAloneAreRecoveredByThreads`, `.KeepTheirChildrenApartInAReplacementThatSkipsOne`, `.AreNotPairedWronglyBesideATemporaryOne`, `.AreRecoveredNewestFirstBesideATemporaryOneAndAnIdleThread`, `.AreRefusedIfTheSurvivorsHoldOneThatTheReplacementSkips`, `.AreNotPairedWronglyByAReplacementThatSkipsOneAndKeepsAnother` | Gone with groups that were made alone; one test of `LikeGroups` has the outcome |
| `collective/fault/lost_reply_test.cc` | `LostReply.FailsOneQuietThoughAnotherThreadHasRecovered`; `LostPut.FailsAQuietThoughAnotherThreadHasRecovered` | Now `FailsEveryQuiet` |
|  | `LostReply.FailsNoQuietOfTheThreadThatHasRecovered` | Gone with `halyard_recover` and replacements |
| `collective/fault/outsider_test.cc` | `Outsider.FailsQuietsUntilTheThreadHasBeenToldAndHasRecovered`, `.StillFailsTheQuietOfAThreadThatWasNotTold`, `.FailsNoLaterWorkerOnceOneWasToldAndAnotherThreadHasRecovered` | Gone with errors that were cleared; `Outsider.FailsEveryThreadsQuietsButNoBarrierOfTheOthers` has the rest |
|  | `Outsider.ThatWasReplacedEarlierIsReachedByAReplacement`, `.ThatWasReplacedEarlierIsReachedByAGroupWithNoSurvivor` | Gone with `halyard_recover` and replacements |
| `collective/fault/recover_test.cc` | `Recover.WaitsForASurvivorThatMissedTheWholeRestart`, `.FailsAtASecondFailure`, `.TellsAReplacementThatLeftSomethingOut` | Now `Restart` |
|  | `Unreplaced.NoReplacementComes`, `.RecoverSaysAtOnceThatNoReplacementCanCome`, `.CallingRecoverAgainDoesNotPutOffTheDeadline` | Gone with `halyard_recover` and replacements |
| `collective/fault/set_up_test.cc` | `Alone.AFreeThatGoesAheadDoesNotHideThatAReplyWasLost` | Now `Unreplaced.AFailedFreeDoesNotHideThatAReplyWasLost` |
|  | `Alone.ARecoveryDoesNotHideThatAReplyWasLost` | Gone with `halyard_recover` and replacements |
| `collective/fault/stale_data_test.cc` | `Destroyed.HaloObjectsOfABrokenGroupMayStandInForEachOther`, `.AGroupCannotBeRecovered`, `.AGroupCannotBeRecoveredByTheReplacementOfALeaf`, `.AGroupCannotBeRecoveredThoughItsOnlyWitnessHasFailed`, `.AGroupThatWasUsedAfterItsLoopCannotBeRecoveredAfterACrash`, `.AGroupThatOnceFinishedALoopCannotBeRecovered`, `.AGroupThatAMemberGaveUpBetweenCallsCannotBeRecovered`; `Child.RecoversThoughItsParentHasBeenDestroyed`, `.RecoversThoughALaterGroupHasItsDestroyedParentsListAndTag`; `Unreplaced.ALaterJobTakesNoReplacement` | Gone with `halyard_recover` and replacements |
|  | `Destroyed.AGroupThatHasFinishedItsLoopFailsNoMemberThatIsStillInIt`, `.AGroupThatEndedWellAtItsDestroyerFailsNoMemberThatACrashHeldBack`, `.AGroupWhoseDestroyerMetTheCrashLaterFailsNoMemberThatItHeldBack`, `.AGroupFailsNoMemberThatACrashHeldBackInTheWorld`, `.JustAfterItsLoopIsFoundBeforeTheDestroyerFinalizes`; `Child.IsRecoveredByACheckpointLoopThoughItsParentHasBeenDestroyed` | Now `Restart` |
|  | `Replacement.RecoversTheNewerOfTwoLikeGroupsBesideATemporaryOne`, `.NumbersAGroupAsItsPredecessorAgreedTo`, `.RecoversAGroupThoughItSkipsOneThatOverlappedIt`, `.ThatSkipsAGroupDoesNotPairTwoLaterOnesWrongly`; `Layout.ShowsThatEqualBlocksHaveChangedPlaces`, `.LetsAReplacementLeaveOutWhatCannotMatter`; `Free.InAReplacementWaitsForPutsFromTheBlock`; `Alone.GroupsRecoverThoughASurvivorDestroyedAnEarlierOneLate`, `.GroupsRecoverThoughAReplacementStillHasAnEarlierOne`, `.AGroupThatOneMemberMadeAgainIsNotTakenForDestroyed`, `.AGroupThatAllMadeAgainIsNotTakenForTheOneThatWasDestroyed`, `.AGroupIsNotRecoveredWithAnothersNext`, `.TheChildOfADestroyedParentRecovers`; `Survivor.CatchesUpOnceARecoveryHasSaidThatItIsBehind` | Gone with set-up calls that went ahead alone |
| `collective/fault/standstill_test.cc` | `Standstill.OfWaitsForWordsAloneIsAMismatch` | A limit: deadlocks that are not certain |
| `collective/job/group_test.cc` | `Recover.NeedsNoFailureAndMayBeRepeatedAtOnce`, `.CompletesTheWritesOfEveryContext`, `.WaitsForAPutThatTakesLongerThanItWould` | Gone with `halyard_recover` and replacements |
|  | `Recover.FailsTheOtherMembersWaitsInThatGroupAlone`, `.OfAParentInterruptsMakingAndRecoveringAGroupWithinIt`, `.FailsTheCallersOwnOtherThreads` | Now `Group.ThatBreaks*` |
| `collective/job/halo_test.cc` | `Halo.StartsAfreshAfterARecoveryInMidStep` | Gone with `halyard_recover` and replacements |
| `collective/job/heap_test.cc` | `Heap.DisagreementIsAnErrorEverywhereAndChangesNothing` | Now the same, and the group breaks |
| `collective/job/operations_test.cc` | `Collectives.DisagreementIsAnErrorEverywhereAndChangesNothing` | Now the same, and the group breaks |
| `collective/unit/recovery_test.cc` | `Recovery.EndsWhenARankOfAnotherGroupHasLeft`, `.LeavesNoMessageOfAnEarlierAttemptBehind`, `.ComparesTheHeapsOnceAnotherThreadsAllocationHasEnded` | Gone with `halyard_recover` and replacements |
| `detector/failure_detector_test.cc` | `FailureDetector.AReplacementReturnsOnlyOnceEveryoneHasFencedItsPredecessor`, `.ThatCarriesOnInsideAVerdictHasNotYetFencedThatProcess` | Now the same with no joiner |
| `documents/documents_test.py` | `Pages.each_promise_keeps_its_id_and_has_a_result` | Now matched by name |
| `fortran/compiling_test.py` | `ComplexPart.test` | A limit: the compiler |
| `grid/fault/recovery_test.cc` | `GridRecovery.RefusesAReplacementThatDescribesAnotherGrid`, `.NeverTakesAMismatchForTheEndOfTheJob`, `.FollowsAnExchangeInWhichMembersListedDifferentFields`, `.FollowsAnExchangeInWhichOneMemberLeftOutTheOnlyField` | Now `GridRecovery`, `Grid`, `RefusedStart` and `GridMistakes`, in which a mistake breaks the object |
|  | `GridRecovery.ByAnotherThreadWaitsForAnExchangeThatIsBeingUnpacked` | Gone with `halyard_recover` |
| `grid/fault/refused_start_test.cc` | `RefusedStart.AStartThatIsNotRepeatedShiftsNoLaterOne`, `.ThatIsNotRepeatedIsNotHiddenByNeighboursThatRepeatTheirs` | Now `GridRecovery`, `Grid`, `RefusedStart` and `GridMistakes`, in which a mistake breaks the object |
| `grid/job/mistakes_test.cc` | `OneField.CallsOutOfOrderAreRefusedAndChangeNothing` | Now `GridRecovery`, `Grid`, `RefusedStart` and `GridMistakes`, in which a mistake breaks the object |
| `grid/job/repeated_start_test.cc` | `RefusedStart.MayBeRepeatedAlone`, `.MayBeSkippedByAll`, `.ThatOnlyDoublesThePresentOneNeedsNoRepeat`, `.WithABadHandleLeavesOtherThreadsObjectsAlone`, `.IsSafeWhileAFieldsArrayIsUnmapped` | Gone with repeating a refused start |
| `halo/job/compression_test.cc` | `Compressed.HistoriesStartAfreshAfterARecoveryThatCatchesSomeRanksInMidStep` | Gone with `halyard_recover` |
| `launch/beginnings_test.py` | `NoSignOfTheLauncher.the_processes_of_a_launcher_that_sets_nothing_do_not_run_alone` | A limit: launchers and aborts |
| `launch/cut_off_test.cc` | `HostWhoseVotersHaveAnswered.WaitsForTheNetworkIfTheyAreASampleAndSoMayBeCutOffWithIt`, `.GivesItsRankUpIfEveryHostVotes`; `HostThatHasJustBooted.YieldsToASpareAtItsSecondEvictionAndNotAtItsFirst` | Gone with the hubs that ran a job. `mesh` tests the meeting, and `record` the takeovers and endings |
| `launch/endings_test.py` | `Statuses.so_does_one_whose_ranks_never_finalize`, `.an_idle_spare_hears_of_a_rank_that_was_given_up_by_a_host_that_has_gone`, `.a_rank_whose_finalize_only_its_launcher_has_heard_of_lets_the_others_finish`; `Waits.no_host_is_drained_if_another_was_started_without_restarts` | Now `Statuses` and `Waits`, with restarts of the whole job |
|  | `MappedInput.a_drain_is_refused_if_rank_0_has_mapped_an_input_that_cannot_be_had`; `InputChangedEarly.a_spare_gives_what_the_predecessor_read_by_opening_it_anew`; `ChangedInput.a_spare_gives_what_the_predecessor_read`, `.so_does_the_same_machine`, `.but_not_if_the_rank_had_read_the_old_bytes_too`, `.a_drain_is_refused_if_the_file_has_become_too_large_to_copy`; `Input.a_file_that_is_too_large_to_copy_is_taken_from_a_spare_that_has_the_same`, `.a_drain_is_refused_if_that_file_has_changed_since_the_spare_came`, `.but_not_from_one_that_has_another` | Now `Input`, `ChangedInput` and `MappedInput`, with the input sealed at the launch |
| `launch/hub_client_test.cc` | `Pings.OfAThousandHostsComeToTheHubAtFewerThanAHundredInAnySecond`, `.AreNeverSoFarApartThatAHealthyHubIsGivenUp` | Gone with the hubs that ran a job. `mesh` tests the meeting, and `record` the takeovers and endings |
| `launch/hub_test.cc` | `HubTest.AHostThatLeavesBeforeTheJobBeginsIsMissingAgain`, `.NoJobBeginsWhileAHostHoldsBack`, `.AFullSetHasThoseThatCameBeforeTheRunningJobCalledAndSaysHowLongItTook`, `.ButNotTheFirstHostsOfAJobThatAnotherHubBegan`, `.PartsAreJoinedInTheOrderOfTheHosts`, `.ALostHostsEndpointsAreNotJoinedWithThoseThatWereGivenAfterItsTakeover`, `.ATableThatATakeoverHasOvertakenIsGatheredAgain`, `.AMessageForEverySpareGoesToNoHolder`, `.SaysWhenEveryHostThatIsStillThereHasHeardOfTheEnd`, `.PassesOnASignalThatAVerdictHasOutrun`, `.OneSurvivorKeepsNewLaunchersFromStartingASecondJob`, `.ASecondClaimToAnIndexIsFinallyRefusedOnlyOnceARunningJobWouldHaveCalled`, `.ALauncherOfAnEarlierJobCannotEndThisOne`, `.TheLauncherWithTheLaterPlacementKeepsTheSlotWhicheverCallsFirst`, `.AHostWhoseIndexHasNoHolderCannotEndTheJobAndIsNotWaitedFor`, `.ASpareHearsHowTheJobEndsWhetherItCameBeforeOrDuringItButNotAfter`, `.ASpareHearsOfTheEndFromTheOnlyHostThatHasCalledItsHub`, `.ButNotFromOneThatLeavesEarlyNorFromAnotherSpare`, `.ALatecomerHearsOfTheEndOnceItHasBeenSentThePlacement`, `.ASpareThatHasOutlivedItsJobDoesNotKeepTheNextFromStarting`, `.HostsThatReturnTogetherLeaveARunningJobTimeToCall`, `.AJobIsEndedIfMostHostsOfAnEarlierOneCallAfterItHasBegun`, `.OrIfOneCallsThatHasMostOfThatJobsRanksAsGuests`, `.AHostThatIsLostBeforeItHasGivenItsAddressIsInTheFirstPlacementThoughAnotherHubBeganTheJob`, `.SoIsOneThatNeverCalledThisHubAndAHostThatMissedTheBeginningIsToldOfIt`, `.AHostWhoseRanksHaveJoinedIsWatchedOnlyWhileAnothersAreWaitingToHearTheirObservers`, `.ANewHubNamesAHostThatNeverCallsItWhileTheOthersRanksWaitToHearItsOwn`, `.AHostThatWasCutOffFromAnEarlierJobDoesNotKeepTheNextFromStarting`, `.ASpareThatServesTheHubDoesNotJudgeTheNextJobByItsOwnJobsPlacement`, `.AnIndexThatHasRanksAndNoHolderIsALoss`, `.AHostThatWasLostAndReportsAtOnceOnItsReturnIsNoLoss`, `.ALateJoinOnAConnectionThatWasGivenUpDoesNotDisplaceTheNewOne`, `.AHostIsLostOnlyUntilItCallsAgain`; `LargeHubTest.ANewHubNamesAHostThatNeverCallsItButGivesItAsLongAsOneThatHasCalled`, `.SoItDoesThoughTheRanksStopWaitingForStragglersMeanwhile`, `.ButNotOneThatCallsLate`, `.NewsThatEveryHostHasIsNotSentAMillionTimes`; `Message.IsTakenOnlyOnceItIsWhole`; `Blocks.EveryRankLiesInItsHostsBlock` | Gone with the hubs that ran a job. `mesh` tests the meeting, and `record` the takeovers and endings |
|  | `HubTest.PassesOnNoSignalThatCameAfterAFailure` | A limit: launchers and aborts |
| `launch/job_keys_test.cc` | `JobKeys.OfAProgramOrALibraryThatWasBuiltAnewBetweenTwoJobsDoNotTellThemApart`, `.OfHostsWithBuildsOfTheirOwnDo`, `.CountLibrariesOnlyIfTheProgramDoesNotTellTheJobsApart` | Gone with a process's second job under `--restarts` |
| `launch/later_jobs_test.py` | `LaterJobs.a_replacement_that_comes_straight_to_the_second_jobs_code_is_let_in`, `.so_is_one_that_gives_its_name`, `.and_one_whose_code_for_both_is_in_a_shared_library`, `.a_first_job_takes_one_that_comes_by_another_path`, `.one_that_comes_to_the_first_jobs_code_in_a_shared_library_is_not_let_in`, `.one_that_comes_to_the_first_jobs_code_is_not`, `.nor_is_one_that_gives_the_first_jobs_name`, `.nor_is_one_that_gives_the_second_jobs_name_let_into_the_first`, `.a_spare_takes_a_lost_host`, `.and_knows_a_replacement_that_is_meant_for_the_first_job`, `.a_named_job_can_be_drained`, `.one_whose_replacements_may_be_refused_cannot`; `JobsInALoop.a_rank_is_replaced_though_the_jobs_have_no_names`; `SkippedTooSoon.a_replacement_that_comes_to_the_second_jobs_code_is_not_let_into_the_first` | Gone with a process's second job under `--restarts` |
| `launch/left_shards_test.cc` | `LeftParts.AreAtMostTheTwoNewestGenerationsOfAnObject`, `.AreKeptOnceThoughEachReplacementLeavesTheSameGeneration`, `.GoWhenAReplacementHasSavedThatObjectAndNotItsTwin`, `.PassOnlyOverLaterProcessesOfTheirRankAndJobThatAreAllKnownToHaveSavedNothing` | Gone with shards in the ranks |
| `launch/many_hosts_test.py` | `Replacing.every_rank_of_every_host_can_exit_while_admitting_the_first_replacements`, `.a_job_of_one_group_that_loses_a_host_for_good_ends_though_its_ranks_are_busy` | Now `Replacing` |
|  | `Replacing.a_group_that_runs_out_of_restarts_does_not_end_one_on_another_host`, `.a_host_whose_only_rank_runs_out_of_restarts_does_not_end_another_group`, `.a_rank_that_has_used_up_its_restarts_leaves_another_group_on_its_host_theirs`, `.a_hung_replacement_on_a_host_with_no_subgroup_does_not_end_a_group_elsewhere`, `.a_host_with_no_subgroup_that_runs_out_of_restarts_does_not_end_a_group_elsewhere`, `.replacements_that_keep_failing_before_init_do_not_end_a_group_elsewhere` | Gone with the recovery of single groups. `Replacing` has the faults, which now end the job |
| `launch/one_host_test.py` | `Restarting.one_that_uses_mpi_is_waited_for`, `.replacements_that_cannot_join_use_no_restarts`, `.a_rank_whose_replacements_always_crash_ends_the_job_and_the_first_failure_is_named`, `.ranks_that_await_a_replacement_are_told_when_the_restarts_have_run_out` | Now `Restarting` |
| `launch/other_launchers_test.py` | `AbortAfterMpi.it_ends_the_job` | A limit: launchers and aborts |
|  | `Reordered.on_each_others_machines_they_are_told_and_can_resume_on_their_own`, `.so_is_one_that_joins_another_on_its_machine`, `.with_other_arguments_they_are_warned`, `.they_start_afresh_once_the_checkpoints_are_removed_or_if_the_disk_is_shared`; `ReorderedResume.they_resume_from_each_others_machines` | Gone with local directories under other launchers; `Reordered` tests the refusal |
| `launch/takeover/takeover_test.cc` | `SpareTakesIndex.AndGivesUpIfNobodyCanTellItOfTheJob`, `.AndEndsAJobThatHasFinalizedWithoutItsRanks`, `.AndEndsAJobThatFinalizesBeforeItsRankHasJoined`, `.AndAsksWhetherItStillHasItIfTheJobFinalizesWhileItsRankIsJoining`, `.AndCanStillReportOnItsHostWhenTheJobHasEndedWithoutIt`, `.AndEndsAJobThatFinalizesWhileNobodySaysWhetherItStillHasIt`, `.AndAsksForTheTableAgainWhenItsGuestComesHome`, `.BeforeTheRanksHaveMetAndFetchesATableThatNoHubGivesIt`, `.AndStartsItsRankThoughThePlacementIsTheFirst`, `.AndSucceedsIfEveryHostIsDoneThoughItHearsOfASignalFirst`, `.AndGivesUpIfTheJobGoesBeforeItsGuestComesHome`, `.OfTheFirstPlacementThoughNoHostAnswersItsRequestForThat`; `ReplacedHost.HasTheJobsStatusThoughItHearsOfTheEndBeforeTheTakeover`, `.HasTheJobsStatusThoughItNeverHearsOfTheTakeover`, `.FailsIfTheJobDoes` | Gone with the hubs that ran a job. `mesh` tests the meeting, and `record` the takeovers and endings |
| `launch/unwatched_test.py` | `LateAbort.nor_if_the_caller_cannot_reach_the_other_launchers_either` | A limit: launchers and aborts |
| `membership/all_ranks_exit_test.cc` | `AllRanksExit.NeedsNoSurvivorHoweverTheExitsAndAdmissionsFall`, `.AreSoonReplacedOnSeveralHostsOfALossyNetwork` | Gone with joining |
| `membership/healthy_ranks_test.cc` | `Takeover.CountsNoSilenceAgainstASpareFromBeforeItsAdmission` | Gone with joining |
|  | `Joiners.FindTheLastTwoMembersOfALargeJob` | Now the same faults with no joiner |
| `membership/lost_observer_test.cc` | `LostObserver.DelaysNoAnswerForAReplacementThatHasOnlyJustBeenAdmitted` | Gone with joining |
|  | `LostObserver.DelaysNoAnswerThoughTheWitnessCameAfterTheStop` | Now the same faults with no joiner |
| `membership/mass_restart_test.cc` | `ManyJoinsAtOnce.DoesNotDrownTheHostsInDatagrams`; `JoinersThatAreCutOff.CallOnFewHostsAndJoinWhenTheCutHeals`; `JoinersWhoseObserversHaveAllGone.FindAnIntroducerAmongDistantHosts` | Gone with joining |
| `membership/one_side_test.cc` | `OneSide.ABareMajorityGoesOnThoughTheRankThatItLostIsStillBeingReplaced`, `.ReplacementsThatTheOtherSideNeverHeardOfMakeNoMajority`, `.AHostThatIsNotHeardHasStoppedBeforeItIsReplacedThoughItHearsNothingOfItsVerdict` | Now the same faults with no joiner |
|  | `OneSide.AJoinerDoesNotStartAJobOfItsOwnBesideOneThatAnotherJoinerGotInto` | Gone with joining |
| `membership/open_bugs_test.cc` | `OpenBug.DISABLED_TwoShortPausesInTurnCostNoRank`, `.DISABLED_AProcessWhoseClocksAllStoodStillDoesNotActAfterItsReplacement` | A limit: faults that look alike |
| `membership/overlapping_failures_test.cc` | `OverlappingFailures.HoldUpAReplacementOnlyUntilTheVerdictOnThoseThatCameBeforeIt` | Now the same faults with no joiner |
| `membership/partial_partition_test.cc` | `PartialPartition.BetweenTwoGroupsDoesNotHoldUpAReplacementInAThird`, `.InsideOneGroupDoesNotHoldUpAReplacementInAnother` | Now the same faults with no joiner |
| `membership/spreading_cut_test.cc` | `HealedHost.IsNotBlamedForTheNextCut`, `.KeepsItsNewRanksWhenTheNextHostLosesItsData` | Now the same faults with no joiner |
| `membership/unconfirmed_test.cc` | `OpenBug.DISABLED_NoUnconfirmedErrorNamesARankThatLivesOn` | A limit: faults that look alike |
| `progress/handoff_delay_test.cc` | `HandoffDelay.DISABLED_IsNeverLong` | Gone with its bug, which was a deliberate delay |
| `python/agreement_test.py` | `Types.an_exchange_that_one_member_refuses_may_be_repeated_and_not_skipped`, `.a_group_that_one_member_refuses_and_then_uses_is_not_taken_for_the_next` | Now `Types`, in which a refusal is final |
| `python/calls_test.py` | `Exchanges.a_checkpoint_follows_arrays_that_are_swapped_or_replaced` | Gone with rebound entries and the guesses about them. `LevelsByTheStep`, `ReboundEntries` and `ExchangedArrays` take their place |
| `python/known_bugs_test.py` | `SwappedWithoutAGrid.test`; `LeftOutWithoutAGrid.test`; `SwappedWithoutABind.test`; `LeapfrogLevelLeftOut.test` | A limit: the program's own mistakes; see `rehearsal` |
|  | `LikeFieldsChangePlaces.test`, `.beside_a_third_like_field_from_elsewhere`; `LikeFieldsFromOneLine.test`; `CtrlCInMpi.test`; `UntimedWaitBesideASave.test` | Now `LikeFields`, `CtrlCInMpi` and `UntimedWaitBesideASave` |
| `python/levels_test.py` | `SymmetricLevels.a_get_of_a_level_that_has_another_role_at_the_peer_is_an_error`, `.so_is_a_put_by_a_survivor_into_a_replacements_spare`, `.so_is_a_get_of_a_level_that_swaps_with_a_private_one`, `.levels_that_no_peer_names_may_be_left_out`, `.a_replacement_may_leave_out_a_block_that_was_freed`, `.an_array_that_has_left_the_state_may_be_put_to`; `ForgottenBinds.a_new_array_that_is_bound_only_for_the_result_is_an_error`, `.a_program_may_exchange_an_array_that_it_has_let_go_of` | Gone with rebound entries and the guesses about them. `LevelsByTheStep`, `ReboundEntries` and `ExchangedArrays` take their place |
| `python/programs_test.py` | `Interrupts.so_does_the_one_at_exit`; `Recovery.a_newcomers_mistakes_are_explained_in_pythons_own_terms`, `.a_loop_of_the_programs_own` | Now `Interrupts` and `Recovery` |
|  | `Recovery.a_replacement_that_comes_to_the_second_jobs_line_is_let_in`, `.one_that_comes_to_the_first_jobs_line_is_not`, `.nor_is_one_of_a_script_that_was_edited_between_two_runs_of_one_command` | Gone with a process's second job under `--restarts` |
| `python/state_test.py` | `Restores.so_it_does_if_a_restore_follows`, `.an_entry_that_is_replaced_keeps_its_class` | Now `Restores` |
|  | `Restores.a_directory_of_the_format_that_ignored_the_fields_groups_is_restored`, `.a_like_grid_that_only_the_replacement_had_at_first_is_not_bound_to_the_state`, `.like_fields_that_work_which_was_skipped_had_swapped_keep_their_own_entries`, `.symmetric_levels_that_swap_get_the_same_places_at_every_rank`, `.an_entry_that_swaps_with_a_symmetric_spare_stays_symmetric`, `.such_an_entry_is_refused_by_a_get_if_the_spare_has_its_array`; `SwappedEntries.may_be_chosen_by_the_steps_number`, `.also_if_the_program_binds_before_the_step_or_never`, `.may_each_have_a_field_that_is_never_bound`, `.a_field_may_be_bound_to_its_first_array_again`, `.a_field_that_is_chosen_by_its_first_array_gives_no_wrong_result`, `.such_fields_may_take_turns_while_variables_or_views_swap_with_the_entries`, `.may_be_swapped_once_before_the_first_step`, `.may_follow_variables_that_swap_with_them`; `SwappedAroundASave.may_be_chosen_by_the_steps_number`, `.a_swap_after_it_may_be_part_of_the_work`, `.so_it_may_if_a_step_of_the_same_number_follows`; `FieldByItsFirstArrayAndSavedByHand.gives_no_wrong_result`, `.an_exchange_for_an_output_at_the_save_need_not_be_repeated`, `.is_not_refused_if_both_levels_are_exchanged`, `.nor_are_fields_that_are_chosen_in_other_ways`; `FilledAgain.at_the_first_step`, `.in_part_though_the_initial_levels_differ_elsewhere`, `.at_a_step_that_is_saved`, `.with_fields_that_take_turns`; `WrittenBeforeTheChoice.an_initial_condition_stays_in_it`, `.though_it_differs_from_that_of_the_first_time`, `.so_does_a_change_after_a_restore`, `.levels_may_be_of_a_class_with_its_own_copy`, `.levels_may_differ_only_in_their_masks`; `InOneArray.that_the_state_has_too`, `.that_comes_last_is_as_it_was_saved`, `.that_comes_first_leaves_them_with_variables_that_swap_too`; `ChosenAndSavedByHand.test`; `ChosenAfterSkippedWork.test`, `.with_fields_that_take_turns`, `.with_a_return_to_the_initial_state`; `ChosenAfterASave.test`; `ChosenAfterTheStep.test`; `ExchangedBeforeTheStep.test`; `ReadBeforeTheStep.test`; `PartlyFilledAtTheStart.test`; `ChosenAfterAnOlderSave.test`; `WrittenLikeTheOtherLevel.test`; `FieldByItsFirstArray.test`; `SwapsWithNoSurvivor.a_group_of_replacements_that_has_them_the_wrong_way_round_gets_an_error`, `.a_new_job_gets_a_warning`, `.a_job_with_other_arguments_may_choose_other_levels`, `.so_may_one_that_makes_a_step_where_the_last_ended_with_other_exchanges`, `.levels_that_the_steps_number_chooses_do_not`; `Mistakes.variables_that_swap_in_place_of_the_entries_are_an_error`, `.so_they_are_when_only_the_replacement_has_them_the_wrong_way_round`, `.a_time_level_that_is_not_in_the_state_is_an_error`, `.one_that_is_derived_from_the_state_again_is_not`, `.an_array_that_only_its_field_holds_may_be_asked_for_at_any_time` | Gone with rebound entries and the guesses about them. `LevelsByTheStep`, `ReboundEntries` and `ExchangedArrays` take their place |
| `python/twins_test.py` | `Twins.one_does_not_get_the_state_of_another_that_the_replacements_skip`, `.nor_do_twins_change_places_if_one_other_object_is_skipped_and_another_is_made`, `.nor_if_another_object_is_made_before_them_in_place_of_after`, `.nor_if_only_one_of_them_had_saved`, `.one_that_is_known_to_be_no_twin_may_stand_before_them`, `.an_object_with_other_memory_is_no_twin_and_may_be_skipped`, `.or_be_made_in_another_order_or_later`; `TwinsAmongOthers.an_object_may_be_made_between_their_restores`, `.one_that_has_no_memory_yet_may_stand_beside_them`, `.two_others_may_change_places_around_them`, `.one_that_was_finished_and_closed_need_not_be_restored`, `.one_that_was_never_restored_does_not_get_the_state_of_the_other`; `SkippedOnlyObject.test`; `TwinsInAnotherOrder.test`; `OtherInAClosedTwinsPlace.test` | Gone with objects that were known by their order; `Twins` tests names |
| `seismic/files_test.py` | `Models.a_model_that_may_be_in_time_is_refused`, `.a_lesser_sign_of_time_is_answered_only_by_the_depth_of_the_samples`; `SilentModelInTime.test` | Now `Models`, which demands the option unless the file says depth |
| `seismic/seismic_test.py` | `Crashes.a_failure_in_one_shot_does_not_touch_the_others`; `Faults.losing_more_than_a_checkpoint_survives_starts_again` | Now `Crashes` and `Faults`, with every rank restarted |
| `shmem/endings_test.py` | `Locks.a_lock_is_free_after_4096_recoveries` | Gone with epochs in locks |
| `shmem/jobs_test.py` | `Recovery.replacements_that_are_spread_over_other_hosts_and_make_other_node_teams_do_not_hang`, `.a_collective_on_a_team_that_a_replacement_lacks_is_an_error`, `.teams_are_paired_rightly_though_a_replacements_threads_made_them_in_another_order`, `.a_replacement_in_a_program_that_never_recovers_passes_no_barrier`, `.but_makes_alone_one_that_the_others_have` | Now `Recovery` and `SpreadNodeTeams`, which must finish |
| `shmem/known_bugs_test.py` | `NeverRecovers.a_replacement_passes_no_barrier_in_silence`; `LockInALoop.the_loops_recovery_frees_it` | Now `Recovery` and `SpreadNodeTeams`, which must finish |
| `spares/coordinators_test.cc` | `Coordinators.AreFoundAfterTheFirstFifteenVotersAreLost`, `.ThatRunNoRanksAreNotCountedOn`; `Voters.NoRunOfTwoFifthsOfTheHostsHoldsHalfOfThemAtAnySize`, `.SparesTakeOverFromHalfOfThem`, `.WhicheverTheyAreAndThoughTheCoordinatorsLiveOnAndInterruptEachOther`, `.AndFromAllOfThemOnASlowNetworkAndThenNewOnesVote`, `.ThatAreCutOffTogetherAreOverruledAndFollowOnceTheyAreBack`, `.AndEveryHolderNeverDisagreeOnAVersionThoughTheyDuel` | Gone with the old placement; `record`'s simulator takes its place |
| `spares/hand_over_test.py` | `FailuresInMoves.the_files_on_a_drained_machine_serve_if_the_host_that_stays_is_lost_with_its_disk`; `WholeGroups.nothing_is_fetched_from_a_machine_that_has_gone_since_its_offer`; `ReplacementsInTheirSetUp.are_not_drained_while_the_machine_with_their_checkpoint_runs_out_of_time`; `NoticeAsTheJobStartsAfresh.the_rank_of_a_spare_that_takes_over_just_then_finds_the_other_replacements` | Now `FailuresInMoves`, `WholeGroups`, `RanksInTheirSetUp` and `MovesWithNoRankLeft` |
| `spares/moves_test.py` | `GuestsGoHome.in_batches_if_they_are_the_whole_group`; `Notices.hosts_that_hold_a_whole_group_between_them_leave_in_turn`, `.one_that_cannot_be_made_safe_says_what_is_lost`; `NoticeBetweenJobs.it_still_holds_in_the_programs_next_job`; `UnfitSpares.one_leaves_while_a_host_with_notice_still_has_the_checkpoint`, `.one_with_a_groups_only_files_stays_until_the_guests_have_them`; `HalfOfTheJobOnASpareThatIsDeafForAWhile.it_stays`; `SparesWhoseRanksCannotJoin.one_leaves_if_they_fail_inside_init`; `UnaskedMoves.a_host_does_not_yield_for_one_groups_cut_if_another_has_its_only_checkpoint_there`, `.a_slow_host_stays_if_its_group_has_its_only_checkpoint_on_that_hosts_disk`; `Levels.a_guest_that_is_alone_on_its_machine_is_given_no_more_shards_than_it_has_room_for`; `OtherMoments.a_group_that_stands_still_does_not_consent_while_a_member_is_silent`; `DrainsOfFinishedGroups.one_is_refused_if_every_rank_of_the_host_is_finalizing`, `.and_if_a_whole_group_there_has_destroyed_a_checkpoint_that_was_only_in_memory`, `.one_of_a_host_that_is_partly_at_work_does_not_wait_for_replacements_that_need_no_checkpoint` | Now the same classes. A bad spare stands by where it left, and a move loses nothing |
|  | `Refusals.a_group_on_one_host_is_not_drained_if_it_has_no_directory`, `.one_with_a_disk_of_its_own_is_and_the_launcher_serves_its_files_past_the_start_up_timeout`, `.a_relative_directory_is_not_shared_just_because_other_machines_could_reach_it`, `.a_group_whose_replacements_are_given_another_directory_finds_its_files_in_the_first`, `.a_group_on_one_host_is_drained_if_another_machine_sees_its_directory`, `.a_group_on_one_host_is_not_drained_if_its_files_cannot_be_written`, `.a_group_on_one_host_is_not_drained_while_its_replacements_have_yet_to_read_their_disk`, `.ranks_that_use_mpi_are_not_drained` | Now `GroupsOnOneHost`, in which the drain must succeed |
|  | `Levels.ranks_that_have_been_given_up_are_no_part_of_the_majority`, `.the_members_report_one_level_though_a_launcher_has_not_heard_of_that` | Gone with ranks that were given up while the job went on |
|  | `NoticeOfAFinishedGroup.leaves_time_to_hand_over_its_checkpoint`; `NoticeOfAFinishedGroupsFiles.leaves_time_to_serve_them`; `NoticeOfTheFilesOfAnObjectThatIsNotTheLast.leaves_time_to_serve_them`; `NoticesOfTheDisksOfAnObjectThatIsNotTheLast.leave_time_to_serve_them`; `NoticesOfAFinishedGroupsHosts.may_come_together`; `NoticeOfADestroyedCheckpoint.test` | Now `NoticesOfFinishedGroups*` |
|  | `NoticesThatGainNothingByHaste.leave_finished_ranks_to_the_last_moment_if_their_group_has_other_hosts`, `.or_if_they_have_nothing_left_to_hand_over`; `NoticesOfAFinishedGroupWithASharedDirectory.leave_its_ranks_to_the_last_moment`; `NoticeOfAOneHostGroupWithASharedDirectory.leaves_its_ranks_to_the_last_moment` | Gone with finished ranks that stayed through a notice. `NoticesOfFinishedGroups*` have the notices |
|  | `SilentHosts.a_new_job_waits_for_the_files_of_a_host_that_does_not_answer`, `.and_gets_an_error_if_it_never_does`; `DrainInSetUp.the_command_and_the_launcher_stay_for_a_group_that_has_yet_to_read_an_earlier_jobs_files`, `.they_do_though_its_set_up_outlasts_every_timeout`, `.they_do_for_ranks_that_had_crashed_in_their_set_up`, `.they_do_for_an_object_that_is_restored_only_after_another_has_been_saved`; `DrainOfTheSameCommand.waits_for_them_since_an_earlier_job_has_left_files_on_that_machine`, `.but_not_if_other_hosts_see_those`, `.but_not_if_those_have_been_removed`; `DrainOfAnEarlierJobsFiles.waits_for_a_group_on_another_host_that_has_yet_to_read_them`, `.waits_until_a_rank_has_come_to_the_work_in_which_it_was_interrupted`, `.waits_neither_for_finished_work_nor_for_a_group_that_has_read_them`, `.returns_once_the_rank_finalizes_without_that_work`; `DrainBesideWorkThatIsNotResumed.returns_before_the_job_ends`; `DrainOfAMachineThatCameBack.does_not_wait_for_work_that_this_very_job_has_left_there`; `DrainsThatAreCutShort.a_signal_that_ends_it_fails_the_command`, `.so_does_its_death`; `DrainedMachinesOutOfReach.a_restore_waits_for_longer_than_an_offer_stands`, `.a_restore_that_has_failed_does_not_let_the_machine_go`; `HostsLostBeforeTheyHandOver.the_command_fails_if_the_host_had_accepted`, `.so_it_does_if_the_host_had_not_answered`, `.so_it_does_if_only_the_host_itself_has_heard_it_behind_a_cut`; `SecondDrainOfACutOffHost.it_fails_as_the_first_did`; `DrainsBesideAFullDisk.a_host_of_a_wider_group_keeps_its_files_until_a_write_succeeds`; `MovesAfterACrash.a_host_with_notice_stays_for_the_files`, `.so_do_two_that_are_drained`; `DrainOfAnotherCommandsFiles.the_group_still_finds_them`; `HostsLostInSetUp.a_group_whose_files_it_had_does_not_start_afresh_in_silence`, `.a_group_that_finds_its_files_is_not_warned`; `HostWithFilesLostInSetUp.the_program_is_told`; `DrainBeforeARecovery.replacements_find_the_files_though_they_recover_before_they_name_their_directory` | Now `resumption_test.py`. A leaver hands its shards over, where it stayed to serve them |
| `spares/placement_test.cc` | `PlacementUnderFaults.EveryRankRunsAgainOnOneHostAndEndsUpAtHome`, `.DuellingCoordinatorsNeverDisagreeOnAVersion`, `.AMinorityWithASpareChangesNothing`, `.APauseOfOneAndAHalfSecondsMovesNothing`; `Guests.AreSpreadOutAndStayWithinEachHostsMemory`; `Departures.OneSpareIsPromisedOnceUntilItsReservationIsGivenUp`, `.HostsAreNotAllPromisedRoomOnEachOther`, `.AHostUnderNoticeIsGivenNoGuests`; `PlacementAtScale.DuellingCoordinatorsNeverDisagreeWhenTheVotersAreASample`, `.EveryRankRunsAgainWhetherOrNotItsHostVotes`, `.NoRunOfTwoFifthsOfTheHostsHoldsHalfOfTheVotes`, `.GuestsGoToAHostEachAndFindTheOnlyOneWithRoom`, `.ATakeoverCostsLittleMoreThanOneMessageForEachHost`, `.FortySparesTakeFortyOfAThousandHostsWithinASecondOfTheVerdicts` | Gone with the old placement; `record`'s simulator takes its place |
| `spares/second_job_test.py` | `TwoJobs.no_rank_runs_twice` | A limit: first hosts with empty disks behind a cut. `Rejoining` tests the cure |
| `spares/spares_test.py` | `YieldingToSpare.a_drain_fails_if_the_job_does_before_the_ranks_are_back`; `Returning.a_coordinator_that_missed_a_former_holders_return_does_not_evict_its_ranks`, `.replacements_that_a_deposed_launcher_started_behind_a_cut_are_evicted_when_they_join`; `Guests.a_host_lost_for_good_ends_only_its_own_group`; `Draining.a_restore_during_a_drain_puts_no_shards_on_hosts_that_are_ready_to_leave` | Now the same classes, with every rank restarted |
| `spares/stalled_jobs_test.py` | `TwoMovesInAPause.the_replacements_are_let_in_though_no_rank_is_left` | Now `FailuresInMoves`, `WholeGroups`, `RanksInTheirSetUp` and `MovesWithNoRankLeft` |

These had no such names.

| Tests | What became of them |
|---|---|
| `faults.apart_after_recovering_the_world`, `membership_seed_41087926`, and the simulator's scenarios of replacements | Gone with `halyard_recover` and joining |
| The audit's `roll_back`, `groups_recover_apart`, `second_job_after_a_recovery`, `recovery_meets_finalize`, `replacement_that_lacks_a_block` and `checkpoints_need_a_resilient_start` | Gone with `halyard_recover` and replacements |
| The audit's parts "every pair" and "no room", its `out_of_restarts`, and its judges `groups`, `partings` and `majorities` | Gone with the recovery of single groups, and with the ranks' votes. `restarts_run_out` and `survival` remain. |
| Fortran's refusals of allocatable components and of differing types, with `SavedPointer`, `SentAllocatableInArray` and `OldDescriptor` | Now errors of the compiler, in `fortran.Compiling` |
| `fortran.ComplexPart`, `fortran.FieldOfAPointer`, `wrapped_quick_exit` | Limits of the compiler and the kernel |
