add_subdirectory(unit)

add_library(checked_grid STATIC checked_grid.cc)
target_link_libraries(checked_grid PUBLIC halyard GTest::gmock)

set(shm HALYARD_PATHS=shm)
set(tcp HALYARD_PATHS=tcp)
set(impaired_tcp ${tcp} HALYARD_IMPAIR=drop=0.01,dup=0.01,jitter=300us,reset=0.001)
set(compressed ${impaired_tcp},history=0.05 HALYARD_COMPRESS=on)

file(GLOB job_sources CONFIGURE_DEPENDS job/*.cc)
add_executable(grid_job_test ${job_sources})
target_link_libraries(grid_job_test PRIVATE halyard_job_main checked_grid)
foreach(run shm:1 shm:2 shm:12 tcp:8 impaired_tcp:6 compressed:4)
  string(REPLACE ":" ";" run ${run})
  list(POP_FRONT run path ranks)
  halyard_job_test(grid.${path}.${ranks} RANKS ${ranks} ENV ${${path}} COMMAND $<TARGET_FILE:grid_job_test>)
endforeach()

add_executable(grid_fault_test fault/recovery_test.cc fault/refused_start_test.cc ../collective/fault/scenario.cc)
target_link_libraries(grid_fault_test PRIVATE checked_grid)
function(grid_fault_test test path ranks restarts)
  add_test(NAME grid.${test}.${path} COMMAND ${PROJECT_BINARY_DIR}/bin/halyard run -n ${ranks} --restarts ${restarts} --
                                             $<TARGET_FILE:grid_fault_test> --gtest_filter=*.${test})
  set_tests_properties(grid.${test}.${path} PROPERTIES ENVIRONMENT "${${path}}" PROCESSORS 4 TIMEOUT 300
                       FAIL_REGULAR_EXPRESSION "WRONG|Sanitizer|runtime error|halyard: bug")
endfunction()
foreach(path shm tcp impaired_tcp compressed)
  grid_fault_test(ResetsTheExchangeWhereverARankDies ${path} 8 4)
endforeach()
foreach(path shm compressed)
  grid_fault_test(AStartThatIsNotRepeatedShiftsNoLaterOne ${path} 3 0)
endforeach()
grid_fault_test(ThatIsNotRepeatedIsNotHiddenByNeighboursThatRepeatTheirs shm 3 0)
grid_fault_test(ThatIsNotRepeatedIsNotHiddenByNeighboursThatRepeatTheirs tcp 8 0)
halyard_known_bug(refused_exchange SHOWS "stale ghost cells" COMMAND ${PROJECT_BINARY_DIR}/bin/halyard run -n 2 --
                  $<TARGET_FILE:grid_fault_test> --gtest_filter=RefusedStart.OfCellsThatDoNotChangeShiftsNoLaterOne)
grid_fault_test(ByAnotherThreadWaitsForAnExchangeThatIsBeingUnpacked shm 2 0)
set_tests_properties(grid.ByAnotherThreadWaitsForAnExchangeThatIsBeingUnpacked.shm PROPERTIES LABELS unsanitized) # it handles SIGSEGV
grid_fault_test(FollowsADeathBeforeTheCommit tcp 4 1)
grid_fault_test(RefusesAReplacementThatDescribesAnotherGrid shm 3 1)
grid_fault_test(NeverTakesAMismatchForTheEndOfTheJob shm 3 1)
grid_fault_test(FollowsAnExchangeInWhichMembersListedDifferentFields tcp 2 0)
grid_fault_test(FollowsAnExchangeInWhichOneMemberLeftOutTheOnlyField shm 2 0)
