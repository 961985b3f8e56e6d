// One start of one rank. The launcher's child may be a wrapper, such as a shell or a profiler, in which case the
// *member*, the process that joins the job, is a descendant of it.
#pragma once

#include <sys/types.h>

#include <string>

#include "bootstrap/control.h"
#include "launcher/loop.h"

namespace halyard::launcher {

class RankProcess {
 public:
  class Listener {
   public:
    virtual void on_report(RankProcess& process, const Report& report, const Fd& attachment) = 0;
    // Its last report has been heard, and it can run no more.
    virtual void on_member_exit(RankProcess& process) = 0;
    virtual void on_long_stop(RankProcess& process) = 0;
    // The child and the member have both exited. The listener may destroy `process`.
    virtual void on_exit(RankProcess& process, int wait_status) = 0;

   protected:
    ~Listener() = default;
  };

  RankProcess(Loop& loop, Rank rank, pid_t pid, Fd control, Listener& listener);

  Rank rank() const { return rank_; }
  pid_t pid() const { return pid_; }
  const Fd& control() const { return control_; }

  void signal(int number) const;
  void kill();
  // Leaves it a moment to see the error that it is getting, and to say so.
  void kill_soon();
  bool killed() const { return killed_; }
  // The child has stopped, and may stay so for `limit`. With zero there is no limit, or it has gone on.
  void time_stop(Duration limit);
  // The child has been reaped.
  void exited(int wait_status);

  // What the launcher has learnt of it.
  std::string fault;             // completes "rank 3 ...", if the job has rejected it
  bool cut_off = false;          // by its own account
  bool aborting = false;         // and waiting for an answer
  std::optional<Verdict> heard;  // a failure that its own may only echo

 private:
  void hear();
  void adopt(const Fd& member);
  void member_exited();

  Loop& loop_;
  Rank rank_;
  pid_t pid_;
  Listener& listener_;
  Fd control_;
  std::optional<FdWatch> reports_;
  Fd member_;  // a pidfd, if the member is not the child
  std::optional<FdWatch> member_exit_;
  Timer execution_{loop_};
  Timer stop_{loop_};
  bool killed_ = false;
  std::optional<int> wait_status_;
};

}  // namespace halyard::launcher
