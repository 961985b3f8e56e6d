# Valgrind must have nothing to say about the library: no error, no leak and no unknown system call.
# The program must send no long double, whose padding is uninitialized.
add_executable(valgrind_stencil stencil.c)
target_link_libraries(valgrind_stencil PRIVATE halyard)
foreach(paths shm tcp)
  add_test(NAME valgrind.${paths} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run $<TARGET_FILE:halyard_command>
                                          $<TARGET_FILE:shmem_families> team)
  add_test(NAME valgrind.stencil.${paths} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run $<TARGET_FILE:halyard_command>
                                                  $<TARGET_FILE:valgrind_stencil>)
  set_tests_properties(valgrind.${paths} valgrind.stencil.${paths} PROPERTIES ENVIRONMENT HALYARD_PATHS=${paths}
                       LABELS unsanitized SKIP_RETURN_CODE 77 PROCESSORS 2 TIMEOUT 300)
endforeach()
