// Gives every run of a rehearsal the same standard input.
#pragma once

#include <sys/types.h>

namespace halyard::rehearsal {

class RepeatedInput {
 public:
  // Unless the input is a file, it is replaced by a copy of what it gives before it ends or falls silent.
  RepeatedInput();

  void rewind() const;
  // The input had not ended.
  bool is_cut_short() const { return is_cut_short_; }

 private:
  off_t start_ = 0;
  bool is_cut_short_ = false;
};

}  // namespace halyard::rehearsal
