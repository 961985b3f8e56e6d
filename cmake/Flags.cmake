# How everything is compiled, and where it lands. The build tree mirrors an installation: bin/ beside lib/.
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE RelWithDebInfo CACHE STRING "Build type" FORCE)
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_C_STANDARD 11)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
set(CMAKE_INSTALL_RPATH "$ORIGIN/../${CMAKE_INSTALL_LIBDIR};$ORIGIN")

# Line tables are enough for a stack trace. Full debug information takes a fifth of the build's time: use a Debug build.
add_compile_options($<$<CONFIG:RelWithDebInfo>:-g1>)
# HALYARD_CHECK_INVARIANTS stops at a broken invariant that is slow to check; neither gain nor cost was measured. Off in
# `make all`, to keep those checks out of a user's steps. Build the tests to turn it on, when you suspect the library.
# No journal entry covers it.
if(HALYARD_TESTS)
  add_compile_definitions(HALYARD_CHECK_INVARIANTS)
endif()

set(warnings -Wall -Wextra -Wno-missing-field-initializers $<$<BOOL:${HALYARD_WERROR}>:-Werror>)
add_compile_options("$<$<COMPILE_LANGUAGE:C,CXX>:${warnings}>")

if(HALYARD_SANITIZE)
  set(sanitize -fsanitize=${HALYARD_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_compile_options(${sanitize})
  add_link_options(${sanitize})
  # GCC warns that its thread sanitizer ignores fences. Ours order accesses between processes, which it cannot see.
  add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-tsan>)
  # With a sanitizer GCC also suspects uninitialized values inside its own <regex>.
  if(HALYARD_WERROR)
    add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-error=maybe-uninitialized>)
  endif()
endif()
if(HALYARD_SANITIZE MATCHES thread)
  add_library(sanitizer_options OBJECT ${CMAKE_CURRENT_LIST_DIR}/thread_sanitizer.c)
  link_libraries($<BUILD_INTERFACE:$<$<STREQUAL:$<TARGET_PROPERTY:TYPE>,EXECUTABLE>:$<TARGET_OBJECTS:sanitizer_options>>>)
endif()

# A put crosses three layers. Link-time optimisation inlines the calls between them.
include(CheckIPOSupported)
option(HALYARD_LINK_TIME_OPTIMIZATION "Optimise the shared library as a whole" ON)
if(HALYARD_LINK_TIME_OPTIMIZATION AND NOT HALYARD_SANITIZE AND CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  check_ipo_supported(RESULT HALYARD_LTO LANGUAGES CXX)
endif()
