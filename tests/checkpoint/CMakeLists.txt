add_subdirectory(unit)

add_executable(checkpoint_job_test job/calls_test.cc)
target_link_libraries(checkpoint_job_test PRIVATE halyard_job_main)
halyard_job_test(checkpoint.calls.alone RANKS 1 COMMAND $<TARGET_FILE:checkpoint_job_test>)
halyard_job_test(checkpoint.calls.shm RANKS 11 COMMAND $<TARGET_FILE:checkpoint_job_test>)
halyard_job_test(checkpoint.calls.impaired_tcp RANKS 4 COMMAND $<TARGET_FILE:checkpoint_job_test>
                 ENV HALYARD_PATHS=tcp HALYARD_IMPAIR=drop=0.01,dup=0.01,jitter=300us,reset=0.001)

add_executable(checkpoint_workload workload.cc)
target_link_libraries(checkpoint_workload PRIVATE halyard Threads::Threads)
halyard_python_tests(checkpoint faults_test.py Losses RandomKills Directories FullDisk)
