#include "archive/durable_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>

namespace halyard::archive {
namespace {

constexpr size_t kLongestTransfer = 32 * kMiB;
std::atomic<uint64_t> file_progress = 0;

// Only two pieces are on their way to the disk at once, so that no one call takes long while the disk gets on.
void write_all(const Fd& file, ByteView bytes) {
  for (bool is_first = true; !bytes.empty(); is_first = false, ++file_progress) {
    if (!is_first && sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE) != 0 &&
        errno != ENOSYS)
      require_success(-1);  // the kernel reports a failed write only once
    const ssize_t written = ::write(file.get(), bytes.data(), std::min(bytes.size(), kLongestTransfer));
    if (written < 0 && errno != EINTR) require_success(-1);
    bytes = bytes.subspan(std::max<ssize_t>(written, 0));
  }
}

}  // namespace

void write_new_file(const Folder& folder, const std::filesystem::path& name, std::initializer_list<ByteView> pieces) {
  Fd file = folder.open(name, O_WRONLY | O_CREAT | O_EXCL | O_NOFOLLOW);
  try {
    for (const ByteView piece : pieces) write_all(file, piece);
    require_success(fsync(file.get()));
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);  // the program has better uses for the memory
    folder.sync("." / name.parent_path());
  } catch (const std::system_error&) {
    file = {};  // NFS would keep an open file under another name
    unlinkat(folder.get(), name.c_str(), 0);
    throw;
  }
}

void remove_file(const Folder& folder, const std::filesystem::path& name) {
  ++file_progress;
  if (unlinkat(folder.get(), name.c_str(), 0) != 0 && errno != ENOENT) require_success(-1);
}

Fd make_empty_file(const Folder& folder, const std::filesystem::path& name) {
  return folder.open(name, O_WRONLY | O_CREAT | O_NOFOLLOW);
}

bool has_name(const Folder& folder, const std::filesystem::path& name) {
  struct stat status {};
  if (fstatat(folder.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0) return true;
  if (errno != ENOENT && errno != ENOTDIR) require_success(-1);
  return false;
}

Fd open_if_there(const std::filesystem::path& file) try {
  ++file_progress;
  return open_privately(file, O_RDONLY);
} catch (const std::system_error& error) {
  if (shows_absence(error)) return {};
  throw;
}

size_t size_of(const Fd& file) {
  struct stat status {};
  require_success(fstat(file.get(), &status));
  return status.st_size;
}

bool read_at(const Fd& file, size_t offset, ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t count =
        pread(file.get(), bytes.data(), std::min(bytes.size(), kLongestTransfer), static_cast<off_t>(offset));
    ++file_progress;
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) require_success(-1);
    if (count == 0) return false;
    bytes = bytes.subspan(count);
    offset += count;
  }
  return true;
}

uint64_t progress_with_files() { return file_progress; }

Bytes read_whole(const Fd& file) {
  Bytes bytes(size_of(file));
  if (!read_at(file, 0, bytes)) throw std::system_error(EIO, std::generic_category(), "it shrank while it was read");
  return bytes;
}

bool lock_byte(const Fd& file, off_t byte) {
  struct flock range {
    .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1
  };
  return fcntl(file.get(), F_OFD_SETLK, &range) == 0;
}

bool is_locked(const Fd& file, off_t start, off_t length) {
  struct flock range {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = start, .l_len = length
  };
  return fcntl(file.get(), F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK;
}

}  // namespace halyard::archive
