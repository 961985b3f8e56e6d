add_executable(streams_own_buffer own_buffer.cc)
target_link_libraries(streams_own_buffer PRIVATE halyard)
halyard_known_bug(streams.OwnBuffer SHOWS "the file is empty" COMMAND $<TARGET_FILE:streams_own_buffer> CONTROL flushed)
