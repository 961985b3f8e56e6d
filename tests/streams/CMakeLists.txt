add_executable(streams_own_buffer own_buffer.cc)
target_link_libraries(streams_own_buffer PRIVATE halyard)
halyard_known_bug(streams.OwnBuffer SHOWS "the file is empty" COMMAND $<TARGET_FILE:streams_own_buffer> CONTROL flushed)

add_executable(streams_standard standard.cc)
target_link_libraries(streams_standard PRIVATE halyard Threads::Threads)
halyard_python_tests(streams standard_test.py Standard)
set_tests_properties(streams.Standard PROPERTIES LABELS unsanitized) # the library looks at a buffer that has no lock
