#include "base/file_names.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <filesystem>

namespace halyard {
namespace {

constinit std::array<char, PATH_MAX> first_folder{};

[[gnu::constructor]] void note_first_folder() {
  if (!getcwd(first_folder.data(), first_folder.size())) first_folder[0] = 0;
}

}  // namespace

// A path such as /dev/stdout may lead to a pipe, which has none.
std::string name_of_file(const std::string& path) {
  const std::filesystem::path whole = std::filesystem::absolute(path);
  std::error_code error;
  const std::filesystem::path resolved = weakly_canonical(whole, error);
  return name_of_resolved_file(error || (exists(whole, error) && !exists(resolved, error)) ? whole : resolved);
}

std::string name_of_resolved_file(const std::string& path) {
  const std::string_view folder = first_folder.data();
  const bool is_within = folder.size() > 1 && path.starts_with(folder) && path[folder.size()] == '/';
  return is_within ? path.substr(folder.size() + 1) : path;
}

std::string path_of_file(const std::string& name) {
  return name.starts_with('/') ? name : fmt::format("{}/{}", first_folder.data(), name);
}

void IgnoredFiles::add(const std::string& pattern) {
  if (pattern.empty() || patterns_.contains(pattern)) return;
  const std::string name = name_of_file(pattern);
  names_.insert(name);
  if (pattern.find_first_of("*?[") == pattern.npos && pattern.find('/') != pattern.npos) return;
  patterns_.insert(pattern);
  if (pattern.find('/') != pattern.npos) patterns_.insert(name);
}

bool IgnoredFiles::contains(const std::string& name) const {
  const char* const last_part = name.c_str() + (name.rfind('/') + 1);
  return names_.contains(name) || std::ranges::any_of(patterns_, [&](const std::string& pattern) {
           return fnmatch(pattern.c_str(), name.c_str(), 0) == 0 || fnmatch(pattern.c_str(), last_part, 0) == 0;
         });
}

}  // namespace halyard
