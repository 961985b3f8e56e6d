add_executable(streams_own_buffer own_buffer.cc)
target_link_libraries(streams_own_buffer PRIVATE halyard)
halyard_job_test(streams.control RANKS 1 COMMAND $<TARGET_FILE:streams_own_buffer> flushed)
halyard_known_bug(streams.OwnBuffer SHOWS "the file is empty" COMMAND $<TARGET_FILE:streams_own_buffer>)
