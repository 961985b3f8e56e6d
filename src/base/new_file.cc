#include "base/new_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/limits.h>
#include <sys/file.h>
#include <sys/utsname.h>
#include <sys/xattr.h>
#include <unistd.h>
#include <xxhash.h>

#include <random>
#include <vector>

namespace halyard {
namespace {

constexpr const char* kAccessList = "system.posix_acl_access";

constexpr std::chrono::minutes kSurelyIdle{10};

std::string digest_in_hex(std::string_view text) {
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

// A writer holds a lock on its unfinished file. Another machine's lock may not show, so its file must also lie idle, or
// be in the way.
void remove_abandoned_files(const std::filesystem::path& folder, const std::string& prefix, const std::string& machine,
                            bool lacks_room) {
  std::error_code unlisted;
  for (const auto& entry : std::filesystem::directory_iterator(folder, unlisted)) {
    if (!entry.path().filename().native().starts_with(prefix)) continue;
    const bool is_own = entry.path().filename().native().starts_with(prefix + machine);
    if (!is_own && !lacks_room && entry.last_write_time(unlisted) > std::chrono::file_clock::now() - kSurelyIdle)
      continue;
    const int file = open(entry.path().c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
    if (file < 0) continue;
    if (flock(file, LOCK_EX | LOCK_NB) == 0) unlink(entry.path().c_str());
    close(file);
  }
}

}  // namespace

// Its room is taken at once, so that a full disk shows before any work, and never as a fault in a mapping.
NewFile::NewFile(const std::filesystem::path& path, size_t bytes) : NewFile(path) {
  struct stat old {};
  const bool replaces = stat(path.c_str(), &old) == 0;
  if (replaces ? access(path.c_str(), W_OK) != 0 : errno != ENOENT) fail_to_write(errno);
  if (path.empty()) fail_to_write(ENOENT);
  for (target_ = absolute(path); is_symlink(target_);) target_ = target_.parent_path() / read_symlink(target_);

  utsname system{};
  uname(&system);
  const std::string prefix = fmt::format(".halyard-{}-", digest_in_hex(target_.filename().native()));
  const std::string machine = digest_in_hex(system.nodename);
  remove_abandoned_files(target_.parent_path(), prefix, machine, false);
  do {  // another writer may take it for abandoned before it is locked
    if (file_ >= 0) close(file_);
    unfinished_ = target_.parent_path() / fmt::format("{}{}-{:08x}.new", prefix, machine, std::random_device()());
    file_ = open(unfinished_.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, replaces ? 0600 : 0666);
    if (file_ < 0) fail_to_write(errno);
  } while (flock(file_, LOCK_EX) == 0 && !exists(unfinished_));

  if (replaces) take_permissions(old);
  const auto take_room = [&] { return bytes == 0 ? 0 : posix_fallocate(file_, 0, static_cast<off_t>(bytes)); };
  int reason = take_room();
  if (reason == ENOSPC || reason == EDQUOT) {
    remove_abandoned_files(target_.parent_path(), prefix, machine, true);
    reason = take_room();
  }
  if (reason != 0) fail_to_write(reason);
}

NewFile::~NewFile() {
  if (file_ < 0) return;
  close(file_);  // NFS would keep an open file under another name
  if (!unfinished_.empty()) unlink(unfinished_.c_str());
}

// Where the system refuses one of these, the file is left less open than the old one was, and never more.
void NewFile::take_permissions(const struct stat& old) const {
  const bool has_group = fchown(file_, old.st_uid, old.st_gid) == 0 || fchown(file_, -1, old.st_gid) == 0;
  std::vector<char> list(XATTR_SIZE_MAX);
  const ssize_t length = getxattr(target_.c_str(), kAccessList, list.data(), list.size());
  fremovexattr(file_, kAccessList);  // the folder may have given it one
  const bool is_alike = has_group && (length <= 0 || fsetxattr(file_, kAccessList, list.data(), length, 0) == 0);
  fchmod(file_, old.st_mode & (is_alike ? 0777 : 0707));
}

void NewFile::fail_to_write(int reason) const { throw WriteError(path_, reason); }

// The disk starts at once, so that it works while the next bytes are gathered.
void NewFile::append(std::span<const std::byte> bytes) const {
  for (ssize_t written = 0; !bytes.empty(); bytes = bytes.subspan(std::max<ssize_t>(written, 0)))
    if (written = write(file_, bytes.data(), bytes.size()); written < 0 && errno != EINTR) fail_to_write(errno);
  sync_file_range(file_, 0, 0, SYNC_FILE_RANGE_WRITE);
}

void NewFile::commit() {
  if (fsync(file_) != 0 || rename(unfinished_.c_str(), target_.c_str()) != 0) fail_to_write(errno);
  unfinished_.clear();
  sync_name(target_);
}

// A folder that may not be read cannot be synced, and some file systems sync none.
void sync_name(const std::filesystem::path& path) {
  const int folder = open(absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC);
  const int reason = folder >= 0 && fsync(folder) == 0 ? 0 : errno;
  if (folder >= 0) close(folder);
  if (reason != 0 && reason != EACCES && reason != EINVAL) throw WriteError(path, reason);
}

}  // namespace halyard
