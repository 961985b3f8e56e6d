// Rank 0's standard input. A file or a pipe is handed over as it is. A terminal is relayed, because a rank leads a
// process group of its own, and only the launcher's may read there.
#pragma once

#include "launcher/loop.h"
#include "launcher/pipes.h"

namespace halyard::launcher {

class Input {
 public:
  explicit Input(Loop& loop);

  int descriptor() const { return relay_ ? relay_->read.get() : STDIN_FILENO; }

 private:
  void relay(Fd& pipe);

  std::optional<Pipe> relay_;
  std::optional<FdWatch> interest_;
  Timer pause_;
  Loop& loop_;
};

}  // namespace halyard::launcher
