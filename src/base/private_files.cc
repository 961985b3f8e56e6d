#include "base/private_files.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <chrono>
#include <climits>
#include <memory>

namespace halyard {

namespace fs = std::filesystem;

int require_success(int result) {
  if (result < 0) throw std::system_error(errno, std::generic_category());
  return result;
}

bool shows_absence(const std::system_error& error) {
  return error.code().value() == ENOENT || error.code().value() == ENOTDIR;
}

// Follows a path as the kernel would, but opens each part before it looks at it.
class Folder::Walk {
 public:
  enum class Missing { kFail, kMake };

  static Folder to(const fs::path& path, Missing missing) {
    Walk walk;
    walk.follow(fs::absolute(path), missing);
    return {std::move(walk.at_.descriptor_), path};
  }

  static Folder to_own(const fs::path& path, Missing missing) {
    Folder folder = to(path, missing);
    folder.require_own(status_of(folder.descriptor_).st_uid, "");
    return folder;
  }

 private:
  static constexpr int kMostLinks = 40;  // the kernel follows no more

  static struct stat status_of(const Fd& file) {
    struct stat status {};
    require_success(fstat(file.get(), &status));
    return status;
  }

  void follow(const fs::path& way, Missing missing) {
    for (auto part = way.begin(); part != way.end(); ++part) {
      if (part->empty()) continue;
      Fd next = open_part(*part);
      if (!next && errno == ENOENT && missing == Missing::kMake) {
        if (mkdirat(at_.get(), part->c_str(), std::next(part) == way.end() ? 0700 : 0777) != 0 && errno != EEXIST)
          require_success(-1);
        at_.sync();
        next = open_part(*part);
      }
      require_success(next.get());
      const struct stat status = status_of(next);
      if (S_ISLNK(status.st_mode)) {
        follow_link(next, status.st_uid, *part, missing);
      } else {
        enter(std::move(next), *part);
      }
    }
  }

  // Only O_DIRECTORY wakes an automounter.
  Fd open_part(const fs::path& name) const {
    const int folder = openat(at_.get(), name.c_str(), O_PATH | O_CLOEXEC | O_NOFOLLOW | O_DIRECTORY);
    if (folder >= 0 || errno != ENOTDIR) return Fd(folder);
    return Fd(openat(at_.get(), name.c_str(), O_PATH | O_CLOEXEC | O_NOFOLLOW));
  }

  // The owner of the open folder is trusted as root is, since in a user namespace root has some other number.
  bool trusts(uid_t owner) const { return owner == 0 || owner == geteuid() || owner == keeper_; }

  void enter(Fd folder, const fs::path& name) {
    const struct stat status = status_of(folder);
    if (!S_ISDIR(status.st_mode)) throw std::system_error(ENOTDIR, std::generic_category());
    const bool is_trusted = trusts(status.st_uid);
    if (!is_open_) keeper_ = status.st_uid;
    const bool is_wary_group = (status.st_mode & S_IWGRP) != 0 && (status.st_mode & S_ISVTX) != 0;
    is_open_ = (status.st_mode & S_IWOTH) != 0 || is_wary_group || (is_open_ && !is_trusted);
    at_ = {std::move(folder), at_.path_ / name};
  }

  // What a link leads to is never made: it may be on a disk that is not mounted.
  void follow_link(const Fd& link, uid_t owner, const fs::path& name, Missing missing) try {
    if (is_open_ && !trusts(owner)) at_.require_own(owner, name);
    if (++links_ > kMostLinks) throw std::system_error(ELOOP, std::generic_category());
    // One such as /proc/PID/root leads elsewhere than it says.
    if (struct statfs system{}; fstatfs(link.get(), &system) == 0 && system.f_type == PROC_SUPER_MAGIC)
      return enter(Fd(require_success(openat(at_.get(), name.c_str(), O_PATH | O_CLOEXEC))), name);
    std::string target(PATH_MAX, 0);
    target.resize(require_success(static_cast<int>(readlinkat(link.get(), "", target.data(), target.size()))));
    follow(target, Missing::kFail);
  } catch (const std::system_error& error) {
    if (missing == Missing::kMake && shows_absence(error)) throw std::system_error(ENOTDIR, std::generic_category());
    throw;
  }

