# The library's layers, lowest first. A layer may include only from itself and from those before it.
set(HALYARD_LAYERS base wire link membership codec cuts memory seal path archive bootstrap status detector agent collective halo checkpoint api)
# The same for the folders of tools/. They may also include the layers below `agent`. Their ranks use only halyard.h.
set(HALYARD_TOOLS common inspect launcher bench check files rehearsal cli)
# The same for the folders of tools/launcher/. The files beside those folders may include from them all.
set(HALYARD_LAUNCHER_LAYERS core process mesh relay record planner paxos store host watch world drain metrics balance)
# The same for the folders of src/checkpoint/.
set(HALYARD_CHECKPOINT_LAYERS session files state storage)

# Run as a script, this file enforces that order.
if(CMAKE_SCRIPT_MODE_FILE)
  cmake_policy(VERSION 3.22)

  # Headers that take seconds to compile, each with a pattern for the only files that may include it.
  set(confined_headers "CLI/" "^tools/cli/" "nlohmann/" "^tools/(common|check)/.*\\.cc$")

  function(check_confined file line)
    while(confined_headers)
      list(POP_FRONT confined_headers header home)
      if(line MATCHES "^#include <${header}" AND NOT file MATCHES "${home}")
        message(SEND_ERROR "${file}: only files that match ${home} may include <${header}...>")
      endif()
    endwhile()
  endfunction()

  function(check_includes folder allowed)
    file(GLOB_RECURSE files RELATIVE ${SOURCE} ${SOURCE}/${folder}/*.h ${SOURCE}/${folder}/*.c ${SOURCE}/${folder}/*.cc)
    foreach(file ${files})
      file(STRINGS ${SOURCE}/${file} lines REGEX "^#include [\"<][A-Za-z.]+/")
      foreach(line ${lines})
        check_confined(${file} "${line}")
        if(line MATCHES "^#include \"([a-z.]+)/" AND NOT CMAKE_MATCH_1 IN_LIST allowed)
          message(SEND_ERROR "${file}: ${folder} may not include from ${CMAKE_MATCH_1}")
        endif()
      endforeach()
    endforeach()
  endfunction()

  set(below halyard)
  foreach(layer ${HALYARD_LAYERS})
    if(layer STREQUAL agent)
      set(below_tools ${below})
    endif()
    list(APPEND below ${layer})
    check_includes(src/${layer} "${below}")
  endforeach()
  check_includes(src/shmem "halyard;shmem")

  foreach(tool ${HALYARD_TOOLS})
    list(APPEND below_tools ${tool})
    if(tool STREQUAL files) # it decodes the parts that this layer has encoded
      check_includes(tools/${tool} "${below_tools};checkpoint")
    else()
      check_includes(tools/${tool} "${below_tools}")
    endif()
  endforeach()

  function(check_inner_layers parent name)
    foreach(layer ${ARGN})
      list(APPEND allowed ${layer})
      file(GLOB_RECURSE files RELATIVE ${SOURCE} ${SOURCE}/${parent}/${name}/${layer}/*)
      foreach(file ${files})
        file(STRINGS ${SOURCE}/${file} lines REGEX "^#include \"${name}/")
        foreach(line ${lines})
          if(NOT (line MATCHES "${name}/([a-z_]+)/" AND CMAKE_MATCH_1 IN_LIST allowed))
            message(SEND_ERROR "${file}: ${line} is of a higher layer")
          endif()
        endforeach()
      endforeach()
    endforeach()
  endfunction()

  check_inner_layers(tools launcher ${HALYARD_LAUNCHER_LAYERS})
  check_inner_layers(src checkpoint ${HALYARD_CHECKPOINT_LAYERS})
else()
  add_custom_target(layers ALL COMMAND ${CMAKE_COMMAND} -DSOURCE=${PROJECT_SOURCE_DIR} -P ${CMAKE_CURRENT_LIST_FILE}
                    COMMENT "Checking that no layer includes from a higher one")
endif()
