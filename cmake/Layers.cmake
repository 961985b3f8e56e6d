# The library's layers, lowest first. A layer may include only from itself and from those before it.
set(HALYARD_LAYERS base wire link membership codec memory path bootstrap status detector agent collective halo checkpoint api)

# Run as a script, this file enforces that order.
if(CMAKE_SCRIPT_MODE_FILE)
  function(check_includes layer allowed)
    file(GLOB_RECURSE files ${SOURCE}/${layer}/*.h ${SOURCE}/${layer}/*.c ${SOURCE}/${layer}/*.cc)
    foreach(file ${files})
      file(STRINGS ${file} lines REGEX "^#include \"[a-z.]+/")
      foreach(line ${lines})
        string(REGEX REPLACE "^#include \"([a-z.]+)/.*" "\\1" other "${line}")
        list(FIND allowed ${other} found)
        if(found EQUAL -1)
          message(SEND_ERROR "${file}: ${layer} may not include from ${other}")
        endif()
      endforeach()
    endforeach()
  endfunction()

  set(below halyard)
  foreach(layer ${HALYARD_LAYERS})
    list(APPEND below ${layer})
    check_includes(${layer} "${below}")
  endforeach()
  check_includes(shmem "halyard;shmem")
else()
  add_custom_target(layers ALL COMMAND ${CMAKE_COMMAND} -DSOURCE=${PROJECT_SOURCE_DIR}/src -P ${CMAKE_CURRENT_LIST_FILE}
                    COMMENT "Checking that no layer includes from a higher one")
endif()
