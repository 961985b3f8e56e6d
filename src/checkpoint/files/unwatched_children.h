// The files of children that cannot load the preloaded library, since they are static or have 32 bits. Whoever starts
// one logs the files that it may write. One of those is named if the lost steps have changed it, and it gets the same
// bytes again. journal/bugs/totals-and-static-children.md has the limits of that rule.
#pragma once

#include <set>

#include "checkpoint/files/file_notes.h"
#include "checkpoint/files/open_calls.h"

namespace halyard::checkpoint {

class UnwatchedChildren {
 public:
  void on_program(const std::string& path) { programs_.insert(path); }
  // Only of a file that the lost steps have changed.
  void on_file(const std::string& name, const Opening& opening);
  // The watch has seen it opened, and judges it by that.
  void leave_out(const std::string& name) { files_.erase(name); }
  // Between steps.
  void look(FileDoubts& doubts);

 private:
  bool is_named_in_a_program(const std::string& name) const;

  std::set<std::string> programs_;
  std::map<std::string, Opening> files_;
};

}  // namespace halyard::checkpoint
