add_subdirectory(unit)

add_executable(checkpoint_job_test job/calls_test.cc)
target_link_libraries(checkpoint_job_test PRIVATE halyard_job_main)
halyard_job_test(checkpoint.calls.alone RANKS 1 COMMAND $<TARGET_FILE:checkpoint_job_test>)
halyard_job_test(checkpoint.calls.shm RANKS 11 COMMAND $<TARGET_FILE:checkpoint_job_test>)
halyard_job_test(checkpoint.calls.impaired_tcp RANKS 4 COMMAND $<TARGET_FILE:checkpoint_job_test>
                 ENV HALYARD_PATHS=tcp HALYARD_IMPAIR=drop=0.01,dup=0.01,jitter=300us,reset=0.001)

foreach(source workload.cc moves_workload.cc cases.cc edges.c evicted.c evicted_exit.c functions.cc levels.c rejoin.c slow_copy.c swapping.c woken.c)
  cmake_path(GET source STEM name)
  add_executable(checkpoint_${name} ${source})
  target_link_libraries(checkpoint_${name} PRIVATE halyard Threads::Threads)
endforeach()

halyard_python_tests(checkpoint faults_test.py Losses LostHosts RandomKills Directories FullDisk)
halyard_python_tests(checkpoint loops_test.py Loops Restarts Batches LaterLoops SymmetricState SymmetricPipelines
                     TimedSymmetricPipelines LateForASnapshot ShortOfMemory Interrupted ShotsWithObjects ShotsWithGroups LikeGroups
                     LoopsOfAChild SlowCopy Sigterm)
halyard_python_tests(checkpoint standing_test.py Standing)
halyard_python_tests(checkpoint rejoin_test.py Rejoin RejoinLate RejoinAfterLongSetUp)
set_tests_properties(checkpoint.RejoinAfterLongSetUp PROPERTIES LABELS unsanitized)
halyard_python_tests(checkpoint swapping_test.py Swapping)
halyard_python_tests(checkpoint evicted_test.py Woken Evicted ExitOnceOut ExitAtTheError)
set_tests_properties(checkpoint.RejoinLate checkpoint.Woken PROPERTIES LABELS unsanitized)
halyard_python_tests(checkpoint edges_test.py NextLoopWithAnotherList InnerLoopThatRunsAgain)
# One limits the address space, one handles SIGSEGV, and one needs a handler to run in the child of a process that has threads.
set_tests_properties(checkpoint.ShortOfMemory checkpoint.SlowCopy checkpoint.Sigterm PROPERTIES LABELS unsanitized)

# These run Python programs, and an interpreter that was built without a sanitizer cannot load a library that has one.
function(checkpoint_script_tests file)
  halyard_python_tests(checkpoint ${file} ${ARGN})
  list(TRANSFORM ARGN PREPEND checkpoint. OUTPUT_VARIABLE tests)
  set_tests_properties(${tests} PROPERTIES LABELS unsanitized SKIP_RETURN_CODE 77 ENVIRONMENT_MODIFICATION
                       "PYTHON=set:${HALYARD_PYTHON};PYTHONPATH=path_list_append:${PROJECT_BINARY_DIR}/python")
