// An attempt to recover is identified by a round number and the members' incarnations. It succeeds only when every
// member makes the same attempt.
//
// A member uses the first round that it has not finished, or a higher one that it has received in an epoch broadcast. A
// further failure changes the incarnations but not the round, so hundreds of failures cost one broadcast. If some
// members finish a round and others do not, those that finished request the next round, and the others join it.
#include "collective/recover.h"

#include <algorithm>
#include <bit>
#include <thread>

#include "base/digest.h"
#include "base/program_threads.h"
#include "collective/deadlock.h"
#include "collective/grace_period.h"
#include "collective/peer_states.h"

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

// Membership stops when the job is over, so the process that is named may be of another group.
void require_job_not_over(const Agent& agent) {
  if (const std::optional<Verdict> left = first_to_leave(agent)) fail_finalized(left->process);
}

// Throws if a member is missing whose replacement can never come. The status is that of a wait that has timed out,
// which a program does not retry at once.
void require_replaceable(Agent& agent, const Members& members) {
  // In a job that replaces no ranks, a process that a spare has started all the same is not taken in.
  const std::optional<Verdict> missing =
      replaces_ranks(agent) ? Incarnations::unreplaced_failure(agent, members) : Incarnations().failure(agent, members);
  if (!missing) return;
  if (replaces_ranks(agent)) return;
  throw Error(*missing,
              fmt::format("rank {} {}, and this job does not replace ranks; start it with halyard run --restarts K, "
                          "which covers a program's first job, and later ones with a HALYARD_JOB_NAME of their own",
                          missing->process.rank, describe(missing->cause)),
              HALYARD_TIMED_OUT);
}

[[noreturn]] void fail_paired_wrongly() {
  fail(HALYARD_MISMATCH,
       "the members may be recovering different groups of one list and tag, since they do not all have the same ones; "
       "give each group a tag of its own");
}

GossipTopic has_recovered(Agent& agent, const Members& members, Rank rank) {
  return {agent, Gossip::kHasRecovered, members.digest(), rank};
}

template <typename Words>
Words maxima_of(ControlExchange& control, const Words& own) {
  auto words = std::bit_cast<std::array<uint64_t, sizeof(Words) / sizeof(uint64_t)>>(own);
  control.maximum(words);
  return std::bit_cast<Words>(words);
}

// Other members know the group by another id, so the recovery must begin again under that.
struct Renumbered {};
// Another member has gone on from the loop that this one is recovering for.
struct LoopHasEnded {};

class Recovery {
 public:
  Recovery(Groups& groups, Group& group, Heap& heap, LoopProgress loop)
      : groups_(groups), group_(group), agent_(group.agent()), state_(group.state()), heap_(heap), loop_(loop) {}
  Recovery(const Recovery&) = delete;
  ~Recovery() { groups_.unpin_id(group_); }

  void run();

 private:
  struct Superseded {};  // another member has requested a higher round
  struct Postponed {};   // some members will first end their loop, and then make this attempt again

  void await_replacements();
  uint64_t request_recovery();
  void attempt();
  void check_attempt() const;
  void check_long_attempt(Time began);
  void leave_if_loop_has_ended();
  bool compare_loops_with_replacement() const;
  void require_none_finalizing();
  void discard_earlier_attempts(ControlExchange& control);
  // Returns a nonce that the members share.
  uint64_t compare_set_ups(ControlExchange& control);
  void require_same_group(ControlExchange& control, PairingEvidence evidence);
  void require_same_loop(const std::array<uint64_t, 3>& maxima) const;
  void note_set_ups_differ();
  std::vector<Identity> acknowledged_outsiders() const;
  void inherit_outsiders(ControlExchange& control);
  void inherit_predecessors_outsiders();

  Groups& groups_;
  Group& group_;
  Agent& agent_;
  GroupState& state_;
  Heap& heap_;
  const LoopProgress loop_;
  const uint64_t id_ = state_.id();
  const RecoveryFlag flag_{agent_, state_};
  std::vector<Identity> seen_finalizing_;
  Time finalizing_since_ = kNever;
  Incarnations incarnations_;
  std::vector<Identity> inherited_;  // see inherit_outsiders
  uint64_t round_ = 0;
  uint64_t opening_ = 0;
  bool have_all_met_ = false;  // in this attempt
  bool reset_ = false;
  bool is_stopped_alone_ = false;
};

