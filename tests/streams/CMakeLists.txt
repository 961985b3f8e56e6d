add_executable(streams_own_buffer own_buffer.cc)
target_link_libraries(streams_own_buffer PRIVATE halyard Threads::Threads)
foreach(way alone parked)
  halyard_job_test(streams.files.${way} RANKS 1 COMMAND $<TARGET_FILE:streams_own_buffer> ${way})
  set_tests_properties(streams.files.${way} PROPERTIES LABELS unsanitized) # a sanitizer has a heap of its own
endforeach()
halyard_known_bug(streams.OwnBuffer SHOWS "output is missing" COMMAND $<TARGET_FILE:streams_own_buffer>
                  TRIGGER waking CONTROL waking-flushed)

add_executable(streams_standard standard.cc)
target_link_libraries(streams_standard PRIVATE halyard Threads::Threads)
halyard_python_tests(streams standard_test.py Standard)
set_tests_properties(streams.Standard PROPERTIES LABELS unsanitized) # the library looks at a buffer that has no lock
