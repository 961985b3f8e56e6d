find_package(GTest REQUIRED)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
include_directories(${CMAKE_CURRENT_SOURCE_DIR})

# At -O3, GCC 12 sees an overlap wherever a string is appended to a literal.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 13)
  add_compile_options($<$<AND:$<CONFIG:Release>,$<COMPILE_LANGUAGE:CXX>>:-Wno-restrict>)
endif()

# One GoogleTest program from every .cc file in the calling folder, which may reach inside the library.
# With SHARDS N its cases are dealt among N tests, NAME.1 to NAME.N, each with a time limit of its own.
function(halyard_unit_tests name)
  cmake_parse_arguments(PARSE_ARGV 1 unit "" "SHARDS" "")
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE halyard_layers GTest::gmock GTest::gtest_main)
  if(NOT unit_SHARDS)
    add_test(NAME ${name} COMMAND ${name}_test)
    set_tests_properties(${name} PROPERTIES TIMEOUT 600)
    return()
  endif()
  foreach(shard RANGE 1 ${unit_SHARDS})
    math(EXPR index "${shard} - 1")
    add_test(NAME ${name}.${shard} COMMAND ${name}_test)
    set_tests_properties(${name}.${shard} PROPERTIES TIMEOUT 600 ENVIRONMENT
                         "GTEST_TOTAL_SHARDS=${unit_SHARDS};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

# Runs COMMAND as a job of RANKS processes on this machine, with the settings in ENV.
function(halyard_job_test name)
  cmake_parse_arguments(PARSE_ARGV 1 job "" "RANKS" "ENV;COMMAND")
  add_test(NAME ${name} COMMAND ${PROJECT_BINARY_DIR}/bin/halyard run -n ${job_RANKS} -- ${job_COMMAND})
  set_tests_properties(${name} PROPERTIES ENVIRONMENT "${job_ENV}" PROCESSORS ${job_RANKS} TIMEOUT 600)
endfunction()

# One test for each named class of a Python unittest file, which may import harness/.
function(halyard_python_tests name file)
  foreach(class ${ARGN})
    add_test(NAME ${name}.${class} COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${file} -v ${class})
    set_tests_properties(${name}.${class} PROPERTIES PROCESSORS 4 TIMEOUT 600 ENVIRONMENT
                         "BINARIES=${PROJECT_BINARY_DIR}/bin;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests")
  endforeach()
endfunction()

# The test known_bug.NAME shows an open bug: COMMAND, followed by the arguments in TRIGGER, must fail with output that matches the
# regular expression SHOWS. When it passes, the test fails, to say that the bug is fixed. SOMETIMES is for a race, and lets it pass.
# COMMAND followed by the arguments in CONTROL must pass. One of the two lists may be left out. `make test` lists every such test.
function(halyard_known_bug name)
  cmake_parse_arguments(PARSE_ARGV 1 bug "SOMETIMES" "SHOWS" "ENV;COMMAND;TRIGGER;CONTROL")
  if("${bug_TRIGGER}" STREQUAL "${bug_CONTROL}")
    message(FATAL_ERROR "known_bug.${name} has no control: give TRIGGER, CONTROL or both")
  endif()
  set(labels unsanitized)
  if(bug_SOMETIMES)
    set(sometimes --sometimes)
    list(APPEND labels sometimes)
  endif()
  add_test(NAME known_bug.${name}
           COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tests/harness/known_bug.py --outcome ${PROJECT_BINARY_DIR}/known-bugs/${name}
                   "--shows=${bug_SHOWS}" "--trigger=${bug_TRIGGER}" "--control=${bug_CONTROL}" ${sometimes} -- ${bug_COMMAND})
  set_tests_properties(known_bug.${name} PROPERTIES PROCESSORS 4 TIMEOUT 600 SKIP_RETURN_CODE 77 LABELS "${labels}" ENVIRONMENT
                       "BINARIES=${PROJECT_BINARY_DIR}/bin;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests;${bug_ENV}")
endfunction()

file(GLOB suites CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(suite ${suites})
  cmake_path(GET suite PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
