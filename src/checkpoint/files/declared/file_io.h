// Reading, copying and syncing declared files. Each function throws std::system_error if the system refuses.
#pragma once

#include <sys/stat.h>

#include <cerrno>
#include <system_error>

#include "base/function_ref.h"
#include "base/handles.h"
#include "checkpoint/files/declared/notes.h"

namespace halyard::checkpoint {

// Called now and then in a long read or copy, which it may end by throwing.
using Progress = FunctionRef<void()>;
inline constexpr auto kUninterrupted = [] {};

template <typename Number>
Number or_throw(Number result) {
  if (result < 0) throw std::system_error(errno, std::generic_category());
  return result;
}

// These ask a file server anew, since its client may remember a length from before another host wrote.
struct FileFacts {
  mode_t mode = 0;  // 0 if the file is missing
  gid_t group = 0;
  uint64_t device = 0, inode = 0, links = 0, length = 0;
  int64_t written_at = 0;  // in nanoseconds

  static FileFacts of(const Fd& file);
  static FileFacts of(const std::string& name);

  bool exists() const { return mode != 0; }
  bool is_same_file(const FileFacts& other) const { return exists() && device == other.device && inode == other.inode; }
  bool is_as(const FileFacts& before) const {
    return inode == before.inode && length == before.length && written_at == before.written_at;
  }
};

// Whether a further write might get the same date.
bool is_freshly_written(int64_t written_at);

// The result is empty if there is no such file.
Fd open_to_read(const std::string& name);
// It must not exist. It gets the mode and the group of `like`, if that does.
Fd make_file_like(const std::string& name, const FileFacts& like);

// Extends `from` to `length`. Nothing if the file is shorter.
std::optional<Prefix> read_prefix(const Fd& file, Prefix from, uint64_t length, Progress progress);
Prefix extend_prefix(Prefix from, ByteView bytes);
bool have_same_bytes(const Fd& one, uint64_t offset, const Fd& other, uint64_t other_offset, uint64_t count);
// Both write at the offset of `to`, and move it.
void append_bytes(const Fd& to, ByteView bytes);
void append_range(const Fd& to, const Fd& from, uint64_t begin, uint64_t end, Progress progress);

void sync_data(const Fd& file);
std::string folder_of_name(const std::string& name);
void sync_folder(const std::string& folder);

}  // namespace halyard::checkpoint