endfunction()
checkpoint_script_tests(commands_test.py OtherCommands HiddenCommands UnderTools SameWork OwnFolders OtherSurveys InnerLoops)
checkpoint_script_tests(durability_test.py FailedWrites FailedFlush SecondJobs StalledMount StalledReader BindMount TwoMounts BetweenIncarnations AbsentNames)
checkpoint_script_tests(output_test.py BesideAStalledReader OnAFullDisk UnfinishedLines PowerCuts TextOfAnotherThread)
checkpoint_script_tests(deadlines_test.py Hangs NoHangs)
checkpoint_script_tests(memory_test.py Memory CompressedSnapshots)
checkpoint_script_tests(intervals_test.py DirectoryInterval)
checkpoint_script_tests(turns_test.py Turns TurnsAtAMove)
checkpoint_script_tests(levels_test.py DeclaredLevels UnseenLevels)
checkpoint_script_tests(functions_test.py FunctionsInC FunctionsOfChangingSize FunctionsInPython)
checkpoint_script_tests(inputs_test.py DeclaredInputs InputsOfTheSetUp LargeInputs FinishedJobs InputsOfSurveys)
checkpoint_script_tests(lone_objector_test.py LoneObjector)
set_tests_properties(checkpoint.DeclaredLevels checkpoint.FunctionsInC PROPERTIES LABELS "") # these run no interpreter
checkpoint_script_tests(format_3_test.py Format3 OldInnerLoopOfAnotherModel)
checkpoint_script_tests(restores_test.py OneOfTwoDisks OtherHosts OtherGrids SwappedLevels LevelLeftOut MemoryOnOtherRanks SkippedCall AbortWithZero NeverMeeting RejoinedStart RejoinedLoops OwnRestarts)
function(checkpoint_known_bug bug shows)
  halyard_known_bug(checkpoint.${bug} ${ARGN} SHOWS "${shows}"
                    ENV PYTHON=${HALYARD_PYTHON} PYTHONPATH=${PROJECT_SOURCE_DIR}/tests:${PROJECT_BINARY_DIR}/python
                    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/open_bugs_test.py TRIGGER ${bug} CONTROL ${bug}.control)
endfunction()
halyard_known_bug(checkpoint.SkippedCallOfAnotherGroup SHOWS " : the sum is of shifted calls"
                  ENV PYTHON=${HALYARD_PYTHON} PYTHONPATH=${PROJECT_SOURCE_DIR}/tests:${PROJECT_BINARY_DIR}/python
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/restores_test.py TRIGGER SkippedCallOfAnotherGroup CONTROL SkippedCall)
foreach(bug LevelLeftOut NewArrayIsNotExchanged SwappedInANewJob SuspendedJob SwappedWithoutAGrid ChangedInput)
  checkpoint_known_bug(${bug} "is not the right outcome")
endforeach()
checkpoint_known_bug(LoopThatWaitsForAnotherGroup "steps were repeated")
checkpoint_known_bug(EmptiedLocalDisk ": that is not the right outcome")
checkpoint_known_bug(TurnsFirstBrokenAtTheSave "other arrays than were next in turn")
set(groups ENV PYTHON=${HALYARD_PYTHON} PYTHONPATH=${PROJECT_SOURCE_DIR}/tests:${PROJECT_BINARY_DIR}/python
           COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/open_groups_test.py)
foreach(bug SecondFailure ReusedFlag LongWait)
  halyard_known_bug(groups.${bug} SHOWS ": the healthy group was ended" ${groups} TRIGGER ${bug} CONTROL ${bug}.control)
endforeach()
halyard_known_bug(groups.GroupMadeAfterACrash SOMETIMES SHOWS ": the group cannot save" ${groups}
                  TRIGGER GroupMadeAfterACrash CONTROL GroupMadeAfterACrash.control)
function(known_bug_of_output bug shows)
  halyard_known_bug(checkpoint.${bug} SHOWS " : ${shows}"
                    ENV PYTHON=${HALYARD_PYTHON} PYTHONPATH=${PROJECT_SOURCE_DIR}/tests:${PROJECT_BINARY_DIR}/python
                    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/output_test.py TRIGGER ${bug} CONTROL ${bug}.control)
endfunction()
known_bug_of_output(LineThatSpansASave "the line was split")
known_bug_of_output(SavesBesideAStalledReader "the save is held up")

halyard_python_tests(checkpoint standing_test.py SlowGroup SecondObjectByHand NoticeEndsTheJob)
set_tests_properties(checkpoint.SlowGroup checkpoint.SecondObjectByHand checkpoint.NoticeEndsTheJob PROPERTIES LABELS unsanitized)
halyard_known_bug(move_repeats_an_ended_loop SHOWS "steps were repeated" COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/standing_test.py
                  TRIGGER EndedLoop.test_after_its_loop CONTROL EndedLoop.test_in_its_loop)
