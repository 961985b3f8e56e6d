// The C library's calls that open, cut or remove a file, and what each adds to the log. Both libraries have
// this.
#pragma once

#include <utility>

#include "checkpoint/files/descriptor_calls.h"

// Each row has the result, the name, the parameters, and an expression that makes the `real` call and logs it.
#define HALYARD_OPEN_CALLS_OF(X, WIDTH)                                                                         \
  X(int, open##WIDTH, (const char* path, int flags, mode_t mode),                                               \
    Opening(AT_FDCWD, path, flags, mode).of([&] { return real(path, flags, mode); }))                           \
  X(int, openat##WIDTH, (int at, const char* path, int flags, mode_t mode),                                     \
    Opening(at, path, flags, mode).of([&] { return real(at, path, flags, mode); }))                             \
  X(int, __open##WIDTH##_2, (const char* path, int flags),                                                      \
    Opening(AT_FDCWD, path, flags).of([&] { return real(path, flags); }))                                       \
  X(int, __openat##WIDTH##_2, (int at, const char* path, int flags),                                            \
    Opening(at, path, flags).of([&] { return real(at, path, flags); }))                                         \
  X(int, creat##WIDTH, (const char* path, mode_t mode),                                                         \
    Opening(AT_FDCWD, path, O_WRONLY | O_TRUNC).of([&] { return real(path, mode); }))                           \
  X(FILE*, fopen##WIDTH, (const char* path, const char* mode),                                                  \
    Opening(AT_FDCWD, path, flags_of_mode(mode)).of([&] { return real(path, mode); }))                          \
  X(FILE*, freopen##WIDTH, (const char* path, const char* mode, FILE* old),                                     \
    Opening(AT_FDCWD, path, flags_of_mode(mode)).of([&] { return real(path, mode, old); }))                     \
  X(int, mkstemp##WIDTH, (char* name), Opening::temporary().of([&] { return real(name); }))                     \
  X(int, mkstemps##WIDTH, (char* name, int kept), Opening::temporary().of([&] { return real(name, kept); }))    \
  X(int, mkostemp##WIDTH, (char* name, int flags), Opening::temporary().of([&] { return real(name, flags); }))  \
  X(int, ftruncate##WIDTH, (int file, off_t length), cutting(file, length, [&] { return real(file, length); })) \
  X(int, truncate##WIDTH, (const char* path, off_t length), cutting(path, length, [&] { return real(path, length); }))
#define HALYARD_OPEN_CALLS(X)                                                                                        \
  HALYARD_OPEN_CALLS_OF(X, )                                                                                         \
  HALYARD_OPEN_CALLS_OF(X, 64)                                                                                       \
  X(int, remove, (const char* path), removing(AT_FDCWD, path, [&] { return real(path); }))                           \
  X(int, unlink, (const char* path), removing(AT_FDCWD, path, [&] { return real(path); }))                           \
  X(int, unlinkat, (int at, const char* path, int flags), removing(at, path, [&] { return real(at, path, flags); })) \
  X(int, mkdir, (const char* path, mode_t mode),                                                                     \
    after_making_folder(real(path, mode), mode == S_IRWXU ? path : nullptr))                                         \
  X(char*, mkdtemp, (char* name), after_making_folder(real(name)))

namespace halyard::checkpoint {

inline int flags_of_mode(const char* mode) {
  const int access = std::strchr(mode, '+') ? O_RDWR : *mode == 'r' ? O_RDONLY : O_WRONLY;
  return access | (*mode == 'w' ? O_TRUNC : *mode == 'a' ? O_APPEND : 0);
}

// What a name leads to, before a call changes that.
struct Named {
  mode_t kind = 0;  // or 0 if it is missing
  uint64_t device = 0;
  Stamp stamp{};

  [[gnu::noinline]] static Named of(int at, const char* name, int flags) {
    const KeptErrno kept;
    struct stat facts {};
    if (!open_log || syscall(SYS_newfstatat, at, name, &facts, flags) != 0) return {};
    return {facts.st_mode & S_IFMT, facts.st_dev, Stamp::of(facts)};
  }
  void log(FileEvent::How how, int at, const char* name) const {
    const KeptErrno kept;
    const FileEvent event{.how = how, .device = device, .found = stamp};
    if (open_log && name && *name) with_path_of(at, name, [&](std::string_view path) { open_log->add(event, {path}); });
  }
  void log_as_made_before(int at, const char* name) const {
    if (kind == S_IFREG) log(FileEvent::How::kMadeBefore, at, name);
  }
};

// It reads no byte for the program through what it is opening. That publishes nothing.
[[gnu::visibility("hidden")]] inline constinit std::atomic<long> thread_that_only_writes = 0;

class Opening {
 public:
  Opening(int at, const char* name, int flags, mode_t mode = 0) : at_(at), name_(name), flags_(flags), mode_(mode) {}
  static Opening temporary() { return {AT_FDCWD, nullptr, O_RDWR | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR}; }

  auto of(auto open) {
    if ((flags_ & O_TRUNC) != 0) emptied_ = Named::of(at_, name_, 0).stamp;
    const auto result = open();
    if (open_log && (flags_ & (O_PATH | O_DIRECTORY)) == 0) log(result);
    return result;
  }
  // For a descriptor that a child has inherited.
  void log_untracked(int descriptor) const { log(descriptor, false); }

 private:
  void log(int descriptor) const { log(descriptor, true); }
  void log(FILE* stream) const { log(stream ? fileno(stream) : -1, false); }  // its reads and writes do not show

  [[gnu::noinline]] void log(int descriptor, bool can_track) const {
    using enum FileEvent::How;
    const int access = flags_ & O_ACCMODE;
    if (descriptor < 0 && errno == ENOENT && access == O_RDONLY) Named().log(kRead, at_, name_);
    if (descriptor < 0 && errno == EEXIST && name_) Named::of(at_, name_, 0).log_as_made_before(at_, name_);
    const KeptErrno kept;
    struct stat facts {};
    if (descriptor < 0 || !facts_of_descriptor(descriptor, &facts) || !S_ISREG(facts.st_mode) || facts.st_nlink == 0)
      return;
    stop_tracking(descriptor);
    FileEvent event{.how = kRead, .device = facts.st_dev, .found = Stamp::of(facts)};
    const bool is_new = (flags_ & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL), appends = (flags_ & O_APPEND) != 0;
    if (is_new || (flags_ & O_TRUNC) != 0) {
      event.how = kReplaced;
      event.made_at = std::exchange(event.found, emptied_).changed_at;
      if (is_new && (mode_ & ACCESSPERMS) == (S_IRUSR | S_IWUSR)) event.flags = FileEvent::kIsPrivate;
    } else if (access != O_RDONLY) {
      const long writer = thread_that_only_writes.load(std::memory_order_relaxed);
      const bool can_read = access == O_RDWR && (writer == 0 || writer != syscall(SYS_gettid));
      const bool is_tracked = can_track && !appends && begin_to_track(descriptor, facts, can_read);
      if (can_read && !is_tracked) log_at_descriptor(event, descriptor);
      event.how = kWritable;
      event.flags = appends ? FileEvent::kAppends : is_tracked ? FileEvent::kIsTracked : 0;
    }
    if (facts.st_nlink > 1) event.flags |= FileEvent::kHasLinks;
    log_at_descriptor(event, descriptor);
  }

  int at_;
  const char* name_;
  int flags_;
  mode_t mode_;
  Stamp emptied_;
};

int cutting(int descriptor, off_t length, auto cut) {
  using enum FileEvent::How;
  struct stat facts {};
  const bool is_named =
      open_log && facts_of_descriptor(descriptor, &facts) && S_ISREG(facts.st_mode) && facts.st_nlink > 0;
  if (const int result = cut(); result != 0 || !is_named) return result;
  const KeptErrno kept;
  FileEvent event{.how = length == 0 ? kReplaced : kUpdated, .device = facts.st_dev, .found = Stamp::of(facts)};
  if (facts.st_nlink > 1) event.flags = FileEvent::kHasLinks;
  log_at_descriptor(event, descriptor);
  if (is_tracked(descriptor))
    with_tracked(descriptor, [](Tracked& own, const struct stat&) { return own.is_cut = true; });
  return 0;
}

int cutting(const char* name, off_t length, auto cut) {
  const Named file = Named::of(AT_FDCWD, name, 0);
  if (const int result = cut(); result != 0) return result;
  file.log(length == 0 ? FileEvent::How::kReplaced : FileEvent::How::kUpdated, AT_FDCWD, name);
  return 0;
}

// A repeated step finds that the lost one has removed the file already.
int removing(int at, const char* name, auto remove) {
  const Named file = Named::of(at, name, AT_SYMLINK_NOFOLLOW);
  const int result = remove();
  if (result == 0 ? file.kind == S_IFREG : errno == ENOENT) file.log(FileEvent::How::kRemoved, at, name);
  return result;
}

// `name` is null unless the folder is private.
inline int after_making_folder(int result, const char* name) {
  if (result == 0) Named().log(FileEvent::How::kPrivateFolder, AT_FDCWD, name);
  return result;
}

inline char* after_making_folder(char* name) {
  after_making_folder(0, name);
  return name;
}

}  // namespace halyard::checkpoint
