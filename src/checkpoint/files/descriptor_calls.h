// A descriptor that has left a file's old bytes may read them, change a few, or write over them all, as Fortran and
// MPI-IO do with a snapshot. Only its calls tell which, so such descriptors are tracked. Any other costs one load.
#pragma once

#include <sys/uio.h>

#include <cstdio>

#include "checkpoint/files/open_log.h"

// The rows are as in HALYARD_OPEN_CALLS.
#define HALYARD_DESCRIPTOR_CALLS_OF(X, WIDTH)                                                                        \
  X(ssize_t, pread##WIDTH, (int file, void* data, size_t bytes, off_t at), real(for_reading(file), data, bytes, at)) \
  X(ssize_t, __pread##WIDTH##_chk, (int file, void* data, size_t bytes, off_t at, size_t room),                      \
    real(for_reading(file), data, bytes, at, room))                                                                  \
  X(ssize_t, preadv##WIDTH, (int file, const iovec* parts, int count, off_t at),                                     \
    real(for_reading(file), parts, count, at))                                                                       \
  X(ssize_t, pwrite##WIDTH, (int file, const void* data, size_t bytes, off_t at),                                    \
    after_writing(file, real(file, data, bytes, at), at))                                                            \
  X(ssize_t, pwritev##WIDTH, (int file, const iovec* parts, int count, off_t at),                                    \
    after_writing(file, real(file, parts, count, at), at))
#define HALYARD_DESCRIPTOR_CALLS(X)                                                                                \
  HALYARD_DESCRIPTOR_CALLS_OF(X, )                                                                                 \
  HALYARD_DESCRIPTOR_CALLS_OF(X, 64)                                                                               \
  X(ssize_t, read, (int file, void* data, size_t bytes), real(for_reading(file), data, bytes))                     \
  X(ssize_t, __read_chk, (int file, void* data, size_t bytes, size_t room),                                        \
    real(for_reading(file), data, bytes, room))                                                                    \
  X(ssize_t, readv, (int file, const iovec* parts, int count), real(for_reading(file), parts, count))              \
  X(ssize_t, write, (int file, const void* data, size_t bytes), after_writing(file, real(file, data, bytes), -1))  \
  X(ssize_t, writev, (int file, const iovec* parts, int count), after_writing(file, real(file, parts, count), -1)) \
  X(FILE*, fdopen, (int file, const char* mode),                                                                   \
    real(*mode == 'r' || mode[1] == '+' ? for_reading(file) : file, mode))                                         \
  X(int, close, (int file), real(for_closing(file)))

namespace halyard::checkpoint {

struct Tracked {
  enum class State : uint32_t { kNone, kIdle, kBusy };

  std::atomic<State> state;  // whoever makes it busy owns the rest, and releases that again
  std::atomic<bool> is_read;
  bool is_cut;
  int process;
  uint64_t device;
  Stamp found;
  Extent written;
  int64_t written_at;

  FileEvent event(FileEvent::How how) const { return {.how = how, .device = device, .found = found}; }
};
constexpr unsigned kMostTrackedDescriptors = 4096;
[[gnu::visibility("hidden")]] inline constinit Tracked tracked_descriptors[kMostTrackedDescriptors]{};

inline bool is_tracked(int descriptor) {
  return static_cast<unsigned>(descriptor) < kMostTrackedDescriptors &&
         tracked_descriptors[descriptor].state.load(std::memory_order_relaxed) != Tracked::State::kNone;
}

inline bool begin_to_track(int descriptor, const struct stat& facts) {
  if (static_cast<unsigned>(descriptor) >= kMostTrackedDescriptors) return false;
  Tracked& own = tracked_descriptors[descriptor];
  if (own.state.exchange(Tracked::State::kBusy, std::memory_order_acquire) == Tracked::State::kBusy) return false;
  own.is_read.store(false, std::memory_order_relaxed);
  own.is_cut = false;
  own.process = getpid();
  own.device = facts.st_dev;
  own.found = Stamp::of(facts);
  own.written = {};
  own.state.store(Tracked::State::kIdle, std::memory_order_release);
  return true;
}

// `use` says whether to go on tracking. A write that meets another thread's is not counted, which only loses a proof.
// The descriptor may have been closed unseen, and be another file's by now.
[[gnu::noinline]] void with_tracked(int descriptor, auto use) {
  const KeptErrno kept;
  Tracked& own = tracked_descriptors[descriptor];
  auto idle = Tracked::State::kIdle;
  if (!own.state.compare_exchange_strong(idle, Tracked::State::kBusy, std::memory_order_acquire)) return;
  struct stat facts {};
  const bool is_same = facts_of_descriptor(descriptor, &facts) && facts.st_dev == own.device &&
                       facts.st_ino == own.found.inode && facts.st_nlink > 0;
  const bool goes_on = is_same ? use(own, facts) : own.process != getpid();
  own.state.store(goes_on ? Tracked::State::kIdle : Tracked::State::kNone, std::memory_order_release);
}

inline void log_written(int descriptor, const Tracked& own, uint64_t length) {
  using enum FileEvent::How;
  FileEvent event = own.event(own.is_cut && own.written.covers(length) ? kReplaced : kWrittenOver);
  event.extent = own.written;
  event.length = length;
  event.time = own.written_at;
  if (!own.written.is_empty()) log_at_descriptor(event, descriptor);
}

inline int for_reading(int descriptor) {
  if (!is_tracked(descriptor) || tracked_descriptors[descriptor].is_read.load(std::memory_order_relaxed))
    return descriptor;
  with_tracked(descriptor, [=](Tracked& own, const struct stat& facts) {
    if (own.written.covers(facts.st_size)) log_written(descriptor, own, facts.st_size);
    log_at_descriptor({.how = FileEvent::How::kRead, .device = own.device, .found = Stamp::of(facts)}, descriptor);
    own.is_read.store(true, std::memory_order_relaxed);
    return true;
  });
  return descriptor;
}

// `at` is -1 for the descriptor's own place.
inline ssize_t after_writing(int descriptor, ssize_t bytes, off_t at) {
  if (bytes <= 0 || !is_tracked(descriptor)) return bytes;
  with_tracked(descriptor, [=](Tracked& own, const struct stat&) {
    const uint64_t low = at >= 0 ? at : syscall(SYS_lseek, descriptor, 0L, SEEK_CUR) - bytes;
    FileEvent event = own.event(FileEvent::How::kUpdated);
    event.flags = low == own.found.length && at < 0 && low > 0 ? FileEvent::kAppends : 0;
    if (own.written.is_empty()) log_at_descriptor(event, descriptor);
    own.written.add(Extent::of(low, low + bytes));
    own.written_at = steady_time();
    return true;
  });
  return bytes;
}

// A child of vfork shares the table, but not the descriptors.
inline int for_closing(int descriptor) {
  if (!is_tracked(descriptor)) return descriptor;
  with_tracked(descriptor, [=](const Tracked& own, const struct stat& facts) {
    if (own.process != getpid()) return true;
    log_written(descriptor, own, facts.st_size);
    return false;
  });
  return descriptor;
}

}  // namespace halyard::checkpoint
