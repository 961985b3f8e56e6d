// What the watch can learn from its own machine.
#pragma once

#include <initializer_list>
#include <map>
#include <vector>

#include "base/handles.h"
#include "membership/membership.h"
#include "status/liveness_stamp.h"

namespace halyard {

// The processes on this host whose exits the watch looks out for.
class ExitMonitor {
 public:
  // Looks out for these and no others. Returns those that turn out to have gone already.
  std::vector<Identity> follow(const std::vector<Identity>& processes, const View& view);
  // Sleeps until one of them exits, one of `others` is readable, or the deadline. Returns those that exited.
  std::vector<Identity> sleep(std::initializer_list<int> others, Time deadline) const;

 private:
  std::map<Identity, Fd> pidfds_;
};

// Tells membership when the processes that it asks after last ran.
class LivenessMonitor {
 public:
  explicit LivenessMonitor(JobId job) : job_(job) {}
  void take(Membership& membership);

 private:
  JobId job_;
  std::map<Identity, LivenessStamp> liveness_;
};

}  // namespace halyard
