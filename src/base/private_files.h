// Using folders that only this user may have filled. A checksum has no key, so it does not show who wrote a file.
// Each function throws std::system_error, and takes nothing but ENOENT and ENOTDIR for absence.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <system_error>
#include <vector>

#include "base/handles.h"

namespace halyard {

// Returns the result of a system call, unless it has failed.
int require_success(int result);
bool shows_absence(const std::system_error& error);

// A folder that was reached through no link that anyone could have planted: another user's, in a folder that all can
// write to, or a sticky one that a group can, or in another user's folder below one. Such a link could lead to this
// user's own files of another run. The folder is held by a descriptor, since a path could be changed once checked.
class Folder {
 public:
  static Folder reach(const std::filesystem::path& path);
  // These two also throw if it is another user's. The second makes it, open only to this user, if it is missing.
  static Folder reach_own(const std::filesystem::path& path);
  static Folder make_own(const std::filesystem::path& path);

  // For the system calls that take a name relative to a folder.
  int get() const { return descriptor_.get(); }
  // libstdc++'s directory_iterator would end the process if memory ran out.
  std::vector<std::string> names() const;
  // Throws if one of them, or what it links to, is another user's.
  std::vector<std::string> own_names() const;
  // Throws if the file is missing or another user's. With O_CREAT in `flags`, only this user can read a new file.
  Fd open(const std::filesystem::path& name, int flags) const;
  // A new name survives a power loss only once its folder has been synced.
  void sync(const std::filesystem::path& by_way_of = ".") const;

 private:
  class Walk;
  Folder(Fd descriptor, std::filesystem::path path) : descriptor_(std::move(descriptor)), path_(std::move(path)) {}
  void require_own(uid_t owner, const std::filesystem::path& name) const;
  bool has_own(const std::string& name) const;

  Fd descriptor_;
  std::filesystem::path path_;  // for messages
};

// Opens a log or the like, which any user may read, by way of no link that another user has made. `flags` are open's.
Fd open_by_own_links(const std::filesystem::path& path, int flags);

inline std::vector<std::string> names_in(const std::filesystem::path& folder) { return Folder::reach(folder).names(); }
// Folder::own_names of one of this user's folders, or none if it is missing.
std::vector<std::string> list_privately(const std::filesystem::path& folder);
// Folder::open, in one of this user's folders.
Fd open_privately(const std::filesystem::path& file, int flags);

// As openat. It does not wait for a pipe's other end, but does for a lease to be given up, to which the kernel sets a
// limit.
int open_without_hanging(int folder, const char* name, int flags);

}  // namespace halyard
