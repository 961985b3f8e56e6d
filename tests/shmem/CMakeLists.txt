function(shmem_program name)
  add_executable(shmem_${name} ${ARGN})
  target_link_libraries(shmem_${name} PRIVATE halyard_shmem Threads::Threads)
endfunction()

set(families rma atomic wait collective alltoall team heap lock thread)
list(TRANSFORM families REPLACE ".+" "families/\\0.c" OUTPUT_VARIABLE sources)
shmem_program(families families/main.c ${sources})
foreach(program lifecycle victim recovering resuming never_recovers lock_in_a_loop early_crash plain_crash late_mode looping node_teams
                thread_teams idle_pointer late_pointer late_pointer_threads node_pointers)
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
  halyard_job_test(shmem.InstructionFork RANKS 2 ENV HALYARD_SHARE_VARIABLES=off COMMAND $<TARGET_FILE:shmem_instruction_fork>)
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

halyard_python_tests(shmem jobs_test.py Lifecycle AddressLimit Failure Recovery SpreadNodeTeams NodePointersOnASpare)
halyard_job_test(shmem.LatePointer RANKS 2 ENV HALYARD_IMPAIR=delay=100ms COMMAND $<TARGET_FILE:shmem_late_pointer>)
halyard_job_test(shmem.LatePointerAmongThreads RANKS 2 ENV HALYARD_IMPAIR=delay=100ms COMMAND $<TARGET_FILE:shmem_late_pointer_threads>)
set_tests_properties(shmem.AddressLimit PROPERTIES LABELS unsanitized) # a sanitizer needs terabytes of address space

pkg_check_modules(mpich REQUIRED IMPORTED_TARGET mpich)
shmem_program(resuming_with_mpi programs/resuming.c)
target_compile_definitions(shmem_resuming_with_mpi PRIVATE WITH_MPI)
target_link_libraries(shmem_resuming_with_mpi PRIVATE PkgConfig::mpich)
halyard_python_tests(shmem jobs_test.py RecoveryBesideMpich)
set_tests_properties(shmem.RecoveryBesideMpich PROPERTIES LABELS unsanitized) # MPICH does not run clean there
