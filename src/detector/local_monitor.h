// What the failure detector learns from its own machine's kernel, without heartbeats.
#pragma once

#include <initializer_list>
#include <map>
#include <vector>

#include "base/handles.h"
#include "membership/membership.h"
#include "status/liveness_stamp.h"

namespace halyard {

// Detects the exits of other processes on this machine, through pidfds.
class ExitMonitor {
 public:
  // Monitors these processes and no others. Returns those that have already exited.
  std::vector<Identity> follow(const std::vector<Identity>& processes, const View& view);
  // Sleeps until one of them exits, one of `others` is readable, or the deadline. Returns those that exited.
  std::vector<Identity> sleep(std::initializer_list<int> others, const View& view, Time deadline);

 private:
  std::map<Identity, Fd> pidfds_;
};

// Reads from local processes' status pages when they last ran, for those that membership asks about.
class LivenessMonitor {
 public:
  explicit LivenessMonitor(JobId job) : job_(job) {}
  void take(Membership& membership);

 private:
  JobId job_;
  std::map<Identity, LivenessStamp> liveness_;
};

}  // namespace halyard
