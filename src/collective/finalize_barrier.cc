// The barrier has three rounds. The first shows that every rank has entered, though some may have done so long ago and
// failed since. The second shows that they are all still alive. The third keeps any rank from exiting before the others
// have finished the second, because the verdict that a process exited can arrive before its leave message.
#include "collective/finalize_barrier.h"

#include <atomic>
#include <utility>

#include "base/digest.h"
#include "collective/grace_period.h"
#include "collective/peer_states.h"

namespace halyard {
namespace {

std::atomic<bool> is_exiting_with_an_error = false;

class FinalizeBarrier {
 public:
  FinalizeBarrier(const Groups& groups, FunctionRef<void(Group*)> once_all_are_in)
      : agent_(groups.agent()),
        world_(groups.world()),
        lists_(groups.member_lists()),
        once_all_are_in_(once_all_are_in) {}

  void run();

 private:
  struct AllArrived {};  // some rank has left the job, so every rank has entered the barrier

  bool sync_in_world();
  void sync_despite_failures();
  void sync_by_messages();
  void wait_for_intact_groups();
  void check(const Members& members) const;
  void throw_if_all_arrived() const;
  void answer_those_waiting() const;

  Agent& agent_;
  Group& world_;
  const std::vector<std::shared_ptr<const Members>> lists_;
  const FunctionRef<void(Group*)> once_all_are_in_;
  bool has_called_back_ = false;
};

void FinalizeBarrier::run() {
  try {
    agent_.completion().drain([](Rank) { return true; }, [&] { throw_if_all_arrived(); });
    agent_.enter_finalize();
    if (!sync_in_world()) sync_despite_failures();
  } catch (const AllArrived&) {
  }
  if (!has_called_back_) once_all_are_in_(nullptr);
  agent_.leave();
}

// Runs the barrier as a collective call on the world, so that a rank which makes another collective call gets
// HALYARD_MISMATCH. Returns false if the world is broken.
bool FinalizeBarrier::sync_in_world() {
  const auto round = [&] {
    world_.collectively([&](AbortCheck abort_check) {
      world_.channels().agree({CollectiveCall::kFinalize}, [&] {
        abort_check();
        answer_those_waiting();
      });
    });
  };
  // A world that has had a mismatch may refuse every other call for good, so the callback gets it only once.
  bool has_tried_world = false;
  const auto first_rounds = [&] {
    round();
    if (!std::exchange(has_tried_world, true)) {
      once_all_are_in_(&world_);
      has_called_back_ = true;
    }
    round();
  };
  const bool yields_to_mismatch = is_exiting_with_an_error && !world_.state().is_broken();
  for (;;) {
    try {
      if (!completes_without_failure(first_rounds)) return false;
      completes_without_failure(round);
      return true;
    } catch (const Error& error) {
      if (error.status() != HALYARD_MISMATCH || yields_to_mismatch) throw;
      if (world_.state().is_broken()) return false;
    }
  }
}

void FinalizeBarrier::sync_despite_failures() {
  announce_that_someone_finalizes(agent_);
  const Members& everyone = world_.members();
  while (!everyone.has_lost_any(agent_)) {
    try {
      return sync_by_messages();
    } catch (const Error& error) {
      // A partner that cannot be reached may still be working. The failure detector's gossip then completes the
      // barrier (see final_barrier.h).
      if (error.status() != HALYARD_TIMED_OUT && !everyone.has_lost_any(agent_)) throw;
    }
  }
  wait_for_intact_groups();
  check(everyone);
}

void FinalizeBarrier::sync_by_messages() {
  const Members& everyone = world_.members();
  const auto abort_check = [&] { check(everyone); };
  ControlExchange control(agent_, everyone, mix(everyone.digest(), CollectiveCall::kFinalize), abort_check,
                          Activity::kFinalize);
  control.sync();
  control.sync();
  completes_without_failure([&] { control.sync(); });
}

// This process will exit without leaving, which breaks each of its groups. So it first waits for the members of those
// that have lost nobody to finish their work. Members need not have the same groups, so each only says that it has
// arrived.
void FinalizeBarrier::wait_for_intact_groups() {
  for (const std::shared_ptr<const Members>& members : lists_) {
    if (members->size() == 1 || members->has_lost_any(agent_)) continue;
    ask_who_finalizes(agent_, world_.members());
    std::span<const Rank> rest = members->ranks();
    Rank awaited = kNoRank;
    const auto all_arrived = [&] {
      while (!rest.empty() && is_finalizing(agent_, awaited = rest.front())) rest = rest.subspan(1);
      return rest.empty();
    };
    const auto abort_check = [&] { check(*members); };
    completes_without_failure([&] {
      agent_.waits().wait_beyond_grace(all_arrived, abort_check, {Activity::kFinalize, {&awaited, 1}});
    });
  }
}

// The verdict on a rank that has left may come at any moment, and must not be taken for a failure.
void FinalizeBarrier::check(const Members& members) const {
  const bool has_lost_any = members.has_lost_any(agent_);
  throw_if_all_arrived();
  answer_those_waiting();
  if (has_lost_any) members.check(agent_);
}

void FinalizeBarrier::throw_if_all_arrived() const {
  if (first_to_leave(agent_)) throw AllArrived();
}

void FinalizeBarrier::answer_those_waiting() const { answer_who_finalizes(agent_, lists_); }

}  // namespace

void finalize_only_with_the_others() { is_exiting_with_an_error = true; }

void finalize_barrier(Groups& groups, FunctionRef<void(Group*)> once_all_are_in) {
  groups.announce_finalize();
  FinalizeBarrier(groups, once_all_are_in).run();
}

}  // namespace halyard
