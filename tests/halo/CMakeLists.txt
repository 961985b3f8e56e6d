halyard_unit_tests(halo)

add_executable(halo_job_test job/compression_test.cc)
target_link_libraries(halo_job_test PRIVATE halyard_job_main)
target_include_directories(halo_job_test PRIVATE ${PROJECT_SOURCE_DIR}/src)

function(compression_test name suite ranks)
  halyard_job_test(halo.${name} RANKS ${ranks} ENV HALYARD_PATHS=tcp ${ARGN} COMMAND $<TARGET_FILE:halo_job_test>
                   --gtest_filter=${suite}.*)
endfunction()
set(harm drop=0.02,dup=0.02,jitter=300us,reset=0.002)
compression_test(compressed Compressed 2 HALYARD_COMPRESS=on)
compression_test(compressed.impaired Compressed 5 HALYARD_COMPRESS=on HALYARD_IMPAIR=${harm})
compression_test(damaged Damaged 3 HALYARD_COMPRESS=on HALYARD_IMPAIR=${harm},history=0.02)
compression_test(limited Limited 3 HALYARD_COMPRESS=on HALYARD_COMPRESS_MEMORY=100KiB)
compression_test(one_host OneHost 3)
halyard_python_tests(halo compression_test.py Hosts Solver)
