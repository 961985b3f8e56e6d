// Order that the thread sanitizer cannot see for itself. In any other build these do nothing.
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

// What one thread tells another process, by a frame or by a direct store, may be what leads that process to tell a
// second thread here something. The sanitizer assumes as much of TCP sockets, but not of the mixture.
inline constexpr char kOtherProcesses = 0;
inline void release_to_other_processes() { release(&kOtherProcesses); }
inline void acquire_from_other_processes() { acquire(&kOtherProcesses); }

}  // namespace halyard::sanitizer
