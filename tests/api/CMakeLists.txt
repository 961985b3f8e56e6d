# Every rank runs every test, once on each kind of path.
file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
add_executable(api_test ${sources})
target_link_libraries(api_test PRIVATE halyard_job_main)

set(harm HALYARD_IMPAIR=drop=0.02,dup=0.02,jitter=200us,reset=0.002,seed=7)
halyard_job_test(api.alone RANKS 1 COMMAND $<TARGET_FILE:api_test>)
halyard_job_test(api.shm RANKS 3 COMMAND $<TARGET_FILE:api_test>)
halyard_job_test(api.tcp RANKS 3 ENV HALYARD_PATHS=tcp COMMAND $<TARGET_FILE:api_test>)
halyard_job_test(api.impaired_shm RANKS 3 ENV ${harm} COMMAND $<TARGET_FILE:api_test>)
halyard_job_test(api.impaired_tcp RANKS 3 ENV HALYARD_PATHS=tcp ${harm} COMMAND $<TARGET_FILE:api_test>)
