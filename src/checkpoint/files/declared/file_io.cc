#include "checkpoint/files/declared/file_io.h"

#include <fcntl.h>
#include <isa-l/crc64.h>
#include <sys/sendfile.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "archive/durable_files.h"
#include "base/file_names.h"
#include "checkpoint/files/descriptor_facts.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

constexpr mode_t kPermissions = 0777;

FileFacts fresh_facts(int folder, const char* path, int flags) {
  struct statx facts {};
  if (statx(folder, path, flags | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &facts) != 0) {
    if (errno == ENOENT || errno == ENOTDIR || errno == ESTALE) return {};
    or_throw(-1);
  }
  return {.mode = facts.stx_mode,
          .group = facts.stx_gid,
          .device = makedev(facts.stx_dev_major, facts.stx_dev_minor),
          .inode = facts.stx_ino,
          .links = facts.stx_nlink,
          .length = facts.stx_size,
          .written_at = facts.stx_mtime.tv_sec * 1'000'000'000 + facts.stx_mtime.tv_nsec};
}

// Some kinds of file cannot be synced. EROFS is no such excuse: ext4 gives it for data that it has given up.
void require_synced(int result) {
  if (result != 0 && errno != EINVAL) or_throw(result);
}

}  // namespace

FileFacts FileFacts::of(const Fd& file) { return fresh_facts(file.get(), "", AT_EMPTY_PATH); }
FileFacts FileFacts::of(const std::string& name) { return fresh_facts(AT_FDCWD, path_of_file(name).c_str(), 0); }

bool is_freshly_written(int64_t written_at) {
  return std::chrono::system_clock::now().time_since_epoch() - std::chrono::nanoseconds(written_at) < kFileTimeTick;
}

Fd open_to_read(const std::string& name) {
  Fd file(open(path_of_file(name).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file && errno != ENOENT && errno != ENOTDIR && errno != ESTALE) or_throw(-1);
  if (file) FileFacts::of(file);  // or a read would end at the remembered length
  return file;
}

Fd make_file_like(const std::string& name, const FileFacts& like) {
  const int flags = O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC | kFlagsOfOwnFile;
  Fd file(or_throw(open(path_of_file(name).c_str(), flags, like.exists() ? like.mode & S_IRWXU : 0666)));
  if (!like.exists()) return file;
  // Some file systems have neither. The rights of one group must not pass to another.
  const bool has_group = FileFacts::of(file).group == like.group || fchown(file.get(), -1, like.group) == 0;
  fchmod(file.get(), like.mode & (has_group ? kPermissions : kPermissions & ~S_IRWXG));
  return file;
}

Prefix extend_prefix(Prefix from, ByteView bytes) {
  const auto* const data = reinterpret_cast<const unsigned char*>(bytes.data());
  return {from.length + bytes.size(), crc64_ecma_refl(from.digest, data, bytes.size())};
}

std::optional<Prefix> read_prefix(const Fd& file, Prefix from, uint64_t length, Progress progress) {
  for (Bytes block; from.length < length; progress()) {
    block.resize(std::min(kFileBlockBytes, length - from.length));
    if (!archive::read_at(file, from.length, block)) return std::nullopt;
    from = extend_prefix(from, block);
  }
  return from;
}

bool have_same_bytes(const Fd& one, uint64_t offset, const Fd& other, uint64_t other_offset, uint64_t count) {
  Bytes first;
  Bytes second;
  for (uint64_t done = 0; done < count; done += first.size()) {
    first.resize(std::min(kFileBlockBytes, count - done));
    second.resize(first.size());
    if (!archive::read_at(one, offset + done, first) || !archive::read_at(other, other_offset + done, second))
      return false;
    if (first != second) return false;
  }
  return true;
}

void append_bytes(const Fd& to, ByteView bytes) {
  while (!bytes.empty())
    bytes = bytes.subspan(or_throw(TEMP_FAILURE_RETRY(write(to.get(), bytes.data(), bytes.size()))));
}

void append_range(const Fd& to, const Fd& from, uint64_t begin, uint64_t end, Progress progress) {
  for (auto offset = static_cast<off_t>(begin); std::cmp_less(offset, end); progress()) {
    const size_t most = std::min(kFileCopyBytes, end - offset);
    if (or_throw(TEMP_FAILURE_RETRY(sendfile(to.get(), from.get(), &offset, most))) == 0)
      throw std::system_error(EIO, std::generic_category());
  }
}

void sync_data(const Fd& file) { require_synced(fdatasync(file.get())); }

std::string folder_of_name(const std::string& name) { return std::filesystem::path(path_of_file(name)).parent_path(); }

void sync_folder(const std::string& folder) {
  const Fd opened(open(folder.c_str(), O_RDONLY | O_CLOEXEC | O_DIRECTORY));
  if (opened) return require_synced(fsync(opened.get()));
  if (errno != ENOENT && errno != ENOTDIR && errno != EACCES) or_throw(-1);  // it has gone, or may only be written
}

}  // namespace halyard::checkpoint
