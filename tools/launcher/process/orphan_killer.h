// A small process that kills the ranks' process groups when the launcher dies, however it dies. The kernel would kill
// the ranks themselves, but not the children of a rank that is a script.
#pragma once

#include <sys/types.h>

#include <span>

#include "base/assert.h"
#include "base/handles.h"

namespace halyard::launcher {

class OrphanKiller {
 public:
  explicit OrphanKiller(size_t slots);
  ~OrphanKiller();

  // `group` is zero for none.
  void set(size_t slot, pid_t group) {
    HALYARD_ASSERT(slot < groups().size());
    groups()[slot] = group;
  }
  // The process that joins the job from inside a wrapper, which may have put it in another group.
  void set_member(size_t slot, const Fd& pidfd) const;

 private:
  std::span<pid_t> groups() const { return {reinterpret_cast<pid_t*>(shared_.data()), shared_.size() / sizeof(pid_t)}; }
  [[noreturn]] void wait_and_kill(int lifeline) const;

  Mapping shared_;
  Fd lifeline_;
  pid_t pid_;
};

}  // namespace halyard::launcher
