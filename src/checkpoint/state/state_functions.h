// State that the library cannot address, and that the program's functions save and restore. It is a part's tail:
//
//   | for each in turn: the digest of its name, its size, its bytes | the size of all that |
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"

// What a saving function writes to.
struct halyard_state_writer_s {
  void write(halyard::ByteView bytes);

  halyard::Bytes& tail;
  bool has_failed = false;
};

namespace halyard::checkpoint {

// Takes the tail off the end of a state that has one.
ByteView split_tail(ByteView& state);

class StateFunctions {
 public:
  // Each returns 0, or a number of the program's for its error.
  struct Pair {
    std::string name;
    std::function<int(halyard_state_writer_s&)> save;
    std::function<int(ByteView)> restore;
  };

  void add(Pair pair);
  // Whether the program is inside one of them.
  bool are_running() const { return are_running_; }

  // Calls each, and returns the tail, which is empty if there are none.
  ByteView save();
  ByteView latest() const { return tail_; }
  // Takes the tail off the end of a state that has been saved with these functions.
  ByteView split_from(ByteView& state) const { return pairs_.empty() ? ByteView() : split_tail(state); }
  void restore(ByteView tail);

 private:
  void call(const Pair& pair, const char* verb, const std::function<int()>& function);

  std::vector<Pair> pairs_;
  Bytes tail_;
  bool are_running_ = false;
};

}  // namespace halyard::checkpoint
