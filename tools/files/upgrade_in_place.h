// Takes formats 3 and 4 to today's. A checkpoint's state stays as it is, and only what describes it changes. Each file
// is replaced by a rename, once its successor is synced. So at any moment every checkpoint is whole in one format or
// the other, and a job refuses the directory until none is in the old one.
//
// Each function throws std::system_error if the system refuses, and an Error if a job is using the files.
#pragma once

#include <filesystem>

#include "base/bytes.h"

namespace halyard::files {

void replace_file(const std::filesystem::path& path, ByteView contents);

// Each returns whether there was anything to do.
bool upgrade_manifests(const std::filesystem::path& directory);
bool upgrade_local_disk(const std::filesystem::path& directory);

}  // namespace halyard::files
