// Files that are written once, and never renamed or changed. base/private_files.h has the folders that hold them. Each
// function throws std::system_error if the system refuses.
#pragma once

#include <cstdint>
#include <initializer_list>

#include "base/private_files.h"

namespace halyard::archive {

// Makes the file, which must not exist, from `pieces` in turn. When it returns, the file and its name survive a loss of
// power. If it throws, it has tried to remove what it made. `name` may lead through other folders.
void write_new_file(const Folder& folder, const std::filesystem::path& name, std::initializer_list<ByteView> pieces);
// A file that is missing is no error.
void remove_file(const Folder& folder, const std::filesystem::path& name);
// An empty file needs no block, and so can be made on a full disk. One that exists is no error. It is not synced.
Fd make_empty_file(const Folder& folder, const std::filesystem::path& name);

bool has_name(const Folder& folder, const std::filesystem::path& name);
// Opens one of this user's files to be read. The result is empty if the file or its folder is missing.
Fd open_if_there(const std::filesystem::path& file);
size_t size_of(const Fd& file);
// Returns false if the file ends too soon.
bool read_at(const Fd& file, size_t offset, ByteSpan bytes);
Bytes read_whole(const Fd& file);

// It rises whenever one of these functions, in any thread, has got on by a file or by some MiB.
uint64_t progress_with_files();

// The lock is shared, and lasts while that open file does. Returns whether it was had.
bool lock_byte(const Fd& file, off_t byte);
// By another open file. A length of 0 means all the rest.
bool is_locked(const Fd& file, off_t start, off_t length);

}  // namespace halyard::archive
