// One host's four duties to one world, as report.h lists them. It does no I/O and reads no clock: it is told what the
// host's processes are doing, says what is to be done with them, and keeps the WorldReport.
#pragma once

#include "launcher/record/report.h"

namespace halyard::launcher::record {

class Duties {
 public:
  // Of the incarnation that was last started here.
  enum class State : uint8_t {
    kIdle,     // there is none, or nothing is left of it
    kRunning,  // it is open
    kEnding,   // it is not, and its processes have their grace
    kKilled,   // the lease has run out
  };
  enum class Order : uint8_t {
    kNone,
    kStart,  // this host's ranks of the world's present incarnation
    kEnd,    // tell the processes, and kill those that are left after kGraceBeforeRestart
    kKill,   // at once
  };
  struct Facts {
    bool has_lease = false;
    bool is_out_of_time = false;  // by RunTimes::kill_deadline
    bool has_processes = false;   // or is about to have, of the incarnation that was last started
    bool watched = false;         // as in WorldReport
    bool congested = false;
    bool waits_in_init = false;
    bool can_start = true;
    WorldReport::Readiness readiness = WorldReport::Readiness::kIdle;  // for the record's World::move
    bool works_apart = false;
    bool computes = false;
    bool keeps_local_file = false;
    std::optional<Standstill> standstill{};
    std::map<uint64_t, StillGroup> still_groups{};
    std::map<Incarnation, Outwaited> outwaited{};
    bool is_in_doubt = false;
    bool has_own_inputs = false;
  };

  Duties(Token self, WorldId world) : self_(self), report_{.world = world} {}

  // Call it whenever anything has changed. Carry the order out, and call it again until there is none.
  Order review(const Record& record, const Facts& facts);
  // Whether the ranks may be let through halyard_init, as of the latest review.
  bool may_admit() const { return may_admit_; }

  // These are about the incarnation that was last started, and do nothing once another has been placed here.
  void note_phase(WorldReport::Phase phase);
  void note_progress(WorldReport::Progress progress) {
    if (report_.incarnation == started_) report_.progress = std::max(report_.progress, progress);
  }
  void note_failure(const Cause& cause);
  void note_overdue();
  void note_lack_of_memory() { report_.lacked_memory |= report_.incarnation == started_; }
  void note_silence() { report_.has_missed_a_host |= report_.incarnation == started_; }

  // This one is about the incarnation that is placed here, even if it was never started.
  void note_settlement(const Cause& cause) {
    if (!report_.settlement) report_.settlement = cause;
  }

  State state() const { return state_; }
  // Null if the world is not placed here, has no process here, and awaits no host that was lost beside this one.
  const WorldReport* report() const {
    return is_placed_ || state_ != State::kIdle || !report_.outwaited.empty() ? &report_ : nullptr;
  }

 private:
  Order advance(const Record& record, const World* world, const Facts& facts);

  Token self_;
  State state_ = State::kIdle;
  Incarnation started_ = kNoIncarnation;
  bool is_placed_ = false;
  bool may_admit_ = false;
  WorldReport report_;
};

}  // namespace halyard::launcher::record