void Recovery::run() {
  state_.suspend();
  state_.set_parent(groups_.effective_parent(state_));
  request_recovery();
  group_.wait_until_idle();
  const std::lock_guard lock(group_.attachments().mutex);
  await_replacements();
  agent_.completion().drain([&](Rank rank) { return group_.members().contains(rank); },
                            [&] { require_job_not_over(agent_), incarnations_.check(agent_, group_.members()); });

  while (!reset_) {
    try {
      attempt();
    } catch (const Superseded&) {
      // If only the final barrier was left, then some member has passed it and begun another recovery. This attempt has
      // succeeded too, and `reset_` ends the loop.
    } catch (const Postponed&) {
      // All have stopped at the same point, so the round is kept.
    } catch (const Error& error) {
      // An attempt that was interrupted at this member alone cannot be resumed, so the next must use other message
      // tags. A failure changes them through the incarnations, and otherwise the round must change. A mismatch stops
      // every member at the same point, and keeps the round, since a new one could make a slow member miss the error.
      if ((error.status() != HALYARD_MISMATCH || is_stopped_alone_) && !incarnations_.failure(agent_, group_.members()))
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
  for (const Identity outsider : inherited_) agent_.fencing().acknowledge_failure(outsider);
  agent_.completion().settle_reported_failures();
  group_.attachments().retired.clear();
  group_.attachments().destroys_differed = false;
  groups_.refused_creations().note_recovery(group_.members(), opening_,
                                            &group_ == &groups_.world() && incarnations_.replacements().empty());
  HALYARD_SLOW_ASSERT(incarnations_.is_no_older_than(state_.incarnations().value_or(Incarnations())));
  // Replacements that have just made a group together may recover it too, and have then outlived nothing.
  if (const auto before = state_.incarnations(); before && before->digest() != incarnations_.digest())
    groups_.note_caught_up();
  state_.restore(incarnations_, round_, opening_);
  group_.note_opened();
  groups_.set_latest_call(1);
  groups_.set_family_in_doubt(group_, false);
  has_recovered(agent_, group_.members(), agent_.self().rank).raise_to(agent_.self().incarnation);
  agent_.bootstrap().report_recovered();
}

void Recovery::await_replacements() {
  const Members& members = group_.members();
  const size_t known = agent_.view().verdicts().size();
  agent_.view().check_not_evicted();
  require_job_not_over(agent_);
  require_replaceable(agent_, members);
  const auto no_new_failure = [&] {
    agent_.view().check_not_evicted();
    require_job_not_over(agent_);
    flag_.answer();
    state_.check_parent();
    const std::vector<Verdict> verdicts = agent_.view().verdicts();
    for (const Verdict& verdict : std::span(verdicts).subspan(known))
      if (members.contains(verdict.process.rank)) throw agent_.view().error_for(verdict);
  };

  // The timeout counts from the first call that waited for this replacement. Ranks that time out exit, which fails the
  // others' calls, and if each new call restarted the timeout, the job would take one timeout for each rank to end.
  Group::RecoveryState& state = group_.recovery_state();
  const std::optional<Verdict> unreplaced_failure = Incarnations::unreplaced_failure(agent_, members);
  const std::optional<Verdict> earlier = std::exchange(state.unreplaced_failure, unreplaced_failure);
  if (!earlier || !unreplaced_failure || earlier->process != unreplaced_failure->process) state.since = now();
  try {
    incarnations_ = Incarnations::await(agent_, members, no_new_failure, state.since);
  } catch (const Error& error) {
    if (error.status() != HALYARD_TIMED_OUT) throw;
    if (state.unreplaced_failure) groups_.note_overdue(state.unreplaced_failure->process);
    state.unreplaced_failure.reset();  // the caller may choose to wait again
    throw;
  }
}

uint64_t Recovery::request_recovery() {
  const std::optional<uint64_t> round = groups_.request_recovery(group_, id_);
  if (!round) throw Renumbered();
  return *round;
}

void Recovery::attempt() {
  groups_.unpin_id(group_);
  have_all_met_ = false;
  round_ = request_recovery();
  const auto abort_check = [this] { check_attempt(); };
  const auto long_wait_check = [this](Time began) { check_long_attempt(began); };
  ControlExchange control(agent_, group_.members(), incarnations_, mix(id_, round_), abort_check, Activity::kRecovery,
                          LongWaitCheck(long_wait_check));
  discard_earlier_attempts(control);
  opening_ = compare_set_ups(control);
  have_all_met_ = true;
  // Every member has now fenced the failed processes and drained its writes, so no earlier write can still land.
  HALYARD_ASSERT(round_ > state_.round());
  HALYARD_ASSERT(state_.fault().has_value());  // which keeps this process's other threads out of the channels
  group_.channels().open(control);
  for (const auto& attachment : group_.attachments().living) attachment->open(control);
  reset_ = true;
  control.sync();
  group_.recovery_state().attempts.clear();
}

void Recovery::check_attempt() const {
  if (state_.id() != id_) throw Renumbered();
  require_job_not_over(agent_);
  incarnations_.check(agent_, group_.members());
  flag_.answer();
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
  if (const std::optional<EpochBroadcast> broadcast = agent_.view().latest_epoch(id_);
      broadcast && broadcast->round > round_)
    throw Superseded();
}

// What is found here stops this member alone, so the round is closed.
void Recovery::check_long_attempt(Time began) {
  groups_.reconcile_id(group_, incarnations_);
  if (state_.id() != id_) throw Renumbered();
  leave_if_loop_has_ended();
  try {
    // A replacement that has this group refuses first, which says more. It is given one more period to do so.
    if (!seen_finalizing_.empty()) fail_finalized(seen_finalizing_.front());
    for (const Identity replacement : incarnations_.replacements())
      if (is_finalizing(agent_, replacement.rank)) seen_finalizing_.push_back(replacement);
    require_none_finalizing();
    if (const std::optional<Rank> rank = find_destroyer(group_, incarnations_, round_))
      fail(HALYARD_MISMATCH, "the group cannot recover, because rank {} has destroyed it", *rank);
    // The thread that this one waits for may be the one that was refused.
    if (now() - began >= thresholds::kPairingInDoubt && groups_.is_family_in_doubt(group_)) fail_paired_wrongly();
    require_no_deadlock(groups_, {sequence_of_recoveries(state_, incarnations_), round_}, began);
  } catch (const Error& error) {
    if (error.status() == HALYARD_MISMATCH) is_stopped_alone_ = true;
    throw;
  }
}

// Those that have gone on may never come to this group again.
void Recovery::leave_if_loop_has_ended() {
  if (loop_.identity == 0 || have_all_met_) return;
  const bool is_awaited_elsewhere = compare_loops_with_replacement();
  if (!loop_.have_all_ended || (!has_any_ended_loop(group_, loop_.identity) && !is_awaited_elsewhere)) return;
  state_.close_round(round_);
  throw LoopHasEnded();
}

// If only the failed member had gone on, its replacement shows that by waiting for the same ranks in another loop. It
// must be certain that no other thread of it will come to this one. Returns whether that is so.
bool Recovery::compare_loops_with_replacement() const {
  enum Reason { kHasOneThread, kHasNoOtherGroup };
  const auto topic = [&](Reason reason) {
    return GossipTopic(agent_, Gossip::kLoopOfReplacement, group_.members().digest(), incarnations_.digest(), reason);
  };
  const auto own = static_cast<uint32_t>(mix(loop_.identity, groups_.numbering_of(group_).family));
  if (group_.is_unjoined()) {
    const auto is_other = [&](const std::shared_ptr<Group>& other) {
      return other.get() != &group_ && other.get() != &groups_.world() &&
             other->members().digest() == group_.members().digest();
    };
    const auto publish = [&](Reason reason) {
      if (!topic(reason).value()) topic(reason).assign(own);
    };
    if (has_one_program_thread()) publish(kHasOneThread);
    if (std::ranges::none_of(groups_.living_groups(), is_other)) publish(kHasNoOtherGroup);
    return false;
  }
  const bool has_lost_member = state_.incarnations().value_or(incarnations_).digest() != incarnations_.digest();
  const auto differs = [&](Reason reason) { return topic(reason).value().value_or(own) != own; };
  return has_lost_member && ((differs(kHasNoOtherGroup) && &group_ != &groups_.world()) ||
                             (differs(kHasOneThread) && has_one_program_thread()));
}

// A member that has forgotten the group cannot refuse. One that can is given ample time to, since that says more.
void Recovery::require_none_finalizing() {
  ask_who_finalizes_and_has_forgotten(agent_);
  const std::span<const Rank> ranks = group_.members().ranks();
  const auto found = std::ranges::find_if(ranks, [&](Rank rank) { return is_finalizing(agent_, rank); });
  finalizing_since_ = found == ranks.end() ? kNever : std::min(finalizing_since_, now());
  if (found != ranks.end() && now() - finalizing_since_ >= thresholds::kAbandonedWait)
    fail_finalized(incarnations_.identity(*found));
}

// An attempt that was interrupted, or that only a child made, leaves messages that nobody takes. Those of one sender
// arrive in order, so a child's have all come by the time that its list has.
void Recovery::discard_earlier_attempts(ControlExchange& control) {
  std::set<uint64_t>& attempts = group_.recovery_state().attempts;
  attempts.insert(control.tag());
  if (const std::optional<Rank> parent = group_.members().parent()) {
    control.send_value(*parent, attempts.size());
    for (const uint64_t tag : attempts) control.send_value(*parent, tag);
  }
  std::set<uint64_t> stale = attempts;
  for (const Rank child : group_.members().children())
    for (auto count = control.receive_value<size_t>(child); count > 0; --count)
      stale.insert(control.receive_value<uint64_t>(child));
  stale.erase(control.tag());
  agent_.messages().discard([&](Identity from, uint64_t tag) {
    return stale.contains(tag) || from.incarnation < incarnations_.identity(from.rank).incarnation;
  });
}

uint64_t Recovery::compare_set_ups(ControlExchange& control) {
  // The maximum of the complements is the complement of the minimum, so one all-reduce gives both.
  const uint64_t halos = group_.attachments().living.size();
  const uint64_t layout = heap_.layout();
  const uint64_t loop = loop_.identity;
  struct {
    std::array<uint64_t, 8> set_up;
    PairingEvidence pairing;
    std::array<uint64_t, 3> loops;
  } values{{layout, ~layout, halos, ~halos, group_.is_unjoined(), ~heap_.twins_freed(), control.propose_nonce(),
            !acknowledged_outsiders().empty()},
           groups_.evidence_for(group_),
           {loop, loop != 0 ? ~loop : 0, loop_.have_all_ended ? loop : 0}};
  values = maxima_of(control, values);
  const auto [most_layout, least_layout, most_halos, least_halos, any_new, least_twins_freed, nonce, any_outsiders] =
      values.set_up;
  require_same_group(control, values.pairing);
  require_same_loop(values.loops);

  // Layouts are compared only when no other thread can be allocating, and be further on at some members than at others.
  // That is so if the world is broken, as it is while it recovers or while a replacement is joining.
  const bool is_world = &group_ == &groups_.world();
  if ((any_new || is_world) && most_layout != ~least_layout) {
    note_set_ups_differ();
    fail(HALYARD_MISMATCH,
         "the members' symmetric memory differs: a replacement must first repeat every halyard_alloc, halyard_free and "
         "halyard_register; a member that is behind can make the missing calls now, and all can recover again");
  }
  if (most_halos != ~least_halos) {
    note_set_ups_differ();
    fail(HALYARD_MISMATCH, "the members have from {} to {} halo objects in the group, and this one has {}",
         ~least_halos, most_halos, halos);
  }
  if (is_world) heap_.set_twins_freed(~least_twins_freed);
  inherited_.clear();
  if (any_new && any_outsiders) inherit_outsiders(control);
  if (group_.is_unjoined()) inherit_predecessors_outsiders();
  return nonce;
}

// A doubt ends when another thread has recovered the older group, or has found that the ids differ.
void Recovery::require_same_group(ControlExchange& control, PairingEvidence evidence) {
  struct Words {
    PairingEvidence evidence;
    uint64_t is_overdue;
  } words{evidence, false};
  const Time deadline = now() + thresholds::kPairingInDoubt;
  while (judge_pairing(words.evidence) == Pairing::kInDoubt && !words.is_overdue) {
    std::this_thread::sleep_for(thresholds::kPairingCheckPeriod);
    groups_.reconcile_id(group_, incarnations_);
    check_attempt();
    words = maxima_of(control, Words{groups_.evidence_for(group_), now() >= deadline});
  }
  const Pairing pairing = judge_pairing(words.evidence);
  if (pairing == Pairing::kInDoubt) groups_.set_family_in_doubt(group_, true);
  if (pairing != Pairing::kRight) fail_paired_wrongly();
  if (!groups_.pin_id(group_, id_)) throw Renumbered();
}

// Any other difference between loops is for the restore to refuse.
void Recovery::require_same_loop(const std::array<uint64_t, 3>& maxima) const {
  const auto [most, least, ended] = maxima;
  if (ended == 0 || most == ~least) return;
  if (loop_.has_body_ended && loop_.identity == ended) throw LoopHasEnded();
  throw Postponed();
}

// The replacements outside the group that this process's operations reach.
std::vector<Identity> Recovery::acknowledged_outsiders() const {
  std::vector<Identity> outsiders;
  for (const Verdict& verdict : agent_.view().verdicts()) {
    const Rank rank = verdict.process.rank;
    if (group_.members().contains(rank)) continue;
    if (const PeerStatus known = agent_.view().peer_status(rank); known.alive && !known.failure)
      outsiders.push_back({rank, known.incarnation});
  }
  return outsiders;
}

// A new member may never recover a group with a rank that was replaced before it began. If all the older members reach
// that replacement, it has finished its set-up. The new one never knew the predecessor, and so may reach it too.
void Recovery::inherit_outsiders(ControlExchange& control) {
  const bool is_new = group_.is_unjoined();
  std::vector<uint64_t> least(agent_.size(), is_new ? 0 : UINT64_MAX);  // complements of incarnations
  if (!is_new)
    for (const auto [rank, incarnation] : acknowledged_outsiders()) least[rank] = ~uint64_t{incarnation};
  constexpr size_t kMostAtOnce = Messages::kMaxBytes / sizeof(uint64_t);
  for (size_t first = 0; first < least.size(); first += kMostAtOnce)
    control.maximum(std::span(least).subspan(first, std::min(kMostAtOnce, least.size() - first)));
  for (Rank rank = 0; is_new && rank < agent_.size(); ++rank)
    if (const Incarnation first = agent_.view().first_incarnation(rank); first > 0 && first == ~least[rank])
      inherited_.push_back({rank, first});
}

// There may be no older member to ask. But a replacement that has recovered another of this rank's groups did so with
// this process's predecessor, which reached it from then on.
void Recovery::inherit_predecessors_outsiders() {
  std::set<std::shared_ptr<const Members>> lists;
  for (const auto& state : groups_.states()) lists.insert(state->shared_members());
  for (Rank rank = 0; rank < agent_.size(); ++rank) {
    const Incarnation first = agent_.view().first_incarnation(rank);
    const auto has_met = [&](const auto& list) { return has_recovered(agent_, *list, rank).number() == first; };
    if (first > 0 && !group_.members().contains(rank) && std::ranges::any_of(lists, has_met))
      inherited_.push_back({rank, first});
  }
}

void Recovery::note_set_ups_differ() {
  state_.note_set_ups_differ();
  if (GroupState& world = groups_.world().state(); world.fault()) world.note_set_ups_differ();
}

}  // namespace

bool replaces_ranks(Agent& agent) { return agent.bootstrap().replaces_ranks() || agent.self().incarnation > 0; }

bool recover(Groups& groups, Group& group, Heap& heap, LoopProgress loop) {
  const std::unique_lock only(group.recovery_state().mutex, std::try_to_lock);
  if (!only) fail(HALYARD_INVALID_ARGUMENT, "another thread is already recovering this group");
  Bootstrap& bootstrap = group.agent().bootstrap();
  bootstrap.report_milestone(Milestone::kRecovering, 0);
  for (;;) {
    try {
      Recovery(groups, group, heap, loop).run();
      break;
    } catch (const Renumbered&) {
      // It begins again.
    } catch (const LoopHasEnded&) {
      return false;
    }
  }
  bootstrap.report_milestone(Milestone::kRecovered, 0);
  groups.note_tree_connected(group);
  return true;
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
  if (refusal) return static_cast<uint32_t>(refusal->round);
  // A replacement may have finalized without making the group.
  const auto has_given_up = [&](Rank rank) { return is_finalizing(agent, rank); };
  return !first_to_leave(agent) && std::ranges::any_of(state.members().ranks(), has_given_up) ? std::optional(0U)
                                                                                              : std::nullopt;
}

}  // namespace halyard
