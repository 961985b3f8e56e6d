function(shmem_program name)
  add_executable(shmem_${name} ${ARGN})
  target_link_libraries(shmem_${name} PRIVATE halyard_shmem Threads::Threads)
endfunction()

set(families rma atomic wait collective alltoall team heap lock thread)
list(TRANSFORM families REPLACE ".+" "families/\\0.c" OUTPUT_VARIABLE sources)
shmem_program(families families/main.c ${sources})
foreach(program lifecycle victim recovering early_crash)
  shmem_program(${program} programs/${program}.c)
endforeach()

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
set_tests_properties(shmem.AddressLimit PROPERTIES LABELS unsanitized) # a sanitizer needs terabytes of address space
