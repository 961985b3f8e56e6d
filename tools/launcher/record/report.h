// What each launcher tells the leader of the keepers. It is state and not news: it is repeated whole, and a new leader
// needs nothing else.
#pragma once

#include "launcher/record/record.h"

namespace halyard::launcher::record {

constexpr Incarnation kNoIncarnation = std::numeric_limits<Incarnation>::max();

// For HALYARD_STEP_TIMEOUT and HALYARD_OUTSIDE_TIMEOUT: a host's ranks have all stood still for one of those times.
struct Standstill {
  // The order is that of the likeliest culprits.
  struct Position {
    bool waits_in_library = false;
    uint64_t step = 0;
    std::string words;  // such as "at step 7, outside the library"
    HALYARD_FIELDS(waits_in_library, step, words)

    auto operator<=>(const Position&) const = default;
  };

  bool is_in_loop = false;  // some rank is
  bool is_past_step_timeout = false;
  bool is_past_outside_timeout = false;
  std::map<Position, TaskSet> ranks;
  TaskSet stuck{};  // whatever the others do, these have waited too long for the program's files or functions
  HALYARD_FIELDS(is_in_loop, is_past_step_timeout, is_past_outside_timeout, ranks, stuck)
};

// Those of a host's ranks that have one group's loop as their innermost, and are past HALYARD_STEP_TIMEOUT.
struct StillGroup {
  uint32_t members = 0;  // on all hosts
  std::map<Standstill::Position, TaskSet> ranks;
  TaskSet awaited;  // by those that wait in the library
  HALYARD_FIELDS(members, ranks, awaited)
};

// How much of the wait for an incarnation's lost hosts has passed, by the clock of another of its hosts.
enum class Outwaited : uint8_t {
  kNothing,
  kContact,    // no lease that their ranks have had through this host's still holds
  kDesertion,  // and they have had the time to miss this host's
};

// A launcher has one for each world that is placed on it, or of which it still has a process or awaits a lost host. Its
// duties are these.
//
// 1. It starts its ranks of an open incarnation once, when its own processes of earlier ones have gone.
// 2. It lets them through halyard_init only while it has a lease, and the world has no stragglers. If all have asked
//    for an early set-up, it is their first restore that waits for that.
// 3. It ends them within kGraceBeforeRestart of seeing that their incarnation is not open.
// 4. When its lease runs out in a job with restarts, it kills them at once and reports a kConsequence, unless they are
//    `watched`. Then it does so as soon as they no longer are, or as old_ranks.h says. It starts none without a lease.
//
// A task's program need not call halyard_init, so its ranks are not even started while there are stragglers.
struct WorldReport {
  // How far its ranks have come. It never goes back, and stays when they have failed.
  enum class Phase : uint8_t {
    kStarting,
    kArrived,   // all have called halyard_init
    kMet,       // they have been let through
    kFinished,  // all have exited with 0, and their output is written
  };
  enum class Readiness : uint8_t {
    kBusy,      // a move would now lose work
    kHeldUp,    // so it would, but some loop already stands still for it
    kIdle,      // no rank has begun a checkpoint loop, and they have only just been started
    kUnsaved,   // a move would lose work, and no save is to come: the ranks have no loop, or wait in halyard_finalize
    kStanding,  // every loop has saved for the move `move`, and stands still
  };
  // The furthest that some rank has come in any checkpoint object. The last says that a restore has been refused.
  enum class Progress : uint8_t { kNone, kRestored, kStepping, kRefused };

