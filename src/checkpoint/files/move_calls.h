// The C library's calls that give a file another name. To rename a folder is to rename each file within it. Both
// libraries have this.
#pragma once

#include <dirent.h>

#include <cstddef>

#include "checkpoint/files/open_calls.h"

// The rows are as in HALYARD_OPEN_CALLS.
#define HALYARD_MOVE_CALLS(X)                                                                                    \
  X(int, rename, (const char* from, const char* to), Move(AT_FDCWD, from, AT_FDCWD, to).renamed(real(from, to))) \
  X(int, renameat, (int at, const char* from, int to_at, const char* to),                                        \
    Move(at, from, to_at, to).renamed(real(at, from, to_at, to)))                                                \
  X(int, renameat2, (int at, const char* from, int to_at, const char* to, unsigned flags),                       \
    Move(at, from, to_at, to).renamed(real(at, from, to_at, to, flags), flags))                                  \
  X(int, link, (const char* from, const char* to), Move(AT_FDCWD, from, AT_FDCWD, to).linked(real(from, to)))    \
  X(int, linkat, (int at, const char* from, int to_at, const char* to, int flags),                               \
    Move(at, from, to_at, to).linked(real(at, from, to_at, to, flags)))

namespace halyard::checkpoint {

// `visit` gets each regular file's path below `name`, of which `below` has the first `bytes`.
void walk_files(int at, const char* name, char* below, size_t bytes, auto visit) {
  const Named own = Named::of(at, name, AT_SYMLINK_NOFOLLOW);
  if (own.kind == S_IFREG) visit(std::string_view(below, bytes), own);
  if (own.kind != S_IFDIR) return;
  const int folder = static_cast<int>(syscall(SYS_openat, at, name, O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  alignas(dirent64) char entries[512];
  long count = 0;
  while (open_log->is_full.load(std::memory_order_relaxed) == 0 &&
         (count = syscall(SYS_getdents64, folder, entries, sizeof entries)) > 0)
    for (long place = 0; place < count;) {
      const char* const each = entries + place + offsetof(dirent64, d_name);
      place += reinterpret_cast<const dirent64*>(entries + place)->d_reclen;
      if (std::strcmp(each, ".") == 0 || std::strcmp(each, "..") == 0) continue;
      if (bytes + std::strlen(each) + 2 > PATH_MAX)
        open_log->is_full.store(1, std::memory_order_relaxed);
      else
        walk_files(folder, each, below, stpcpy(stpcpy(below + bytes, "/"), each) - below, visit);
    }
  if (count < 0) open_log->is_full.store(1, std::memory_order_relaxed);
  syscall(SYS_close, folder);
}

// It looks at both names as it is made, and so before the call.
class Move {
 public:
  Move(int at, const char* from, int to_at, const char* to) : source_(at, from), target_(to_at, to) {}

  int renamed(int result, unsigned flags = 0) const {
    const bool is_missing = result != 0 && errno == ENOENT && source_.found.kind == 0;
    if (is_missing) source_.log(FileEvent::How::kRead);
    if (is_missing) source_.log(FileEvent::How::kRemoved);
    if (result == 0 && (flags & RENAME_EXCHANGE) != 0) return log_exchange(), 0;
    return log(result, 0);
  }

  // A file with no name of its own, as from O_TMPFILE, is linked through a descriptor.
  int linked(int result) const {
    if (result != 0 && errno == ENOENT && source_.found.kind == 0) source_.log(FileEvent::How::kRead);
    if (result != 0 || source_.found.kind == S_IFREG) return log(result, FileEvent::kKeepsSource);
    if (Named::of(target_.at, target_.name, AT_SYMLINK_NOFOLLOW).kind == S_IFREG)
      target_.log(FileEvent::How::kReplaced);
    return 0;
  }

 private:
  struct Place {
    Place(int folder, const char* path) : at(folder), name(path), found(Named::of(at, name, AT_SYMLINK_NOFOLLOW)) {}
    void log(FileEvent::How how) const { found.log(how, at, name); }

    int at;
    const char* name;
    Named found;
  };

  int log(int result, uint16_t flags) const {
    const int error = result == 0 ? 0 : errno;
    if (error == EEXIST || (error == ENOENT && source_.found.kind == 0))
      target_.found.log_as_made_before(target_.at, target_.name);
    if (error == 0) log_files(source_, target_, flags);
    if (error == EXDEV || (error == 0 && source_.found.kind == S_IFDIR))
      log_move(source_, target_, error == 0 ? FileEvent::kIsFolder : FileEvent::kHasFailed,
               [](auto add) { add("", Named()); });
    return result;
  }

  // Neither counts as replaced before both have been read.
  void log_exchange() const {
    log_files(target_, source_, FileEvent::kIsOnlyRead);
    log(0, 0);
    log_files(target_, source_, 0);
  }

  static void log_files(const Place& from, const Place& to, uint16_t flags) {
    if (from.found.kind == S_IFREG) log_move(from, to, flags, [&](auto add) { add("", Named::of(to.at, to.name, 0)); });
    if (from.found.kind == S_IFDIR)
      log_move(from, to, flags,
               [&](auto add) { walk_files(to.at, to.name, static_cast<char*>(alloca(PATH_MAX)), 0, add); });
  }

  static void log_move(const Place& from, const Place& to, uint16_t flags, auto for_each_file) {
    const KeptErrno kept;
    if (!open_log) return;
    with_path_of(from.at, from.name, [&](std::string_view old_path) {
      with_path_of(to.at, to.name, [&](std::string_view new_path) {
        for_each_file([&](std::string_view below, const Named& file) {
          FileEvent event{
              .how = FileEvent::How::kMoved, .flags = flags, .device = file.device, .found = to.found.stamp};
          event.made_at = file.stamp.changed_at;
          event.source = below.empty() ? from.found.stamp : file.stamp;
          open_log->add(event, {old_path, below, {"\0", 1}, new_path, below});
        });
      });
    });
  }

  const Place source_, target_;
};

}  // namespace halyard::checkpoint
