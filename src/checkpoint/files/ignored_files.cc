#include "checkpoint/files/ignored_files.h"

#include <fnmatch.h>

#include <algorithm>

#include "checkpoint/files/file_notes.h"

namespace halyard::checkpoint {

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

}  // namespace halyard::checkpoint
