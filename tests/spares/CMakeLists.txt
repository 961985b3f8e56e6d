# These are skipped without root.
function(namespace_tests name file)
  halyard_python_tests(${name} ${file} ${ARGN})
  list(TRANSFORM ARGN PREPEND ${name}. OUTPUT_VARIABLE tests)
  set_tests_properties(${tests} PROPERTIES SKIP_RETURN_CODE 77)
endfunction()

namespace_tests(spares spares_test.py Seismic LostTogether Takeover YieldingToSpare Returning LongCuts Guests Draining SlowHosts
                SlowHostsBehindARelay SlowHostsSwitchedOff MixedCommands)
set_tests_properties(spares.Seismic spares.LostTogether PROPERTIES LABELS unsanitized)  # they are too slow there

namespace_tests(spares lasting_cuts_test.py RejectingCut CutWithNoFailureTimeout ReturningSpare ReturnAtTheEnd)
namespace_tests(spares waves_test.py Waves GoingBack)
set_tests_properties(spares.Waves PROPERTIES LABELS unsanitized)
namespace_tests(spares second_job_test.py Notes Beacon NotesOfKeepers NotesOfCrashedHosts Healing Rejoining TwinInADirectory)
halyard_known_bug(spares.EmptyDisksBehindACut SHOWS "a second job began" COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/second_job_test.py
                  TRIGGER EmptyDisksBehindACut CONTROL EmptyDisksBehindACut.control)
set(ending SHOWS "the ending was not shared" COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/cut_endings_test.py)
halyard_known_bug(spares.LateAbort ${ending} TRIGGER LateAbort CONTROL AbortWithNoCut)
halyard_known_bug(spares.CutOffAtTheEnd ${ending} TRIGGER CutOffAtTheEnd CONTROL EndWithNoCut)

namespace_tests(moves moves_test.py GuestsGoHome SlowGroups Notices NoticesOfTheLastHosts NoticeAfterFinalize UnfitSpares
                HalfOfTheJobOnASpareThatIsDeafForAWhile HalfOfTheJobOnADeafSpare SparesWhoseRanksCannotJoin GroupsOnOneHost
                NoticeBetweenJobs Refusals UnaskedMoves Levels OtherMoments DrainsOfFinishedGroups NoticesOfFinishedGroups
                NoticesOfFinishedGroupsWithASharedDirectory NoticesOfFinishedGroupsWithLocalDisks)
namespace_tests(moves hand_over_test.py FailuresInMoves LastRanksInMoves WholeGroups RanksInTheirSetUp Pauses MovesWithNoRankLeft)
namespace_tests(moves resumption_test.py SilentHosts DrainInSetUp DrainOfAnEarlierJobsFiles HostsLostInSetUp MovesAfterACrash
                DrainsThatAreCutShort DrainsAndNotices DrainsBesideAFullDisk)
