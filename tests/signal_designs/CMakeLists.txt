add_executable(signal_designs signal_designs.cc)
target_link_libraries(signal_designs PRIVATE halyard_job_main)
halyard_job_test(signal_designs RANKS 2 ENV HALYARD_IMPAIR=drop=0.001,jitter=200us COMMAND $<TARGET_FILE:signal_designs>)