  Folder at_{Fd(), {}};
  bool is_open_ = false;
  uid_t keeper_ = 0;
  int links_ = 0;
};

Folder Folder::reach(const fs::path& path) { return Walk::to(path, Walk::Missing::kFail); }
Folder Folder::reach_own(const fs::path& path) { return Walk::to_own(path, Walk::Missing::kFail); }
Folder Folder::make_own(const fs::path& path) { return Walk::to_own(path, Walk::Missing::kMake); }

// A network file system may give this process's files to another user, as NFS does with root's. A new file shows whom.
// An empty `name` stands for the folder itself.
Fd open_by_own_links(const fs::path& path, int flags) {
  constexpr int kMostLinksInARow = 8;
  fs::path way = fs::absolute(path);
  for (int links = 0; links < kMostLinksInARow; ++links) {
    const Folder folder = Folder::reach(way.parent_path());
    const std::string name = way.filename();
    struct statfs system {};
    const bool is_of_the_kernel = fstatfs(folder.get(), &system) == 0 && system.f_type == PROC_SUPER_MAGIC;
    const int file = openat(folder.get(), name.c_str(), flags | O_CLOEXEC | (is_of_the_kernel ? 0 : O_NOFOLLOW), 0666);
    if (file >= 0 || errno != ELOOP) return Fd(require_success(file));
    const Fd link(require_success(openat(folder.get(), name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC)));
    struct stat of_link {};
    struct stat of_folder {};
    require_success(fstat(link.get(), &of_link));
    require_success(fstat(folder.get(), &of_folder));
    if (of_link.st_uid != 0 && of_link.st_uid != geteuid() && (of_folder.st_mode & (S_IWGRP | S_IWOTH)) != 0)
      throw std::system_error(EACCES, std::generic_category(), "another user owns the link " + way.string());
    std::string target(PATH_MAX, 0);
    target.resize(require_success(static_cast<int>(readlinkat(link.get(), "", target.data(), target.size()))));
    way = way.parent_path() / target;
  }
  throw std::system_error(ELOOP, std::generic_category());
}

void Folder::require_own(uid_t owner, const fs::path& name) const {
  if (owner == geteuid()) return;
  const auto moment = std::chrono::steady_clock::now().time_since_epoch().count();
  const fs::path probe = (name.empty() ? ".." : name.parent_path()) / fmt::format("owner-{}-{}", gettid(), moment);
  const Fd file(openat(get(), probe.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC | O_NONBLOCK | O_NOFOLLOW, 0600));
  struct stat own {};
  const bool is_own = file && fstat(file.get(), &own) == 0 && own.st_uid == owner;
  if (file) unlinkat(get(), probe.c_str(), 0);
  if (!is_own)
    throw std::system_error(EACCES, std::generic_category(),
                            "another user owns " + (name.empty() ? path_ : path_ / name).string());
}

std::vector<std::string> Folder::names() const {
  Fd readable(openat(get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(readable ? fdopendir(readable.get()) : nullptr, closedir);
  if (listing) readable.release();
  std::vector<std::string> names;
  while (listing) {
    errno = 0;
    const dirent* entry = readdir(listing.get());
    if (!entry) break;
    if (const std::string_view name = entry->d_name; name != "." && name != "..") names.emplace_back(name);
  }
  if (const int error = errno) throw std::system_error(error, std::generic_category(), "cannot list " + path_.string());
  return names;
}

bool Folder::has_own(const std::string& name) const {
  struct stat status {};
  for (const int flags : {AT_SYMLINK_NOFOLLOW, 0}) {
    const int result = fstatat(get(), name.c_str(), &status, flags);
    if (result != 0 && (errno == ENOENT || errno == ENOTDIR)) return false;
    require_success(result);
    require_own(status.st_uid, name);
    if (!S_ISLNK(status.st_mode)) break;
  }
  return true;
}

std::vector<std::string> Folder::own_names() const {
  std::vector<std::string> found = names();
  std::erase_if(found, [&](const std::string& name) { return !has_own(name); });
  return found;
}

int open_without_hanging(int folder, const char* name, int flags) {
  int opened = openat(folder, name, flags | O_CLOEXEC | O_NONBLOCK, 0600);
  if (opened >= 0 || errno != EWOULDBLOCK) return opened;
  do opened = openat(folder, name, flags | O_CLOEXEC, 0600);
  while (opened < 0 && errno == EINTR);
  return opened;
}

Fd Folder::open(const fs::path& name, int flags) const {
  Fd opened(require_success(open_without_hanging(get(), name.c_str(), flags)));
  struct stat status {};
  require_success(fstat(opened.get(), &status));
  require_own(status.st_uid, name);
  return opened;
}

void Folder::sync(const fs::path& by_way_of) const {
  const Fd readable(require_success(openat(get(), by_way_of.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)));
  if (fsync(readable.get()) != 0 && errno != EINVAL) require_success(-1);  // some file systems have no such operation
}

std::vector<std::string> list_privately(const fs::path& folder) try {
  return Folder::reach_own(folder).own_names();
} catch (const std::system_error& error) {
  if (shows_absence(error)) return {};
  throw;
}

Fd open_privately(const fs::path& file, int flags) {
  return Folder::reach_own(fs::absolute(file).parent_path()).open(file.filename(), flags);
}

}  // namespace halyard
