// The small undeclared files that a step reads and writes back. It does so either to keep some of the old numbers, or
// to compute from them. If the first repeated step leaves each one larger than the lost steps did, it has added to
// theirs. journal/bugs/totals-and-static-children.md has the limits of that rule.
#pragma once

#include <vector>

#include "checkpoint/files/file_notes.h"
#include "checkpoint/files/open_calls.h"

namespace halyard::checkpoint {

class Totals {
 public:
  // They come before the opening that has found them.
  void on_bytes(const Opening& opening, std::string bytes) {
    bytes_[{opening.device, opening.inode}] = std::move(bytes);
  }
  void on_opening(const std::string& name, const Opening& opening, bool is_of_lost_steps);
  // Between steps.
  void look(FileDoubts& doubts);

 private:
  struct Read {
    std::vector<double> sizes;
    bool is_opened_for_writing = false;
  };

  std::map<std::pair<uint64_t, uint64_t>, std::string> bytes_;
  std::map<std::string, Read> read_;
};

}  // namespace halyard::checkpoint
