// One simulated machine: a real Node and real Duties, and a model of its ranks.
#pragma once

#include <memory>

#include "launcher/paxos/node.h"
#include "launcher/record/duties.h"
#include "launcher/record/old_ranks.h"
#include "launcher/world/run_times.h"
#include "membership/sim/dice.h"

namespace halyard::sim {

using namespace launcher;
using namespace launcher::record;

// All the processes of one incarnation on one machine.
struct Processes {
  enum class Stage { kNone, kSpawning, kInInit, kMet, kStepping, kFinalizing, kEnding };

  Stage stage = Stage::kNone;
  Incarnation incarnation = kNoIncarnation;
  Time next_stage_at = kNever;
  Time evicted_at = kNever;  // the others have found them silent, and they will know by then
  Time finalized_at = kLongAgo;
  Time failed_at = kLongAgo;       // when they reported a failure
  bool awaits_stragglers = false;  // at the end of an early set-up
};

// One incarnation of one world.
struct Life {
  WorldId world = 0;
  Incarnation incarnation = 0;
  auto operator<=>(const Life&) const = default;
};

// What one machine has of one world.
struct Part {
  Part(Token token, WorldId world, bool is_task) : duties(token, world), vigil(Timing().failure_timeout, is_task) {}

  Duties duties;
  Vigil vigil;
  std::optional<RunTimes> times;
  KillDeadline guards_deadline;  // on the machine's clock, as of when its launcher last ran
  bool has_entered_finalize = false;
  Processes processes;
  Version placed_in = 0;       // it is kept at least until the machine has that version
  bool is_cut_off = false;     // its ranks, as they were last looked at
  Time crossed_at = kLongAgo;  // when that last changed
};

struct Machine {
  explicit Machine(Token token) : token(token) {}

  // Null unless that is the incarnation which was last started here.
  Part* part_in(Life life) {
    const auto found = parts.find(life.world);
    return found != parts.end() && found->second.processes.incarnation == life.incarnation ? &found->second : nullptr;
  }
  Processes::Stage stage_in(Life life) {
    const Part* part = part_in(life);
    return part ? part->processes.stage : Processes::Stage::kNone;
  }
  bool runs(Time now) const { return is_on && now >= paused_until; }
  bool runs_launcher(Time now) const { return runs(now) && now >= stopped_until; }

  Token token;
  Duration clock_offset{};
  std::unique_ptr<Node> node;
  bool has_part_of_record = false;
  std::map<WorldId, Part> parts;
  HostReport report;
  Version judged = 0;
  Time wake_at = kNever;

  bool is_on = true;
  std::optional<int> exit_status;  // if its launcher has exited by itself
  Time paused_until = kLongAgo;
  Time stopped_until = kLongAgo;  // its launcher alone
  Time quiet_since = kNever;      // since when it has been off or paused
  bool is_beyond_cut = false;

  struct Traffic {
    uint64_t messages = 0;
    uint64_t bytes = 0;

    void add(size_t size) { messages += 1, bytes += size; }
  } sent, received;
};

}  // namespace halyard::sim
