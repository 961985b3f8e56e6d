add_executable(streams_own_buffer own_buffer.cc)
target_link_libraries(streams_own_buffer PRIVATE halyard Threads::Threads)
foreach(way alone parked large_heap)
  halyard_job_test(streams.files.${way} RANKS 1 COMMAND $<TARGET_FILE:streams_own_buffer> ${way})
  set_tests_properties(streams.files.${way} PROPERTIES LABELS unsanitized) # a sanitizer has a heap of its own
endforeach()
halyard_known_bug(streams.OwnBuffer SHOWS "output is missing" COMMAND $<TARGET_FILE:streams_own_buffer>
                  TRIGGER waking CONTROL waking-flushed)
halyard_known_bug(streams.SpinningWorker SHOWS "output is missing" COMMAND $<TARGET_FILE:streams_own_buffer>
                  TRIGGER spinning CONTROL spinning-flushed)

function(own_buffer_test name definitions)
  add_executable(streams_own_buffer_${name} own_buffer.cc)
  target_compile_definitions(streams_own_buffer_${name} PRIVATE ${definitions})
  target_link_libraries(streams_own_buffer_${name} PRIVATE halyard Threads::Threads ${ARGN})
  halyard_job_test(streams.files.${name} RANKS 2 COMMAND $<TARGET_FILE:streams_own_buffer_${name}> parked)
  set_tests_properties(streams.files.${name} PROPERTIES LABELS unsanitized)
endfunction()
if(NOT HALYARD_SANITIZE)
  own_buffer_test(shmem WITH_SHMEM halyard_shmem)
  pkg_check_modules(mpich REQUIRED IMPORTED_TARGET mpich)
  own_buffer_test(mpich "WITH_MPI;MPICH_SKIP_MPICXX" PkgConfig::mpich)
endif()

# A save asks whether the program imports putc_unlocked or the like.
foreach(program standard late_writer)
  foreach(target streams_${program} streams_${program}_unlocked)
    add_executable(${target} ${program}.cc)
    target_link_libraries(${target} PRIVATE halyard Threads::Threads)
  endforeach()
  target_compile_definitions(streams_${program}_unlocked PRIVATE WITH_UNLOCKED_CALLS)
endforeach()
halyard_job_test(streams.late_writer.putc_unlocked RANKS 1 COMMAND $<TARGET_FILE:streams_late_writer_unlocked> putc_unlocked)
set_tests_properties(streams.late_writer.putc_unlocked PROPERTIES LABELS unsanitized)
foreach(way locking_by_caller cout dprintf)
  halyard_job_test(streams.late_writer.${way} RANKS 1 COMMAND $<TARGET_FILE:streams_late_writer> ${way})
  set_tests_properties(streams.late_writer.${way} PROPERTIES LABELS unsanitized)
endforeach()
halyard_python_tests(streams standard_test.py Standard)
set_tests_properties(streams.Standard PROPERTIES LABELS unsanitized) # the library looks at a buffer that has no lock
foreach(bug PastTheStream UnlockedCalls)
  halyard_known_bug(streams.${bug} SHOWS "is not true : not every line" COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/standard_test.py
                    TRIGGER ${bug} CONTROL ${bug}.control)
endforeach()
