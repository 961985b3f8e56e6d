// An attempt to recover is identified by a round number and the members' incarnations. It succeeds only when every
// member makes the same attempt.
//
// A member uses the first round that it has not finished, or a higher one that it has received in an epoch broadcast. A
// further failure changes the incarnations but not the round, so hundreds of failures cost one broadcast. If some
// members finish a round and others do not, those that finished request the next round, and the others join it.
#include "collective/recover.h"

#include <algorithm>

#include "base/digest.h"
#include "collective/grace_period.h"

namespace halyard {
namespace {

// A member that finalizes because of a mismatch, or an error in its checkpoint loop, has not finished the work, and the
// others must not think that it has. So its refusal has a topic of its own.
uint64_t topic_of_refusals(const GroupState& state, bool after_mismatch) {
  return mix(state.id(), CollectiveCall::kFinalize, after_mismatch);
}

// The cause tells this apart from the mismatches that are mistakes.
[[noreturn]] void fail_finalized(Identity member) {
  throw Error({member, HALYARD_CAUSE_LEFT},
              fmt::format("the group cannot recover, because rank {} has called halyard_finalize", member.rank),
              HALYARD_MISMATCH);
}

// Throws if a member is missing whose replacement can never come. The status is that of a wait that has timed out,
// which a program does not retry at once.
void require_replaceable(Agent& agent, const Members& members) {
  const std::optional<Verdict> missing = Incarnations::unreplaced_failure(agent, members);
  if (!missing) return;
  if (missing->cause == HALYARD_CAUSE_LEFT) fail_finalized(missing->process);
  if (replaces_ranks(agent)) return;
  throw Error(*missing,
              fmt::format("rank {} {}, and this job does not replace ranks; start it with halyard run --restarts K",
                          missing->process.rank, describe(missing->cause)),
              HALYARD_TIMED_OUT);
}

class Recovery {
 public:
  Recovery(Groups& groups, Group& group, uint64_t layout)
      : groups_(groups), group_(group), agent_(group.agent()), state_(group.state()), layout_(layout) {}

  void run();

 private:
  struct Superseded {};  // another member has requested a higher round

  void await_replacements();
  void attempt();
  void check_attempt() const;
  void compare_set_ups(ControlExchange& control);

