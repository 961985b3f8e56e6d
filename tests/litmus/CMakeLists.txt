file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(litmus ${sources})
target_link_libraries(litmus PRIVATE halyard)

set(impair HALYARD_IMPAIR=drop=0.02,dup=0.05,jitter=1ms,reset=0.0005,seed=11)
set(shm "")
set(tcp HALYARD_PATHS=tcp)
set(impaired_shm ${impair})
set(impaired_tcp ${tcp} ${impair})

# Every LITMUS(name) in the sources is a test on each kind of path. What the contract allows is looked for only where
# frames are reordered.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${sources})
foreach(source ${sources})
  file(STRINGS ${source} lines REGEX "^LITMUS")
  string(REGEX MATCHALL "LITMUS\\([a-z_]+" names "${lines}")
  list(TRANSFORM names REPLACE "LITMUS\\(" "")
  foreach(name ${names})
    set(paths shm tcp impaired_shm impaired_tcp)
    set(restarts 0)
    if(name MATCHES "^allowed_")
      set(paths impaired_tcp)
    elseif(name MATCHES "_fenced$")
      set(restarts 1)
    endif()
    foreach(path ${paths})
      set(test litmus.${name}.${path})
      add_test(NAME ${test} COMMAND ${PROJECT_BINARY_DIR}/bin/halyard run -n 3 --restarts ${restarts} --
                                    $<TARGET_FILE:litmus> ${name})
      set_tests_properties(${test} PROPERTIES ENVIRONMENT "${${path}}" FAIL_REGULAR_EXPRESSION VIOLATION PROCESSORS 2
                                              TIMEOUT 300)
    endforeach()
  endforeach()
endforeach()
