// The barrier has three rounds. The first shows that every rank has entered, though some may have done so long ago and
// failed since. The second shows that they are all still alive. The third keeps any rank from exiting before the others
// have finished the second, because the verdict that a process exited can arrive before its leave message.
#include "collective/finalize_barrier.h"

#include <algorithm>

#include "base/digest.h"
#include "collective/grace_period.h"
#include "collective/recover.h"

namespace halyard {
namespace {

class FinalizeBarrier {
 public:
  explicit FinalizeBarrier(Groups& groups)
      : groups_(groups), agent_(groups.agent()), world_(groups.world()), states_(groups.states()) {}

  void run(bool replacements_expected);

 private:
  struct AllArrived {};  // some rank has left the job, so every rank has entered the barrier

  bool sync_in_world();
  void sync_despite_failures(bool replacements_expected);
  Incarnations await_replacements(AbortCheck abort_check);
  void sync_members(const Members& members, const Incarnations& incarnations);
  void wait_for_intact_groups();
  void check_membership_changes();
  void refuse_recoveries() const;

  const Groups& groups_;
  Agent& agent_;
  Group& world_;
  const std::vector<GroupState*> states_;
};

void FinalizeBarrier::run(bool replacements_expected) {
  agent_.completion().drain([](Rank) { return true; }, kNoAbortCheck);
  agent_.enter_finalize();
  try {
    if (!sync_in_world()) sync_despite_failures(replacements_expected);
  } catch (const AllArrived&) {
  }
  agent_.leave();
}

// Runs the barrier as a collective call on the world, so that a rank which makes another collective call gets
// HALYARD_MISMATCH. Returns false if the world is broken.
bool FinalizeBarrier::sync_in_world() {
  const auto round = [&] {
    world_.collectively([&](AbortCheck abort_check) {
      world_.channels().agree({CollectiveCall::kFinalize}, [&] {
        abort_check();
        refuse_recoveries();
      });
    });
  };
  for (;;) {
    try {
      if (!completes_without_failure([&] { round(), round(); })) return false;
      completes_without_failure(round);
      return true;
    } catch (const Error& error) {
      if (error.status() != HALYARD_MISMATCH) throw;
    }
  }
}

void FinalizeBarrier::sync_despite_failures(bool replacements_expected) {
  const Members& everyone = world_.members();
  const auto abort_check = [&] {
    check_membership_changes();
    agent_.view().check_not_evicted();
  };
  for (;;) {
    abort_check();
    const std::optional<Incarnations> incarnations =
        replacements_expected ? await_replacements(abort_check) : Incarnations::living(agent_, everyone);
    if (incarnations) {
      try {
        return sync_members(everyone, *incarnations);
      } catch (const Error& error) {
        // A partner that cannot be reached may still be working. The failure detector's gossip then completes the
        // barrier (see final_barrier.h).
        if (error.status() != HALYARD_TIMED_OUT && !incarnations->failure(agent_, everyone)) throw;
      }
    } else if (const std::optional<Verdict> unreplaced_failure = Incarnations::unreplaced_failure(agent_, everyone)) {
      wait_for_intact_groups();
      throw agent_.view().error_for(*unreplaced_failure);
    }
  }
}

Incarnations FinalizeBarrier::await_replacements(AbortCheck abort_check) {
  const Time since = groups_.has_overdue_replacement() ? now() - agent_.settings().startup_timeout : now();
  try {
    return Incarnations::await(agent_, world_.members(), abort_check, since);
  } catch (const Error& error) {
    const std::optional<Verdict> unreplaced_failure = Incarnations::unreplaced_failure(agent_, world_.members());
    if (error.status() != HALYARD_TIMED_OUT || !unreplaced_failure) throw;
    wait_for_intact_groups();
    throw Error(*unreplaced_failure, error.what());
  }
}

void FinalizeBarrier::sync_members(const Members& members, const Incarnations& incarnations) {
  const auto abort_check = [&] {
    check_membership_changes();
    incarnations.check(agent_, members);
  };
  ControlExchange control(agent_, members, incarnations, mix(members.digest(), CollectiveCall::kFinalize), abort_check,
                          Activity::kFinalize);
  control.sync();
  control.sync();
  completes_without_failure([&] { control.sync(); });
}

// A rank is lost for good, so this process will exit without leaving, which breaks each of its groups. It first waits
// for the members of the groups that have lost nobody to finish their work. All ranks take the groups in the same
// order, so they cannot deadlock.
void FinalizeBarrier::wait_for_intact_groups() {
  std::map<uint64_t, const Members*> lists;
  for (const GroupState* state : states_) lists.emplace(state->members().digest(), &state->members());
  for (const auto& list : lists) {
    const Members& members = *list.second;
    if (const std::optional<Incarnations> incarnations = Incarnations::living(agent_, members))
      completes_without_failure([&] { sync_members(members, *incarnations); });
  }
}

void FinalizeBarrier::check_membership_changes() {
  const auto left = [](const Verdict& verdict) { return verdict.cause == HALYARD_CAUSE_LEFT; };
  if (std::ranges::any_of(agent_.view().verdicts(), left)) throw AllArrived();
  refuse_recoveries();
}

void FinalizeBarrier::refuse_recoveries() const {
  for (const GroupState* state : states_) refuse_recovery(agent_, *state);
}

}  // namespace

void finalize_barrier(Groups& groups, bool replacements_expected) {
  groups.announce_finalize();

  FinalizeBarrier(groups).run(replacements_expected);
}

}  // namespace halyard
