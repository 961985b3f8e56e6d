// A file's name is its path with no links, and is relative if it lies within the folder in which the process began. So
// a job may be moved together with its files.
#pragma once

#include <set>
#include <string>

namespace halyard {

// How the name begins of the file that a job which has moved to spares keeps in its working directory.
constexpr const char* kBeaconPrefix = ".halyard-running-";

std::string name_of_file(const std::string& path);
std::string name_of_resolved_file(const std::string& path);
std::string path_of_file(const std::string& name);

// The files of which the user has said that they do not matter.
class IgnoredFiles {
 public:
  void add(const std::string& pattern);
  // `name` is as from name_of_file.
  void add_name(const std::string& name) { names_.insert(name); }
  bool contains(const std::string& name) const;

 private:
  std::set<std::string> patterns_, names_;
};

}  // namespace halyard
