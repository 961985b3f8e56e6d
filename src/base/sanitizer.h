// Annotations of orderings and accesses that the thread sanitizer cannot see for itself. In any other build these do
// nothing.
#pragma once

#include "base/bytes.h"

#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>

// The compiler calls these, but no header declares them.
extern "C" void __tsan_read_range(void* address, long bytes);
extern "C" void __tsan_write_range(void* address, long bytes);
extern "C" void __tsan_ignore_thread_begin();
extern "C" void __tsan_ignore_thread_end();
#endif

namespace halyard::sanitizer {

#ifdef __SANITIZE_THREAD__
inline void acquire(const void* place) { __tsan_acquire(const_cast<void*>(place)); }
inline void release(const void* place) { __tsan_release(const_cast<void*>(place)); }
inline void note_read(ByteView memory) { __tsan_read_range(const_cast<std::byte*>(memory.data()), memory.size()); }
inline void note_write(ByteSpan memory) { __tsan_write_range(memory.data(), memory.size()); }
// While one exists, this thread's accesses are neither checked nor recorded. It is for memory that comes or goes
// without the sanitizer's knowledge, which would take the next memory at that address to be the same.
struct Unwatched {
  Unwatched() { __tsan_ignore_thread_begin(); }
  ~Unwatched() { __tsan_ignore_thread_end(); }
};
#else
struct [[maybe_unused]] Unwatched {};
inline void acquire(const void* /*place*/) {}
inline void release(const void* /*place*/) {}
inline void note_read(ByteView /*memory*/) {}
inline void note_write(ByteSpan /*memory*/) {}
#endif

// Two threads here can be ordered through another process: one writes to it, and it then writes to the other. The
// sanitizer assumes so when both writes use TCP, but not when one is a direct store. These treat all other processes as
// one synchronization variable.
inline constexpr char kOtherProcesses = 0;
inline void release_to_other_processes() { release(&kOtherProcesses); }
inline void acquire_from_other_processes() { acquire(&kOtherProcesses); }

}  // namespace halyard::sanitizer
