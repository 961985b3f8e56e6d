// The log to which a rank and its children add what they do to files. It is System V memory, which needs no descriptor
// and no /proc, and which no limit on files' sizes touches. Adding takes no lock, and is safe in a signal handler and
// in a child of vfork. The children's preloaded library has this too, and calls nothing that an old C library lacks.
#pragma once

#include <alloca.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <climits>
#include <cstring>
#include <ctime>
#include <initializer_list>
#include <string_view>

#include "checkpoint/files/file_event.h"

namespace halyard::checkpoint {

inline int64_t steady_time() {
  timespec time{};
  syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
  return nanoseconds_of(time);
}

using Pieces = std::initializer_list<std::string_view>;

struct OpenLog {
  static constexpr const char* kVariable = "_HALYARD_OPEN_LOG";  // has the memory's number, and `token`
  static constexpr size_t kRecentEvents = 1024;

  // Its path follows it. It is all zeros until it is written, and again once it has been read.
  struct Record {
    std::atomic<uint64_t> bytes;  // with the path and its padding. It releases the rest.
    uint64_t path_bytes;
    FileEvent event;
  };

  // None of these publishes anything.
  uint64_t token, room;
  // The rank counts it up at each checkpoint call. So it is the same at all ranks that are in the same step.
  std::atomic<uint64_t> tick;
  std::atomic<uint64_t> is_full;  // an event has been dropped
  std::atomic<uint64_t> recent[kRecentEvents];
  std::atomic<uint64_t> used;  // when the reader sets it back, that releases the zeros

  Record* record_at(uint64_t place) { return reinterpret_cast<Record*>(reinterpret_cast<char*>(this + 1) + place); }

  // Within a tick only the first event of each kind matters, so a loop that opens one file fills no memory.
  bool is_repeat(const FileEvent& event, Pieces path) {
    using enum FileEvent::How;
    if (event.how == kWrittenOver || event.how == kStarting || event.how == kStarted) return false;
    uint64_t key = event.tick << 20 | static_cast<uint64_t>(event.how) << 16 | event.flags;
    for (const std::string_view piece : path)
      for (const unsigned char letter : piece) {
        key = (key ^ letter) * 0x9e3779b97f4a7c15;
        key ^= key >> 29;
      }
    return recent[key % kRecentEvents].exchange(key, std::memory_order_relaxed) == key;
  }

  void add(FileEvent event, Pieces path) {
    event.tick = tick.load(std::memory_order_relaxed);
    if (is_full.load(std::memory_order_relaxed) != 0 || is_repeat(event, path)) return;
    if (event.time == 0) event.time = steady_time();
    size_t path_bytes = 0;
    for (const std::string_view piece : path) path_bytes += piece.size();
    const uint64_t bytes = (sizeof(Record) + path_bytes + 7) / 8 * 8;
    const uint64_t place = used.fetch_add(bytes, std::memory_order_acquire);
    if (place + bytes > room) return is_full.store(1, std::memory_order_relaxed);
    Record* const record = record_at(place);
    record->path_bytes = path_bytes;
    record->event = event;
    void* end = record + 1;
    for (const std::string_view piece : path) end = mempcpy(end, piece.data(), piece.size());
    record->bytes.store(bytes, std::memory_order_release);
  }
};

// Each of the two libraries has its own. It is set before the program runs, and may be null.
[[gnu::visibility("hidden")]] inline constinit OpenLog* open_log = nullptr;

// A watched call must leave errno as the real one has.
class KeptErrno {
 public:
  KeptErrno() = default;
  KeptErrno(const KeptErrno&) = delete;
  ~KeptErrno() { errno = value_; }

 private:
  const int value_ = errno;
};

inline bool facts_of_descriptor(long descriptor, struct stat* facts) {
  return syscall(SYS_fstat, descriptor, facts) == 0;
}

// Returns the length, which is `room` if it may be cut short, and 0 if there is no path.
inline size_t put_path_of(long descriptor, char* path, size_t room) {
  char link[48];
  char* end = stpcpy(link, descriptor == AT_FDCWD ? "/proc/thread-self/cwd" : "/proc/thread-self/fd/");
  long power = 1;
  while (descriptor / power >= 10) power *= 10;
  for (; descriptor >= 0 && power != 0; power /= 10) *end++ = static_cast<char>('0' + descriptor / power % 10);
  *end = 0;
  const long bytes = syscall(SYS_readlinkat, AT_FDCWD, link, path, room);
  return bytes > 0 ? bytes : 0;
}

// Likewise for a file that may be missing. To close any other kind of descriptor would drop this process's locks.
inline size_t put_path_of(int at, const char* name, char* path, size_t room) {
  size_t name_bytes = std::strlen(name);
  if (name_bytes >= room) return room;
  while (name_bytes > 1 && name[name_bytes - 1] == '/') --name_bytes;
  const char* const slash = static_cast<const char*>(memrchr(name, '/', name_bytes));
  size_t folder_bytes = slash ? slash + 1 - name : 0;
  *static_cast<char*>(mempcpy(path, name, folder_bytes)) = 0;
  const long folder = slash ? syscall(SYS_openat, at, path, O_PATH | O_CLOEXEC) : -1;
  if (folder < 0) folder_bytes = *name == '/';
  size_t bytes = folder < 0 && *name == '/' ? 0 : put_path_of(folder < 0 ? at : folder, path, room);
  if (folder >= 0) syscall(SYS_close, folder);
  if (bytes == 1) bytes = 0;
  if (bytes + 1 + name_bytes - folder_bytes >= room) return room;
  path[bytes++] = '/';
  std::memcpy(path + bytes, name + folder_bytes, name_bytes - folder_bytes);
  return bytes + name_bytes - folder_bytes;
}

// A signal handler's stack may have no room for the longest path, so only that takes it.
[[gnu::noinline]] void with_path(auto put_path, auto use) {
  for (const size_t room : {size_t{256}, size_t{2} * PATH_MAX}) {
    char* const path = static_cast<char*>(alloca(room));
    const size_t bytes = put_path(path, room);
    if (bytes == room) continue;
    if (bytes == 0 || *path != '/') return open_log->is_full.store(1, std::memory_order_relaxed);
    if (bytes > 6 && (std::memcmp(path, "/proc/", 6) == 0 || std::memcmp(path, "/sys/", 5) == 0)) return;
    return use(std::string_view(path, bytes));
  }
}

inline void log_at_descriptor(const FileEvent& event, int descriptor) {
  with_path([=](char* path, size_t room) { return put_path_of(descriptor, path, room); },
            [&](std::string_view path) { open_log->add(event, {path}); });
}

void with_path_of(int at, const char* name, auto use) {
  with_path([=](char* path, size_t room) { return put_path_of(at, name, path, room); }, use);
}

}  // namespace halyard::checkpoint
