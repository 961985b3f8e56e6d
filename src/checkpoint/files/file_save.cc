#include "checkpoint/files/file_save.h"

#include <fcntl.h>

#include <filesystem>
#include <set>

#include "base/older_systems.h"
#include "base/threads.h"
#include "checkpoint/files/descriptor_facts.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

// What earlier saves have synced. It is never destroyed, since an exit handler may save.
struct SyncedFiles {
  struct Synced {
    ino_t inode = 0;
    std::pair<time_t, long> change{};  // zero if a later change might get the same time
  };
  std::mutex mutex;  // held throughout a save's syncs, so that none relies on another's that is unfinished
  std::map<std::string, Synced> by_name;
};
SyncedFiles& synced_files() {
  static auto* const files = new SyncedFiles;
  return *files;
}

// Some kinds of file cannot be synced. EROFS is no such excuse: ext4 gives it for data that it has given up.
int error_of_sync(long result) { return result == 0 || errno == EINVAL ? 0 : errno; }

// It may have gone, or may only be written.
int error_of_opening() { return errno == ENOENT || errno == ENOTDIR || errno == EACCES ? 0 : errno; }

int sync_path(const std::string& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  return file ? error_of_sync(fsync(file.get())) : error_of_opening();
}

// The program may have opened one again, and to close ours would drop its locks. But a lock belongs to a table of
// descriptors, and from Linux 5.9 on a thread can have an empty one of its own.
int sync_closed_files(std::span<const std::string> names) {
  if (names.empty()) return 0;
  int error = 0;
  start_thread("halyard-sync", [&] {
    constexpr unsigned kUnshare = 2;
    syscall(SYS_close_range, 0U, ~0U, kUnshare);
    for (const std::string& name : names) {
      const long file = syscall(SYS_openat, AT_FDCWD, path_of_file(name).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
      error = std::max(error, file < 0 ? error_of_opening() : error_of_sync(syscall(SYS_fsync, file)));
      if (file >= 0) syscall(SYS_close, file);
    }
  }).join();
  return error;
}

// It uses the program's own descriptor, since closing another would drop the program's locks. The program may close it
// at any moment.
int sync_open_file(const SeenFile& file, std::vector<std::string>& closed) {
  const int error = error_of_sync(syscall(SYS_fdatasync, file.descriptor));
  struct stat facts {};
  const bool is_same = stat_any_descriptor(file.descriptor, &facts) == 0 && facts.st_dev == file.facts.st_dev &&
                       facts.st_ino == file.facts.st_ino;
  if (is_same && error != EBADF) return error;
  closed.push_back(file.name);
  return 0;
}

std::string folder_of(const std::string& name) { return std::filesystem::path(path_of_file(name)).parent_path(); }

int sync_others(std::span<const SeenFile> files, std::set<std::string>& folders, FunctionRef<void()> check) {
  std::map<std::string, SyncedFiles::Synced> before = synced_files().by_name, after;
  std::vector<const SeenFile*> changed;
  for (const SeenFile& file : files) {
    if (!S_ISREG(file.facts.st_mode)) continue;
    const std::pair change(file.facts.st_ctim.tv_sec, file.facts.st_ctim.tv_nsec);
    const auto known = before.extract(file.name);
    const bool is_new = !known || known.mapped().inode != file.facts.st_ino;
    if (is_new && !file.is_only_synced) folders.insert(folder_of(file.name));
    if (is_new || known.mapped().change != change || file.is_only_synced) changed.push_back(&file);
    const bool is_settled = change.first + kCoarsestFileTime.count() < time(nullptr);
    after[file.name] = {file.facts.st_ino, is_settled ? change : std::pair<time_t, long>()};
  }
  int error = 0;
  // With all under way at once, one commit of a journal serves them all.
  for (const SeenFile* file : changed) syscall(SYS_sync_file_range, file->descriptor, 0L, 0L, SYNC_FILE_RANGE_WRITE);
  std::vector<std::string> closed;
  for (const SeenFile* file : changed) {
    error = std::max(error, sync_open_file(*file, closed));
    check();
  }
  for (const auto& [name, synced] : before)
    if (facts_of_file(name).st_ino == synced.inode) closed.push_back(name);
  error = std::max(error, sync_closed_files(closed));
  if (error == 0) synced_files().by_name = std::move(after);
  return error;
}

}  // namespace

void FileSave::complete(FunctionRef<void()> check) try {
  declared.complete(check);
  error = std::max(error, declared.error);
  const std::lock_guard lock(synced_files().mutex);
  std::set<std::string> folders;
  error = std::max(error, sync_others(others, folders, check));
  for (const std::string& folder : folders) error = std::max(error, sync_path(folder));
} catch (const std::system_error& failure) {
  error = failure.code().value();
}

Bytes FileSave::encode_notes() const {
  Bytes bytes = declared.notes.encode();
  const Bytes rest = notes.encode();
  bytes.insert(bytes.end(), rest.begin(), rest.end());
  return bytes;
}

}  // namespace halyard::checkpoint