  WorldId world = 0;
  Incarnation incarnation = 0;                  // the latest that was placed here; all but the next field are about it
  Incarnation oldest_process = kNoIncarnation;  // the earliest that still has a process here
  Phase phase = Phase::kStarting;
  Progress progress = Progress::kNone;
  // The ranks' own detector would notice a failure: halyard_init has returned in each, none has finalized or ended,
  // none has heard of a failure, and the incarnation is open. A full link may starve a lease, and must fail nobody.
  bool watched = false;
  bool congested = false;      // they are watched, and know of a full link somewhere in the world
  bool waits_in_init = false;  // some rank here is inside halyard_init, and must hear of a lost host within 3 s
  bool is_overdue = false;     // one has given up waiting there for the others
  Version move = 0;            // World::move, as this host has seen it
  Readiness readiness = Readiness::kIdle;
  std::optional<Cause> failure;                  // the best account that this host has
  bool has_missed_a_host = false;                // some rank here has a verdict of HALYARD_CAUSE_SILENT
  std::map<Incarnation, Outwaited> outwaited{};  // for the earlier ones that have lost hosts among the stragglers
  bool works_apart = false;       // without restarts: a rank lives here whose group could outlive another's failure
  bool computes = false;          // during a move: some rank here neither stands still nor waits in the library
  bool keeps_local_file = false;  // as in Report::Kind
  bool lacked_memory = false;     // for a snapshot, a part or a shard
  std::optional<Standstill> standstill;
  std::map<uint64_t, StillGroup> still_groups{};  // by their digests
  std::optional<Cause>
      settlement{};          // after an abort with 0: its ranks have gone, and this has 0 if their work is done
  bool is_in_doubt = false;  // these two are as in TaskMarks, and are of any incarnation
  bool has_own_inputs = false;
  HALYARD_FIELDS(world, incarnation, oldest_process, phase, progress, watched, congested, waits_in_init, is_overdue,
                 move, readiness, failure, has_missed_a_host, outwaited, works_apart, computes, keeps_local_file,
                 lacked_memory, standstill, still_groups, settlement, is_in_doubt, has_own_inputs)

  bool is_busy() const { return readiness == Readiness::kBusy || readiness == Readiness::kHeldUp; }
  bool stands() const { return readiness == Readiness::kStanding || readiness == Readiness::kHeldUp; }
};

// It is repeated until the record has a refusal of `id`, or a departure of `host`.
struct DrainRequest {
  uint64_t id = 0;  // random
  Token host = kNoToken;
};

// Of a host's list of done tasks in --checkpoint-dir. The sets are filled in only during a drain.
struct LedgerReport {
  TaskSet synced;
  // What another disk must have before this host is drained. It is fixed once its tasks have left, since the other
  // disks might never catch up with a pool that goes on.
  std::optional<TaskSet> to_hand_on;
  uint64_t latest_redo = 0;  // the date of the latest that is on the disk
  std::string error{};       // of the latest write
  HALYARD_FIELDS(synced, to_hand_on, latest_redo, error)
};

struct HostReport {
  std::vector<WorldReport> worlds;
  uint32_t most_guests = 0;  // how many ranks it has room for beside one index's own, whatever it runs now
  // Its machine is about to go. If no restart can follow, this becomes the job's ending.
  std::optional<Cause> notice;
  bool cannot_wait = false;  // with a notice: there is no more time for the ranks to save
  bool is_slow = false;      // it holds the job back, and would yield to a spare
  bool lacks_ports = false;  // processes that cannot be killed hold some that its ranks need
  bool relays = false;       // it carries data between ranks that cannot reach each other
  std::vector<DrainRequest> drains;
  std::vector<ResizeRequest> resizes;
  RecutFacts recut;             // as its ranks have said, in any incarnation
  std::optional<Cause> ending;  // the whole job is to end, as after Ctrl-C
  std::string flaw;             // why the job cannot succeed, though it may as well finish
  std::string doubt;            // why it can at best end with kFileInDoubtStatus
  std::string objection;        // why a restart would fail, so that none is to be made by choice
  bool has_input = false;       // as in Member
  bool forgoes_input = false;   // likewise
  DoneTasks done_earlier;       // what its disk knows of tasks that the record has yet to begin
  Redos own_redo{};             // as this launcher has dated --redo, until the record has it
  bool doubts_ledger = false;   // that may be another command's, so no task is to begin
  std::optional<LedgerReport> ledger{};
  StoreReport store;
  HALYARD_FIELDS(worlds, most_guests, notice, cannot_wait, is_slow, lacks_ports, relays, drains, resizes, recut, ending,
                 flaw, doubt, objection, has_input, forgoes_input, done_earlier, own_redo, doubts_ledger, ledger, store)

  const WorldReport* of(WorldId world) const {
    const auto found = std::ranges::find(worlds, world, &WorldReport::world);
    return found == worlds.end() ? nullptr : &*found;
  }
};

// The latest report of one launcher, which may not be a member yet.
struct Observation {
  Applicant applicant;
  Version version = 0;  // of the record on which it had acted
  HostReport report;
  Time heard_at{};
  uint32_t sequence = 0;
};

// What the leader knows beside the record.
struct Survey {
  Time now{};
  Time leading_since{};
  Time earlier_leases_from{};  // no earlier leader has granted a lease that counts from later than this
  std::map<Token, Observation> hosts;

  const Observation* of(Token host) const {
    const auto found = hosts.find(host);
    return found == hosts.end() ? nullptr : &found->second;
  }
};

}  // namespace halyard::launcher::record
