function(shmem_program name)
  add_executable(shmem_${name} ${ARGN})
  target_link_libraries(shmem_${name} PRIVATE halyard_shmem Threads::Threads)
endfunction()

set(families rma atomic wait collective alltoall team heap lock thread)
list(TRANSFORM families REPLACE ".+" "families/\\0.c" OUTPUT_VARIABLE sources)
shmem_program(families families/main.c ${sources})
foreach(program lifecycle victim recovering early_crash plain_crash late_mode looping node_teams thread_teams idle_pointer late_pointer late_pointer_threads node_pointers)
  shmem_program(${program} programs/${program}.c)
endforeach()

target_link_libraries(shmem_families PRIVATE m)
target_link_libraries(shmem_looping PRIVATE halyard)

# The counter is linked last, so the loader would start it first.
add_library(shmem_fork_counter SHARED programs/fork_counter.c)
shmem_program(endings programs/endings.c)
target_link_libraries(shmem_endings PRIVATE halyard shmem_fork_counter)
target_link_options(shmem_endings PRIVATE -Wl,--no-as-needed -no-pie)
set_target_properties(shmem_endings PROPERTIES POSITION_INDEPENDENT_CODE OFF)
shmem_program(bare_fork programs/bare_fork.c)
shmem_program(system_call_fork programs/bare_fork.c)
target_compile_definitions(shmem_system_call_fork PRIVATE BY_SYSTEM_CALL)
add_library(shmem_forking_library SHARED programs/forking_library.c)
shmem_program(library_fork programs/bare_fork.c)
target_compile_definitions(shmem_library_fork PRIVATE IN_LIBRARY)
target_link_libraries(shmem_library_fork PRIVATE shmem_forking_library)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64 AND NOT HALYARD_SANITIZE)
  shmem_program(instruction_fork programs/bare_fork.c)
  target_compile_definitions(shmem_instruction_fork PRIVATE BY_INSTRUCTION)
  halyard_known_bug(shmem.InstructionFork SHOWS "not so: waitpid"
                    COMMAND ${PROJECT_BINARY_DIR}/bin/halyard run -n 2 -- $<TARGET_FILE:shmem_instruction_fork>)
endif()
halyard_python_tests(shmem endings_test.py Exits Locks Handles Forks)
set_tests_properties(shmem.Forks PROPERTIES LABELS unsanitized) # a sanitizer must be started before the library

# Static variables must be symmetric whether or not the executable is position-independent.
shmem_program(profiled programs/profiled.cc)
target_link_options(shmem_families PRIVATE -pie)
target_link_options(shmem_profiled PRIVATE -no-pie)
halyard_job_test(shmem.profiled RANKS 2 COMMAND $<TARGET_FILE:shmem_profiled>)

set(impaired HALYARD_IMPAIR=drop=0.01,dup=0.01,jitter=200us,reset=0.0005,seed=7)
foreach(family ${families})
  set(command COMMAND $<TARGET_FILE:shmem_families> ${family})
  halyard_job_test(shmem.${family}.alone RANKS 1 ${command})
  halyard_job_test(shmem.${family}.shm RANKS 5 ${command})
  halyard_job_test(shmem.${family}.tcp RANKS 4 ENV HALYARD_PATHS=tcp ${command})
  halyard_job_test(shmem.${family}.impaired_shm RANKS 2 ENV ${impaired} ${command})
  halyard_job_test(shmem.${family}.impaired_tcp RANKS 3 ENV HALYARD_PATHS=tcp ${impaired} ${command})
endforeach()
halyard_job_test(shmem.alltoall.relayed RANKS 67 COMMAND $<TARGET_FILE:shmem_families> alltoall)
set_tests_properties(shmem.alltoall.relayed PROPERTIES PROCESSORS 8)

halyard_python_tests(shmem jobs_test.py Lifecycle AddressLimit Failure Recovery)
halyard_job_test(shmem.LatePointer RANKS 2 ENV HALYARD_IMPAIR=delay=100ms COMMAND $<TARGET_FILE:shmem_late_pointer>)
halyard_job_test(shmem.LatePointerAmongThreads RANKS 2 ENV HALYARD_IMPAIR=delay=100ms COMMAND $<TARGET_FILE:shmem_late_pointer_threads>)
halyard_known_bug(shmem.TeamInTheLoop SHOWS "SIGALRM|PE [0-9]" ENV HALYARD_GRACE=0
                  COMMAND ${PROJECT_BINARY_DIR}/bin/halyard run -n 2 --restarts 1 -- $<TARGET_FILE:shmem_looping> again)
halyard_known_bug(shmem.SpreadNodeTeams SHOWS "ended with status"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/jobs_test.py SpreadNodeTeams)
halyard_known_bug(shmem.NodePointersOnASpare SOMETIMES SHOWS "not so: shmem_ptr"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/jobs_test.py NodePointersOnASpare)
set_tests_properties(shmem.AddressLimit PROPERTIES LABELS unsanitized) # a sanitizer needs terabytes of address space

shmem_program(never_recovers programs/never_recovers.c)
shmem_program(lock_in_a_loop programs/lock_in_a_loop.c)
target_link_libraries(shmem_lock_in_a_loop PRIVATE halyard)
foreach(class NeverRecovers LockInALoop)
  halyard_known_bug(shmem.${class} SOMETIMES SHOWS "the bug has shown"
                    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/known_bugs_test.py ${class})
endforeach()
