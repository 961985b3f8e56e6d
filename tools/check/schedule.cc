#include "check/schedule.h"

#include <algorithm>

#include "check/batch.h"

namespace halyard::check {
namespace {

using enum Step::Action;

// The loads that draw a kind of fault unless --faults says otherwise.
enum Loads : uint8_t {
  kNeither = 0,
  kPuts = 1 << Workload::kPuts,
  kStencil = 1 << Workload::kStencil,
  kBoth = kPuts | kStencil
};

// As a step's rank, it stands for every member but rank 0.
constexpr int kAllOthers = 3;

struct Script {
  std::string_view name;
  double seconds;   // until the job should be calm again
  int least_ranks;  // the rest must still be a majority
  Loads by_default;
  // Ranks 0, 1 and 2 stand for three members of one group, of which 1 comes just before 0.
  std::vector<Step> steps;
};

const std::vector<Script>& scripts() {
  const Step first_kill{.at = 0.3, .action = kKill, .name = "kill"};
  const auto in_recovery = [](Step::Action action, double seconds) {
    return Step{.at = 0.5, .action = action, .rank = 1, .seconds = seconds, .during = Step::During::kRecovery};
  };
  static const std::vector<Script> table = {
      {"kill", 1, 1, kBoth, {{0, kKill, 0}}},
      {"pause-1.5s", 2.5, 1, kBoth, {{0, kPause, 0, 1.5}}},
      {"pause-2.2s", 3.5, 3, kBoth, {{0, kPause, 0, 2.2}}},
      {"pause-10s", 10.5, 3, kPuts, {{0, kPause, 0, 10}}},
      // It wakes after the verdict, but before its launcher has got round to killing it.
      {"pause-mid-copy", 4, 3, kPuts, {{0, kOrder, 0, 0.6, Order::kFloodNear}, {0.3, kPause, 0, 2.55}}},
      {"pause-full-window", 4.5, 3, kPuts, {{0, kOrder, 1, 3.5, Order::kFloodNext}, {0.3, kPause, 0, 3.5}}},
      // A rank that computes holds the restart open for the second fault.
      {"kill-in-recovery", 3.5, 3, kBoth, {{0, kOrder, 2, 3, Order::kCompute}, first_kill, in_recovery(kKill, 0)}},
      {"pause-in-recovery", 5, 5, kBoth, {{0, kOrder, 2, 4, Order::kCompute}, first_kill, in_recovery(kPause, 3.5)}},
      {"quick-restart", 4.5, 2, kBoth, {{0, kOrder, 1, 3.6, Order::kCompute}, {0.3, kKill, 0}}},
      {"compute-60s", 61, 1, kNeither, {{0, kOrder, 0, 60, Order::kCompute}}},
      {"kill-in-save", 1.5, 1, kStencil, {{.action = kKill, .during = Step::During::kSave}}},
      {"pause-in-save", 4.5, 3, kStencil, {{.action = kPause, .seconds = 2.6, .during = Step::During::kSave}}},
      {"kill-in-restore",
       2,
       3,
       kStencil,
       {first_kill, {.at = 0.3, .action = kKill, .rank = 1, .during = Step::During::kRestore}}},
      // A rank that computes keeps the job from restarting between the kills.
      {"kill-beyond-level", 2.5, 4, kNeither, {{0, kOrder, 0, 1, Order::kCompute}, {0.3, kKill, kAllOthers}}},
      {"full-disk", 3, 1, kNeither, {{0, kFillDisk, 0, 1.5}}},
      {"kill-on-full-disk",
       5,
       4,
       kNeither,
       {{0, kFillDisk, 0, 3.5},
        {1.2, kOrder, 0, 1, Order::kCompute},
        {.at = 1.5, .action = kKill, .rank = kAllOthers, .name = "kill-beyond-level"}}},
  };
  return table;
}

int ranks_needed(const Script& script) { return std::ranges::max(script.steps, {}, &Step::rank).rank + 1; }

void append_steps(const Script& script, double at, Range group, Random& random, std::vector<Step>& schedule) {
  const int size = group.size();
  const auto victim = static_cast<int>(random.below(size));
  const int third = size < 3 ? 0 : victim + static_cast<int>(random.between(1, size - 2));
  const int roles[] = {victim, victim + size - 1, third};
  for (Step step : script.steps) {
    step.at += at;
    if (step.name.empty()) step.name = script.name;
    const int role = step.rank;
    for (int member = 0; member < size; ++member) {
      step.rank = group.first + member;
      if (role == kAllOthers ? member != victim : member == roles[role] % size) schedule.push_back(step);
    }
  }
}

}  // namespace

std::vector<std::string> fault_kinds() {
  std::vector<std::string> names;
  for (const Script& script : scripts()) names.emplace_back(script.name);
  return names;
}

std::vector<std::string> default_fault_kinds(Workload::Kind load) {
  std::vector<std::string> names;
  for (const Script& script : scripts())
    if (script.by_default & 1 << load) names.emplace_back(script.name);
  return names;
}

std::vector<Step> draw_schedule(const Workload& workload, int ranks, std::span<const std::string> kinds) {
  constexpr double kCalm = 0.5;  // at either end of the run
  std::vector<const Script*> kinds_to_draw;
  for (const Script& script : scripts()) {
    const bool possible = ranks >= script.least_ranks && ranks / workload.groups >= ranks_needed(script);
    if (possible) kinds_to_draw.insert(kinds_to_draw.end(), std::ranges::count(kinds, script.name), &script);
  }

  Random random{workload.seed};
  std::vector<Step> schedule;
  double at = kCalm;
  for (bool drawn = true; drawn;) {
    drawn = false;
    for (size_t left = kinds_to_draw.size(); left > 0; --left) {
      std::swap(kinds_to_draw[left - 1], kinds_to_draw[random.below(left)]);
      const Script& script = *kinds_to_draw[left - 1];
      const double start = at + 0.2 * random.fraction();
      if (start + script.seconds + kCalm > workload.seconds) continue;
      append_steps(script, start, workload.group_of(static_cast<int>(random.below(ranks)), ranks), random, schedule);
      at = start + script.seconds;
      drawn = true;
    }
  }
  return schedule;
}

}  // namespace halyard::check