  Groups& groups_;
  Group& group_;
  Agent& agent_;
  GroupState& state_;
  const uint64_t layout_;
  Incarnations incarnations_;
  uint64_t round_ = 0;
  bool reset_ = false;
};

void Recovery::run() {
  state_.suspend();
  state_.request_recovery();
  group_.wait_until_idle();
  const std::lock_guard lock(group_.attachments().mutex);
  await_replacements();
  agent_.completion().drain([&](Rank rank) { return group_.members().contains(rank); },
                            [&] { incarnations_.check(agent_, group_.members()); });

  while (!reset_) {
    try {
      attempt();
    } catch (const Superseded&) {
      // If only the final barrier was left, then some member has passed it and begun another recovery. This attempt has
      // succeeded too, and `reset_` ends the loop.
    } catch (const Error& error) {
      // An attempt that was interrupted at this member alone cannot be resumed, so the next must use other message
      // tags. A failure changes them through the incarnations, and otherwise the round must change. A mismatch stops
      // every member at the same point, and keeps the round, since a new one could make a slow member miss the error.
      if (error.status() != HALYARD_MISMATCH && !incarnations_.failure(agent_, group_.members()))
        state_.close_round(round_);
      if (error.status() == HALYARD_MISMATCH && error.verdict().cause != HALYARD_CAUSE_LEFT) state_.note_mismatch();
      // Only connecting has a deadline here.
      if (error.status() == HALYARD_TIMED_OUT) agent_.bootstrap().report_group_unreachable();
      throw;
    } catch (const std::exception&) {
      state_.close_round(round_);
      throw;
    }
  }

  // Once a failure is acknowledged, operations on that rank reach its replacement. So first wait for calls on other
  // broken groups, which still use the predecessor's addresses.
  groups_.wait_until_idle();
  for (const Identity replacement : incarnations_.replacements())
    if (replacement != agent_.self()) agent_.fencing().acknowledge_failure(replacement);
  group_.attachments().retired.clear();
  HALYARD_SLOW_ASSERT(incarnations_.is_no_older_than(state_.incarnations().value_or(Incarnations())));
  state_.restore(incarnations_, round_);
  agent_.bootstrap().report_recovered();
}

void Recovery::await_replacements() {
  const Members& members = group_.members();
  const size_t known = agent_.view().verdicts().size();
  agent_.view().check_not_evicted();
  require_replaceable(agent_, members);
  const auto no_new_failure = [&] {
    agent_.view().check_not_evicted();
    state_.check_parent();
    const std::vector<Verdict> verdicts = agent_.view().verdicts();
    for (const Verdict& verdict : std::span(verdicts).subspan(known))
      if (members.contains(verdict.process.rank)) throw agent_.view().error_for(verdict);
  };

  // The timeout counts from the first call that waited for this replacement. Ranks that time out exit, which fails the
  // others' calls, and if each new call restarted the timeout, the job would take one timeout for each rank to end.
  Group::RecoveryState& state = group_.recovery_state();
  const std::optional<Verdict> unreplaced_failure = Incarnations::unreplaced_failure(agent_, members);
  if (std::exchange(state.unreplaced_failure, unreplaced_failure) != unreplaced_failure || !unreplaced_failure)
    state.since = now();
  try {
    incarnations_ = Incarnations::await(agent_, members, no_new_failure, state.since);
  } catch (const Error& error) {
    if (error.status() != HALYARD_TIMED_OUT) throw;
    if (state.unreplaced_failure) groups_.note_overdue(state.unreplaced_failure->process);
    state.unreplaced_failure.reset();  // the caller may choose to wait again
    throw;
  }
}

void Recovery::attempt() {
  round_ = state_.request_recovery();
  const auto abort_check = [this] { check_attempt(); };
  ControlExchange control(agent_, group_.members(), incarnations_, mix(state_.id(), round_), abort_check,
                          Activity::kRecovery);
  compare_set_ups(control);
  // Every member has now fenced the failed processes and drained its writes, so no earlier write can still land.
  HALYARD_ASSERT(round_ > state_.round());
  HALYARD_ASSERT(state_.fault().has_value());  // which keeps this process's other threads out of the channels
  group_.channels().open(control);
  for (const auto& attachment : group_.attachments().living) attachment->open(control);
  reset_ = true;
  control.sync();
}

void Recovery::check_attempt() const {
  incarnations_.check(agent_, group_.members());
  state_.check_parent();
  for (const bool after_mismatch : {true, false}) {
    const std::optional<EpochBroadcast> refusal = agent_.view().latest_epoch(topic_of_refusals(state_, after_mismatch));
    if (!refusal || refusal->author != incarnations_.identity(refusal->author.rank)) continue;
    if (!after_mismatch) fail_finalized(refusal->author);
    throw MismatchElsewhere(HALYARD_MISMATCH,
                            fmt::format("the group cannot recover: rank {} met an error, or found that the members' "
                                        "set-ups differ, and has called halyard_finalize",
                                        refusal->author.rank));
  }
  if (const std::optional<EpochBroadcast> broadcast = agent_.view().latest_epoch(state_.id());
      broadcast && broadcast->round > round_)
    throw Superseded();
}

void Recovery::compare_set_ups(ControlExchange& control) {
  // The maximum of the complements is the complement of the minimum, so one all-reduce gives both.
  const uint64_t halos = group_.attachments().living.size();
  std::array<uint64_t, 5> values{layout_, ~layout_, halos, ~halos, group_.is_unjoined()};
  control.maximum(values);
  const auto [most_layout, least_layout, most_halos, least_halos, any_new] = values;

  // Layouts are compared only when no other thread can be allocating, and be further on at some members than at others.
  // That is so if the world is broken, as it is while it recovers or while a replacement is joining.
  const bool heap_is_still = any_new || &group_ == &groups_.world();
  if (heap_is_still && most_layout != ~least_layout)
    fail(HALYARD_MISMATCH,
         "the members' symmetric memory differs: a replacement must first repeat every halyard_alloc, halyard_free and "
         "halyard_register, and a survivor can catch up only if halyard_init was given set_up_despite_failure");
  if (most_halos != ~least_halos)
    fail(HALYARD_MISMATCH, "the members have from {} to {} halo objects in the group, and this one has {}",
         ~least_halos, most_halos, halos);
}

}  // namespace

bool replaces_ranks(Agent& agent) { return agent.bootstrap().replaces_ranks() || agent.self().incarnation > 0; }

void recover(Groups& groups, Group& group, uint64_t layout) {
  const std::unique_lock only(group.recovery_state().mutex, std::try_to_lock);
  if (!only) fail(HALYARD_INVALID_ARGUMENT, "another thread is already recovering this group");
  Bootstrap& bootstrap = group.agent().bootstrap();
  bootstrap.report_milestone(Milestone::kRecovering, 0);
  Recovery(groups, group, layout).run();
  bootstrap.report_milestone(Milestone::kRecovered, 0);
}

void refuse_recovery(Agent& agent, const GroupState& state) {
  if (!state.fault()) return;
  const std::optional<Incarnations> incarnations = Incarnations::living(agent, state.members());
  if (!incarnations) return;
  // A refusal lapses when its author is replaced, so each change of incarnations needs a refusal with a higher round.
  uint64_t round = 1;
  for (const Identity replacement : incarnations->replacements()) round += replacement.incarnation;
  // The low half names the finished loop, so a member that has finished one prevails over a member that has not.
  round = round << 32 | state.finished_loop();
  const uint64_t topic = topic_of_refusals(state, state.has_mismatch());
  const std::optional<EpochBroadcast> refusal = agent.view().latest_epoch(topic);
  if (!refusal || refusal->round < round) agent.fencing().broadcast_epoch(topic, round);
}

std::optional<uint32_t> loop_finished_by_refuser(Agent& agent, const GroupState& state) {
  const std::optional<EpochBroadcast> refusal = agent.view().latest_epoch(topic_of_refusals(state, false));
  return refusal ? std::optional(static_cast<uint32_t>(refusal->round)) : std::nullopt;
}

}  // namespace halyard
