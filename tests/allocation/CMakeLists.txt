# A program of its own, since it replaces operator new.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(allocation_test ${sources} ../agent/forked_job.cc)
target_link_libraries(allocation_test PRIVATE halyard GTest::gmock GTest::gtest_main)

# There are hundreds of jobs, whose ranks exit without joining the library's threads.
set(no_finalize "TSAN_OPTIONS=atexit_sleep_ms=0 report_thread_leaks=0")
foreach(work Transfers Collectives Halo Checkpoint Directory Groups Idle)
  string(TOLOWER ${work} name)
  add_test(NAME allocation.${name} COMMAND allocation_test --gtest_filter=*OutOfMemory.${work}*)
  set_tests_properties(allocation.${name} PROPERTIES PROCESSORS 3 TIMEOUT 600 ENVIRONMENT "${no_finalize}")
endforeach()
