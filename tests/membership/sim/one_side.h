// The judge of the invariant that only one set of processes acts as the job. The world calls it at every step.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace halyard::sim {

struct Process;

class OneSideJudge {
 public:
  OneSideJudge(const std::deque<Process>& processes, std::vector<std::string>& violations, Duration failure_timeout)
      : processes_(processes), violations_(violations), longest_dispute_(failure_timeout * 7 / 4) {}

  void after_turn(const Process& process, Time now);

 private:
  void note_who_has_stopped(const Process& witness, Time now);
  void expect_not_written_off(const Process& process, Time now);
  void expect_no_rival(const Process& process, Time now);

  const std::deque<Process>& processes_;
  std::vector<std::string>& violations_;
  Duration longest_dispute_;  // for which two processes may both act after each has been told that the other failed
  std::set<const Process*> written_off_;  // a process that acts takes these to have stopped, so they may never act
  std::map<Rank, uint32_t> log_seen_;
  std::map<uint32_t, Time> next_search_;  // by pid
};

}  // namespace halyard::sim
