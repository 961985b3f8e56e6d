# Parsing the standard headers is about half of the time that a typical file takes to compile, so each target parses
# them once. A compiler cache cannot store files that are compiled that way, and saves more, so it turns this off.
if(CMAKE_CXX_COMPILER_LAUNCHER)
  # With two other changes they took a fresh build from 526 CPU-seconds to 360, and were not measured alone. Turn them
  # on here if the launcher is no cache. See journal/build-time.md.
  option(HALYARD_PRECOMPILED_HEADERS "Parse the common headers once for each target" OFF)
else()
  option(HALYARD_PRECOMPILED_HEADERS "Parse the common headers once for each target" ON)
endif()

# GCC 12 can crash on a header that was precompiled at another optimisation level. This acts at the end of the calling
# folder, when every source has its options.
function(halyard_skip_sources_with_own_options target)
  cmake_language(EVAL CODE "cmake_language(DEFER CALL halyard_skip_sources_now ${target})")
endfunction()

function(halyard_skip_sources_now target)
  get_target_property(sources ${target} SOURCES)
  foreach(source ${sources})
    get_source_file_property(options ${source} COMPILE_OPTIONS)
    if(options)
      set_source_files_properties(${source} PROPERTIES SKIP_PRECOMPILE_HEADERS ON)
    endif()
  endforeach()
endfunction()

# Any further arguments are more headers, for that target alone. Sources must still include all that they use, which
# `make tidy` checks by compiling without these.
function(halyard_precompile_headers target)
  if(HALYARD_PRECOMPILED_HEADERS)
    set(headers algorithm array atomic chrono deque functional map memory mutex optional span string thread vector ${ARGN})
    list(TRANSFORM headers REPLACE ".+" "$<$<COMPILE_LANGUAGE:CXX>:<\\0$<ANGLE-R>>")
    target_precompile_headers(${target} PRIVATE ${headers})
    halyard_skip_sources_with_own_options(${target})
  endif()
endfunction()

# The two targets must be compiled with the same optimisation options.
function(halyard_reuse_headers target from)
  if(HALYARD_PRECOMPILED_HEADERS)
    target_precompile_headers(${target} REUSE_FROM ${from})
    halyard_skip_sources_with_own_options(${target})
  endif()
endfunction()
