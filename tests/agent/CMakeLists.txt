# Each test forks a job of its own, so that it can choose the settings, and stop or kill a rank.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(agent_test ${sources})
target_link_libraries(agent_test PRIVATE halyard GTest::gmock GTest::gtest_main)

foreach(suite Startup Race Waiting Flow WriterGuard CutOff SharedData Stall SlowPeer Descriptors Huge Limits Resign Lease Blocked Stuck Combining FailedPeer FailedQuiet Debugged)
  string(TOLOWER ${suite} name)
  add_test(NAME agent.${name} COMMAND agent_test --gtest_filter=${suite}.*:*/${suite}.*)
  set_tests_properties(agent.${name} PROPERTIES PROCESSORS 3 TIMEOUT 600)
endforeach()
set_tests_properties(agent.blocked agent.stuck PROPERTIES LABELS unsanitized) # a sanitizer may meet the missing page before the lock is taken
set_tests_properties(agent.huge agent.failedquiet PROPERTIES LABELS unsanitized) # shadow memory for gigabytes
set_tests_properties(agent.debugged PROPERTIES LABELS unsanitized) # its start-up timeout is short
set_tests_properties(agent.limits PROPERTIES LABELS unsanitized) # shadow memory passes any limit on addresses
if(HALYARD_SANITIZE MATCHES thread) # it starts a thread in each child, which then makes no shared data segment
  set_tests_properties(agent.shareddata PROPERTIES LABELS unsanitized)
endif()
if(HALYARD_SANITIZE MATCHES undefined) # it needs a pipe to check an object's type, and without one calls the object bad
  set_tests_properties(agent.descriptors PROPERTIES LABELS unsanitized)
endif()
