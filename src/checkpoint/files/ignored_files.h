// The files of which the user has said that they do not matter.
#pragma once

#include <set>
#include <string>

namespace halyard::checkpoint {

class IgnoredFiles {
 public:
  void add(const std::string& pattern);
  // `name` is as from name_of_file.
  bool contains(const std::string& name) const;

 private:
  std::set<std::string> patterns_, names_;
};

}  // namespace halyard::checkpoint
