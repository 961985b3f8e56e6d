# Each NAME_fuzz.cc is a libFuzzer target, which scripts/fuzz builds and runs. In any other build it gets a main that
# feeds it random inputs, so that it cannot rot.
file(GLOB sources CONFIGURE_DEPENDS *_fuzz.cc)
foreach(source ${sources})
  cmake_path(GET source STEM target)
  add_executable(${target} ${source})
  target_link_libraries(${target} PRIVATE halyard_rooms)
  if(HALYARD_SANITIZE MATCHES fuzzer)
    target_link_options(${target} PRIVATE -fsanitize=fuzzer)
  else()
    target_sources(${target} PRIVATE random_main.cc)
    add_test(NAME ${target} COMMAND ${target})
  endif()
endforeach()
