// The barrier has three rounds. The first shows that every rank has entered, though some may have done so long ago and
// failed since. The second shows that they are all still alive. The third keeps any rank from exiting before the others
// have finished the second, because the verdict that a process exited can arrive before its leave message.
#include "collective/finalize_barrier.h"

#include <algorithm>

#include "base/digest.h"
#include "collective/grace_period.h"
#include "collective/peer_states.h"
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
  void throw_if_all_arrived() const;
  void answer_those_waiting() const;

  const Groups& groups_;
  Agent& agent_;
  Group& world_;
  const std::vector<std::shared_ptr<GroupState>> states_;
};

void FinalizeBarrier::run(bool replacements_expected) {
  try {
    agent_.completion().drain([](Rank) { return true; }, [&] { throw_if_all_arrived(); });
    agent_.enter_finalize();
    if (!sync_in_world()) sync_despite_failures(replacements_expected);
  } catch (const AllArrived&) {
  }
  agent_.leave();
}

// Runs the barrier as a collective call on the world, so that a rank which makes another collective call gets
// HALYARD_MISMATCH. Returns false if the world is broken.
bool FinalizeBarrier::sync_in_world() {
  const auto round = [&] {
    world_.collectively(CollectiveCall::kFinalize, [&](AbortCheck abort_check) {
      world_.channels().agree({CollectiveCall::kFinalize}, [&] {
        abort_check();
        answer_those_waiting();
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
  announce_that_someone_finalizes(agent_);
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
// for the members of the groups that have lost nobody to finish their work. Members need not have the same groups,
// since a replacement lacks those that its predecessor destroyed, so each only says that it has arrived.
void FinalizeBarrier::wait_for_intact_groups() {
  std::map<uint64_t, const Members*> lists;
  for (const auto& state : states_) lists.emplace(state->members().digest(), &state->members());
  for (const auto& list : lists) {
    const Members& members = *list.second;
    const std::optional<Incarnations> incarnations = Incarnations::living(agent_, members);
    if (!incarnations || members.size() == 1) continue;
    ask_who_finalizes(agent_, world_.state());
    std::span<const Rank> rest = members.ranks();
    Rank awaited = kNoRank;
    const auto all_arrived = [&] {
      while (!rest.empty() && is_finalizing(agent_, awaited = rest.front())) rest = rest.subspan(1);
      return rest.empty();
    };
    const auto abort_check = [&] {
      check_membership_changes();
      incarnations->check(agent_, members);
    };
    completes_without_failure([&] {
      agent_.waits().wait_for(all_arrived, abort_check, {Activity::kFinalize, {&awaited, 1}});
    });
  }
}

void FinalizeBarrier::check_membership_changes() {
  throw_if_all_arrived();
  answer_those_waiting();
}

void FinalizeBarrier::throw_if_all_arrived() const {
  if (first_to_leave(agent_) || agent_.bootstrap().job_finalized()) throw AllArrived();
}

void FinalizeBarrier::answer_those_waiting() const {
  for (const auto& state : states_) refuse_recovery(agent_, *state);
  answer_who_finalizes(agent_, states_, groups_.has_forgotten_groups());
}

}  // namespace

void finalize_barrier(Groups& groups, bool replacements_expected) {
  groups.announce_finalize();

  FinalizeBarrier(groups).run(replacements_expected);
}

}  // namespace halyard
