# RHEL 8 and its kin have the headers of glibc 2.28 and Linux 4.18. Of what Halyard uses, these two came last.
include(CheckCXXSourceCompiles)
check_cxx_source_compiles("
  #include <sys/mman.h>
  #include <sys/syscall.h>
  int main() { return MADV_POPULATE_WRITE + SYS_epoll_pwait2; }" HALYARD_HAS_RECENT_HEADERS)
if(NOT HALYARD_HAS_RECENT_HEADERS)
  add_compile_options("$<$<COMPILE_LANGUAGE:CXX>:SHELL:-include ${PROJECT_SOURCE_DIR}/src/base/older_systems.h>")
endif()

check_cxx_source_compiles("
  #include <features.h>
  static_assert(__GLIBC_PREREQ(2, 34));
  int main() {}" HALYARD_HAS_MERGED_LIBC)
if(NOT HALYARD_HAS_MERGED_LIBC)
  link_libraries("$<BUILD_INTERFACE:-pthread>" "$<BUILD_INTERFACE:rt>" "$<BUILD_INTERFACE:dl>")
endif()
