# The library's rooms, lowest first. A room may include only from itself and from those before it.
set(HALYARD_ROOMS base wire link membership memory path bootstrap status agent collective api)

# Run as a script, this file enforces that order.
if(CMAKE_SCRIPT_MODE_FILE)
  function(check_includes room allowed)
    file(GLOB_RECURSE files ${SOURCE}/${room}/*.h ${SOURCE}/${room}/*.c ${SOURCE}/${room}/*.cc)
    foreach(file ${files})
      file(STRINGS ${file} lines REGEX "^#include \"[a-z.]+/")
      foreach(line ${lines})
        string(REGEX REPLACE "^#include \"([a-z.]+)/.*" "\\1" other "${line}")
        list(FIND allowed ${other} found)
        if(found EQUAL -1)
          message(SEND_ERROR "${file}: ${room} may not include from ${other}")
        endif()
      endforeach()
    endforeach()
  endfunction()

  set(below halyard)
  foreach(room ${HALYARD_ROOMS})
    list(APPEND below ${room})
    check_includes(${room} "${below}")
  endforeach()
  check_includes(shmem "halyard;shmem")
else()
  add_custom_target(rooms ALL COMMAND ${CMAKE_COMMAND} -DSOURCE=${PROJECT_SOURCE_DIR}/src -P ${CMAKE_CURRENT_LIST_FILE}
                    COMMENT "Checking that no room includes from a higher one")
endif()
