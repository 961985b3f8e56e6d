// One seeded run: a job of some shape in some network conditions, one scenario, and the promises that it must keep.
// The judging reads only what the processes were told.
#pragma once

#include <fmt/format.h>

#include "membership/sim/world.h"

namespace halyard::sim {

using Processes = std::vector<Process*>;

struct Shape {
  int least_hosts = 1;
  int most_hosts = 40;
  int least_ranks = 2;
  bool equal_hosts = false;
  bool guests = false;  // one host has been lost earlier, and its ranks run on the others
  size_t most_voters = thresholds::kMostVoters;
};

class Trial {
 public:
  Trial(uint64_t seed, const Shape& shape);
  Trial(uint64_t seed, const std::vector<HostIndex>& placement);

  // Starts every process, at scattered times, and lets the job run for a moment.
  void start_job();

  int host_count() const { return static_cast<int>(std::ranges::max(placement_)) + 1; }
  Rank size() const { return static_cast<Rank>(placement_.size()); }
  // A span that the promises give for the default failure timeout.
  Duration scaled(Duration span) const { return span * (timeout_ / 1ms) / 2000; }

  Processes everyone();
  Processes some_ranks(int count);
  Processes on_hosts(const std::set<HostIndex>& hosts);
  Processes all_but(const Processes& excepted);
  // At least one host, and at most `most`, which together hold less than half of the ranks.
  std::set<HostIndex> minority_of_hosts(int most);

  // The fault starts now, and these processes may be lost to it.
  void fault(const Processes& at_risk);
  // Runs to the end of the 3 s that the fault has.
  void await_answers() { world.run_until(fault_at_ + scaled(3s)); }
  void expect_told(const Processes& listeners, const Processes& failed);
  void expect_out(const Processes& processes);
  // Runs until a process in the job takes that one to have stopped, for 25 s at most.
  void expect_written_off(const Process& process);
  bool is_written_off(const Process& process) const;
  // Heals everything, lets it settle, and expects the living to agree and nobody to have been lost without cause.
  void finish();
  void expect_no_false_verdicts();

  template <typename... Arguments>
  void expect(bool holds, fmt::format_string<Arguments...> otherwise, Arguments&&... arguments) {
    if (!holds) world.violations.push_back(fmt::format(otherwise, std::forward<Arguments>(arguments)...));
  }

  Dice dice;

 private:
  void start_flows();
  void note_answer(Time when);
  void expect_agreement();

  bool varied_ = false;  // the seed chose the shape, and chooses who talks to whom
  std::vector<HostIndex> placement_;
  Duration timeout_;
  Time fault_at_ = kNever;
  std::set<Rank> at_risk_;

 public:
  World world;
  Duration slowest_answer{};  // as if the failure timeout were the default
};

struct Scenario {
  const char* name;
  Shape shape;
  void (*play)(Trial&);
};

std::vector<Scenario> fault_scenarios();
std::vector<Scenario> sequel_scenarios();
std::vector<Scenario> spare_scenarios();
std::vector<Scenario> split_scenarios();
std::vector<Scenario> exit_scenarios();

}  // namespace halyard::sim
