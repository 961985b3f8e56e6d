// A descriptor that has left a file's old bytes may read them, change a few, or write over them all, as Fortran and
// MPI-IO do with a snapshot. Only its calls tell which, so such descriptors are tracked. Any other costs one load.
#pragma once

#include <sys/uio.h>

#include <cstdio>

#include "checkpoint/files/open_log.h"

// The rows are as in HALYARD_OPEN_CALLS.
#define HALYARD_DESCRIPTOR_CALLS_OF(X, WIDTH, V2)                                                                    \
  X(ssize_t, pread##WIDTH, (int file, void* data, size_t bytes, off_t at), real(for_reading(file), data, bytes, at)) \
  X(ssize_t, __pread##WIDTH##_chk, (int file, void* data, size_t bytes, off_t at, size_t room),                      \
    real(for_reading(file), data, bytes, at, room))                                                                  \
  X(ssize_t, preadv##WIDTH, (int file, const iovec* parts, int count, off_t at),                                     \
    real(for_reading(file), parts, count, at))                                                                       \
  X(ssize_t, pwrite##WIDTH, (int file, const void* data, size_t bytes, off_t at),                                    \
    after_writing(file, real(file, data, bytes, at), at))                                                            \
  X(ssize_t, pwritev##WIDTH, (int file, const iovec* parts, int count, off_t at),                                    \
    after_writing(file, real(file, parts, count, at), at))                                                           \
  X(ssize_t, preadv##WIDTH##V2, (int file, const iovec* parts, int count, off_t at, int flags),                      \
    real(for_reading(file), parts, count, at, flags))                                                                \
  X(ssize_t, sendfile##WIDTH, (int to, int from, off_t* at, size_t bytes),                                           \
    real(for_any_use(to), for_reading(from), at, bytes))                                                             \
  X(int, fcntl##WIDTH, (int file, int command, void* argument),                                                      \
    real(command == F_DUPFD || command == F_DUPFD_CLOEXEC ? for_any_use(file) : file, command, argument))
#define HALYARD_DESCRIPTOR_CALLS(X)                                                                                \
  HALYARD_DESCRIPTOR_CALLS_OF(X, , 2)                                                                              \
  HALYARD_DESCRIPTOR_CALLS_OF(X, 64, v2)                                                                           \
  X(ssize_t, read, (int file, void* data, size_t bytes), real(for_reading(file), data, bytes))                     \
  X(ssize_t, __read_chk, (int file, void* data, size_t bytes, size_t room),                                        \
    real(for_reading(file), data, bytes, room))                                                                    \
  X(ssize_t, readv, (int file, const iovec* parts, int count), real(for_reading(file), parts, count))              \
  X(ssize_t, write, (int file, const void* data, size_t bytes), after_writing(file, real(file, data, bytes), -1))  \
  X(ssize_t, writev, (int file, const iovec* parts, int count), after_writing(file, real(file, parts, count), -1)) \
  X(ssize_t, copy_file_range, (int from, off_t* at, int to, off_t* to_at, size_t bytes, unsigned flags),           \
    real(for_reading(from), at, for_any_use(to), to_at, bytes, flags))                                             \
  X(ssize_t, splice, (int from, off_t* at, int to, off_t* to_at, size_t bytes, unsigned flags),                    \
    real(for_reading(from), at, for_any_use(to), to_at, bytes, flags))                                             \
  X(FILE*, fdopen, (int file, const char* mode),                                                                   \
    real(for_any_use(file, *mode == 'r' || std::strchr(mode, '+')), mode))                                         \
  X(int, dup, (int file), real(for_any_use(file)))                                                                 \
  X(int, dup2, (int file, int copy), real(for_any_use(file), for_closing(copy)))                                   \
  X(int, dup3, (int file, int copy, int flags), real(for_any_use(file), for_closing(copy), flags))                 \
  X(int, close, (int file), real(for_closing(file)))

namespace halyard::checkpoint {

struct Tracked {
  enum class State : uint32_t { kNone, kIdle, kBusy };

  std::atomic<State> state;   // whoever makes it busy owns the rest, and releases that again
  std::atomic<bool> is_read;  // or cannot be
  bool is_cut;
  std::atomic<int> process;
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

// Its number has been given to another file, so it was closed unseen.
inline void stop_tracking(int descriptor) {
  auto idle = Tracked::State::kIdle;
  if (is_tracked(descriptor) && tracked_descriptors[descriptor].process == getpid())
    tracked_descriptors[descriptor].state.compare_exchange_strong(idle, Tracked::State::kNone,
                                                                  std::memory_order_relaxed);
}

inline bool begin_to_track(int descriptor, const struct stat& facts, bool can_read) {
  if (static_cast<unsigned>(descriptor) >= kMostTrackedDescriptors) return false;
  Tracked& own = tracked_descriptors[descriptor];
  if (own.state.exchange(Tracked::State::kBusy, std::memory_order_acquire) == Tracked::State::kBusy) return false;
  own.is_read.store(!can_read, std::memory_order_relaxed);
  own.is_cut = false;
  own.process = getpid();
  own.device = facts.st_dev;
  own.found = Stamp::of(facts);
  own.written = {};
  own.state.store(Tracked::State::kIdle, std::memory_order_release);
  return true;
}

// `use` says whether to go on tracking. It is not called if another thread is at it.
[[gnu::noinline]] bool try_tracked(int descriptor, auto use) {
  const KeptErrno kept;
  Tracked& own = tracked_descriptors[descriptor];
  auto idle = Tracked::State::kIdle;
  if (!own.state.compare_exchange_strong(idle, Tracked::State::kBusy, std::memory_order_acquire)) return false;
  own.state.store(use(own) ? Tracked::State::kIdle : Tracked::State::kNone, std::memory_order_release);
  return true;
}

// The descriptor may have been closed unseen, and be another file's by now. So nothing is logged without this.
bool with_tracked(int descriptor, auto use) {
  return try_tracked(descriptor, [&](Tracked& own) {
    struct stat facts {};
    const bool is_same = facts_of_descriptor(descriptor, &facts) && facts.st_dev == own.device &&
                         facts.st_ino == own.found.inode && facts.st_nlink > 0;
    return is_same ? use(own, facts) : own.process != getpid();
  });
}

// For a call that has met another thread's, or that leads to others which do not show.
inline void log_untracked_use(FileEvent::How how, int descriptor) {
  const KeptErrno kept;
  struct stat facts {};
  if (facts_of_descriptor(descriptor, &facts) && S_ISREG(facts.st_mode) && facts.st_nlink > 0)
    log_at_descriptor({.how = how, .device = facts.st_dev, .found = Stamp::of(facts)}, descriptor);
}

inline void log_written(int descriptor, const Tracked& own, const struct stat& facts) {
  using enum FileEvent::How;
  FileEvent event = own.event(own.is_cut && own.written.covers(facts.st_size) ? kReplaced : kWrittenOver);
  event.extent = own.written;
  event.length = facts.st_size;
  event.made_at = nanoseconds_of(facts.st_ctim);
  event.time = own.written_at;
  if (!own.written.is_empty()) log_at_descriptor(event, descriptor);
}

inline int for_reading(int descriptor) {
  if (!is_tracked(descriptor) || tracked_descriptors[descriptor].is_read.load(std::memory_order_relaxed))
    return descriptor;
  const bool is_logged = with_tracked(descriptor, [=](Tracked& own, const struct stat& facts) {
    if (own.written.covers(facts.st_size)) log_written(descriptor, own, facts);
    log_at_descriptor({.how = FileEvent::How::kRead, .device = own.device, .found = Stamp::of(facts)}, descriptor);
    own.is_read.store(true, std::memory_order_relaxed);
    return true;
  });
  if (!is_logged) log_untracked_use(FileEvent::How::kRead, descriptor);
  return descriptor;
}

// A copy of it, or a stream, may do anything that it could.
inline int for_any_use(int descriptor, bool may_read = true) {
  if (may_read) for_reading(descriptor);
  if (is_tracked(descriptor)) log_untracked_use(FileEvent::How::kWritable, descriptor);
  return descriptor;
}

// So may another program.
inline void hand_on_descriptors() {
  for (int descriptor = 0; descriptor < static_cast<int>(kMostTrackedDescriptors); ++descriptor)
    if (is_tracked(descriptor) && syscall(SYS_fcntl, descriptor, F_GETFD) == 0) for_any_use(descriptor);
}

// `at` is -1 for the descriptor's own place. A write that meets another thread's is not counted, which only loses a
// proof. The C library's clock needs no system call, but a tool may have set it back.
inline ssize_t after_writing(int descriptor, ssize_t bytes, off_t at) {
  if (bytes <= 0 || !is_tracked(descriptor)) return bytes;
  const auto add = [=](Tracked& own) {
    const uint64_t low = at >= 0 ? at : syscall(SYS_lseek, descriptor, 0L, SEEK_CUR) - bytes;
    timespec time{};
    clock_gettime(CLOCK_MONOTONIC, &time);
    own.written.add(Extent::of(low, low + bytes));
    if (own.written_at < nanoseconds_of(time)) own.written_at = nanoseconds_of(time);
    return true;
  };
  bool is_first = false;
  try_tracked(descriptor, [&](Tracked& own) { return (is_first = own.written.is_empty()) || add(own); });
  if (!is_first) return bytes;
  with_tracked(descriptor, [&](Tracked& own, const struct stat&) {
    own.written_at = steady_time();
    add(own);
    FileEvent event = own.event(FileEvent::How::kUpdated);
    event.flags = own.written.low == own.found.length && at < 0 && own.written.low > 0 ? FileEvent::kAppends : 0;
    log_at_descriptor(event, descriptor);
    return true;
  });
  return bytes;
}

// A child of vfork shares the table, but not the descriptors.
inline int for_closing(int descriptor) {
  if (!is_tracked(descriptor)) return descriptor;
  with_tracked(descriptor, [=](const Tracked& own, const struct stat& facts) {
    if (own.process != getpid()) return true;
    log_written(descriptor, own, facts);
    return false;
  });
  return descriptor;
}

}  // namespace halyard::checkpoint
