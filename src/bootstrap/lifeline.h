// Kills this process when its launcher has gone. The kernel does that only for the launcher's own children, and the
// launcher's guard may have been killed too.
#pragma once

#include "base/handles.h"
#include "base/threads.h"

namespace halyard {

class Lifeline {
 public:
  // `control` leads to the launcher, and must outlive this object.
  explicit Lifeline(const Fd& control);
  ~Lifeline();

 private:
  Fd release_;
  Thread watcher_;
};

}  // namespace halyard
