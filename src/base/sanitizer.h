// Annotations of orderings that the thread sanitizer cannot see for itself. In any other build these do nothing.
#pragma once

#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#endif

namespace halyard::sanitizer {

#ifdef __SANITIZE_THREAD__
inline void acquire(const void* place) { __tsan_acquire(const_cast<void*>(place)); }
inline void release(const void* place) { __tsan_release(const_cast<void*>(place)); }
#else
inline void acquire(const void* /*place*/) {}
inline void release(const void* /*place*/) {}
#endif

// Two threads here can be ordered through another process: one writes to it, and it then writes to the other. The
// sanitizer assumes so when both writes use TCP, but not when one is a direct store. These treat all other processes as
// one synchronization variable.
inline constexpr char kOtherProcesses = 0;
inline void release_to_other_processes() { release(&kOtherProcesses); }
inline void acquire_from_other_processes() { acquire(&kOtherProcesses); }

}  // namespace halyard::sanitizer
