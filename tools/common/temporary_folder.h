// A folder for a command's own files.
#pragma once

#include <cstdlib>
#include <filesystem>

#include "base/error.h"

namespace halyard {

// Makes a new one in TMPDIR, which only this user can enter. The caller removes it.
inline std::filesystem::path make_temporary_folder(const std::string& prefix) {
  std::string name = std::filesystem::absolute(std::filesystem::temp_directory_path()) / (prefix + "-XXXXXX");
  if (!mkdtemp(name.data())) fail_errno("make the folder " + name);
  return name;
}

}  // namespace halyard
