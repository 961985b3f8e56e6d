#include "launcher/drains.h"

#include <csignal>

#include "launcher/wording.h"

namespace halyard::launcher {

using rendezvous::DrainReply;
using rendezvous::DrainRequest;
using rendezvous::DrainState;

Drains::Drains(Loop& loop, const Self& self, const Parts& parts)
    : self_(self),
      parts_(parts),
      mailbox_(loop, self, [this](HostIndex host) { on_command(host); }),
      timer_(loop),
      news_timer_(loop),
      killer_(loop),
      eviction_timer_(loop),
      joining_timer_(loop),
      command_timer_(loop),
      leaving_timer_(loop),
      notice_timer_(loop) {
  parts.rendezvous.subscribe<DrainRequest>([this](Token from, DrainRequest& request) { on_request(from, request); });
  parts.rendezvous.subscribe<rendezvous::OtherEndOfCut>([this](Token from, rendezvous::OtherEndOfCut& /*message*/) {
    if (self_.placement) other_end_of_cut_ = self_.placement->index_of(from);
  });
  parts.rendezvous.subscribe<rendezvous::LeftBeforeCheckpoints>(
      [this](Token /*from*/, auto& left) { parts_.admissions.note_left_before_checkpoints(left.job, left.ranks); });
  parts.rendezvous.subscribe<rendezvous::SeenExits>(
      [this](Token /*from*/, auto& exits) { parts_.admissions.note_exits_elsewhere(exits); });
  parts.rendezvous.subscribe<DrainReply>([this](Token /*from*/, DrainReply& reply) {
    const auto command = commands_.find(reply.host);
    if (command == commands_.end() || command->second.number != reply.command) return;
    command->second.is_answered = true;
    if (reply.state == DrainState::kHandingOver || reply.state == DrainState::kMoved) {
      const Duration silence = reply.is_needed ? kSilenceOfNeededLeaver : kPeerSilence;
      command->second.handing_over_until = reply.state == DrainState::kMoved ? Time{} : now() + silence;
      command->second.is_needed = reply.state == DrainState::kHandingOver && reply.is_needed;
      command->second.has_stopped = true;
      reply.state == DrainState::kMoved ? follow_commands() : mailbox_.set_state(reply.host, reply.state);
      return;
    }
    if (!command->second.has_stopped) command->second.is_needed = reply.is_needed != 0;
    mailbox_.set_state(reply.host, reply.state);
    if (reply.state != DrainState::kAccepted) commands_.erase(reply.host);
  });
}

void Drains::begin() { mailbox_.set_session(self_.options.hosts == 1 ? self_.token : parts_.rendezvous.session()); }

bool Drains::can_move() const {
  const Admissions& admissions = parts_.admissions;
  return self_.placement && self_.host != kNoHost && admissions.moves_ranks() && admissions.rank_table() &&
         !admissions.over() && !parts_.shutdown.ending();
}

void Drains::request(HostIndex host, DrainReason reason, uint32_t command) {
  if (!self_.placement || !self_.placement->held(host)) return;
  const placement::Holder& holder = self_.placement->holder(host);
  parts_.rendezvous.send_to(holder.token, DrainRequest{reason, holder.since, command});
}

void Drains::on_request(Token from, const DrainRequest& request) {
  if (request.since != held_since_ || request.reason >= DrainReason::kSignal) return;
  DrainState state = is_announced_ ? DrainState::kAccepted : DrainState::kAsked;
  if (!can_move()) state = parts_.admissions.moves_ranks() ? DrainState::kNotRunning : DrainState::kNoRestarts;
  for (HostIndex host = 0; self_.placement && host < self_.placement->host_count(); ++host)
    if (self_.placement->holder(host).replaces_none != 0) state = DrainState::kNoRestarts;
  if (parts_.pmi.is_used()) state = DrainState::kUsesMpi;
  if (request.reason == DrainReason::kCommand) {
    Asker& asker = askers_[from];
    if (request.command > asker.command) asker = {request.command, state, now()};
    if (request.command == asker.command) state = asker.state;
    if (request.command < asker.command) return;
    // A move that is asked about again has not been refused at once, and may have to wait for others.
    const DrainState said =
        state == DrainState::kAsked && now() - asker.since > kPeerSilence ? DrainState::kAccepted : state;
    if (said != DrainState::kAsked) answer(from, said, request.command);
  }
  if (state != DrainState::kAsked && state != DrainState::kAccepted) return;
  if (reason_ == DrainReason::kSignal || (reason_ && request.reason != DrainReason::kCommand)) return;
  if (reason_ != request.reason) begin_move(request.reason);
}

// This host may be lost before it can say more, and its ranks are then replaced just as if they had moved.
void Drains::answer(Token asker, DrainState state, uint32_t command) {
  const bool is_needed = state == DrainState::kAccepted && !bound_.empty();
  has_said_needed_ |= is_needed;
  parts_.rendezvous.send_to(asker, DrainReply{host_, state, command, is_needed});
}

void Drains::answer_askers(DrainState state) {
  for (auto& [token, asker] : askers_) {
    if (asker.state != DrainState::kAsked && asker.state != DrainState::kAccepted) continue;
    asker.state = state;
    answer(token, state, asker.command);
  }
}

// A move of guests gives way, and those that it has stopped still go home.
void Drains::begin_move(DrainReason reason) {
  const bool is_leaving = is_committed_ && reason_;
  reason_ = reason;
  if (is_leaving) {
    if (stopped_at_ != kNever) parts_.placement.leave(false);
    return;
  }
  make_move(reason == DrainReason::kSignal    ? Move::Kind::kNotice
            : reason == DrainReason::kCommand ? Move::Kind::kAnywhere
                                              : Move::Kind::kToSpare);
  if (reason == DrainReason::kUnreliable || is_unfit_) move_->hurry();
  if (is_unfit_) move_->expect_no_restore();
  if (reason == DrainReason::kSignal) move_->set_deadline(signal_deadline_);
  review();
}

void Drains::begin_move_of_guests() {
  const auto can_go_home = [&](Rank rank) { return self_.placement->can_go_home(rank); };
  if (std::ranges::none_of(parts_.admissions.ranks(), can_go_home)) return;
  if (now() >= next_move_of_guests_) return make_move(Move::Kind::kGuests);
  timer_.set(next_move_of_guests_ - now(), [this] { review(); });
}

void Drains::make_move(Move::Kind kind) {
  is_committed_ = false;
  move_.emplace(
      self_,
      Move::Parts{parts_.ranks, parts_.admissions, parts_.placement, parts_.files, bound_, [this] { review_soon(); }},
      kind, question_id_);
}

// Only SIGTERM is a notice that leaves time for a checkpoint.
bool Drains::leave_on(int signal) {
  if (leaving_) {
    if (signal_ == 0) signal_ = signal;
    signal_deadline_ = std::min(signal_deadline_, now() + (signal == SIGTERM ? kPreemptionTimeout : 0s));
    stay_while_needed();
    return true;
  }
  const bool are_finishing = signal == SIGTERM && self_.options.hosts > 1 && parts_.admissions.moves_ranks() &&
                             parts_.admissions.over() && !parts_.ranks.empty() && !parts_.shutdown.ending() &&
                             !parts_.pmi.is_used();
  if (!can_move() && !are_finishing) return false;
  if (parts_.pmi.is_used()) {
    parts_.shutdown.end_by_signal(signal, Tell::kEveryHost);
    return true;
  }
  signal_deadline_ = now() + (signal == SIGTERM ? kPreemptionTimeout : 0s);
  parts_.output.say(fmt::format("draining host {}, on {}", host_, signal_name(signal)));
  act_on_notice(signal);
  return true;
}

// If every rank is here, nothing of the job would outlive this host. So its guests go home first, if they can in time.
void Drains::act_on_notice(int signal) {
  if (parts_.admissions.over()) {  // the ranks have the rest of the notice in which to exit
    signal_ = signal;
    reason_ = DrainReason::kSignal;
    return review();
  }
  if (!can_move()) return parts_.shutdown.end_by_signal(signal, Tell::kNobody);
  const bool has_every_rank = std::ssize(parts_.admissions.ranks()) == self_.options.ranks;
  const Duration waited = now() + kPreemptionTimeout - signal_deadline_;
  const Duration patience = self_.placement->any_can_go_home() ? kPreemptionTimeout / 2 : kForNewSpareToTakeIndex;
  if (!reason_ && has_every_rank && waited < patience && parts_.shutdown.exit_deadline() == kNever)
    return notice_timer_.set(kMissingRankReview, [this, signal] { act_on_notice(signal); });
  signal_ = signal;
  is_announced_ = true;
  answer_askers(DrainState::kAccepted);
  begin_move(DrainReason::kSignal);
}

void Drains::yield_to_spare() {
  if (can_move() && !reason_) on_request(self_.token, {DrainReason::kUnreliable, held_since_});
}

void Drains::leave_as_unfit() {
  if (!can_move() || reason_) return;
  is_unfit_ = true;
  is_resilient_ = true;  // no rank here has got far enough to say, and this disk may have their only files
  begin_move(DrainReason::kCommand);
}

// If the cut between two hosts lasts, a replacement here will get no further than its predecessor. So the host yields
// to a spare at once if that costs nothing, because every rank here has lost its work anyway. If some are in groups
// that still step, it waits to be evicted a second time.
void Drains::note_cut_off() {
  const Duration since_last = now() - std::exchange(cut_off_at_, now());
  if (since_last > kSameEviction && since_last < kEvictionWindow) return yield_to_spare();
  eviction_timer_.set(kTimeToReportError, [this] {
    const auto has_lost_its_work = [&](const auto& entry) {
      return !entry.second.fault.empty() || entry.second.last_idle_at() > cut_off_at_ - kSameEviction;
    };
    if (std::ranges::all_of(parts_.ranks.processes(), has_lost_its_work)) yield_to_spare();
  });
}

void Drains::note_eviction(const Eviction& eviction) {
  if (!can_move()) return;
  const HostIndex other = self_.host_of(eviction.peer);
  if (eviction.loser != eviction.peer)
    other_end_of_cut_ = other;
  else if (self_.placement->held(other))
    parts_.rendezvous.send_to(self_.placement->holder(other).token, rendezvous::OtherEndOfCut{});
}

void Drains::note_joining() {
  const bool small = self_.options.hosts <= kMostHostsOnSmallNetwork;
  joining_timer_.set(small ? kJoiningTimeout : kJoiningTimeoutOnLargeNetwork, [this] {
    if (!can_move() || parts_.admissions.any_member() || parts_.ranks.empty()) return;
    leave_if_no_rank_can_join();
    yield_to_spare();
    note_joining();
  });
}

void Drains::note_joined() {
  has_had_member_ = true;
  joining_timer_.cancel();
}

// A spare whose launcher is answered at once, while none of its ranks has ever been, is not merely cut off for now.
void Drains::leave_if_no_rank_can_join() {
  const Duration patience = std::max(self_.settings.startup_timeout / kPartsOfStartUpForSpareToJoin, kJoiningTimeout);
  const auto has_waited = [&](const auto& entry) {
    return entry.second.reached_init() && now() - entry.second.started_at() > patience;
  };
  if (!self_.came_as_spare || has_had_member_ || !std::ranges::all_of(parts_.ranks.processes(), has_waited)) return;
  // The others may have let these ranks in, unknown to this launcher, and only a majority could then put them out.
  // Any host that has changed hands may be in the same plight.
  Rank settled = 0;
  for (Rank rank = 0; rank < self_.options.ranks; ++rank)
    settled += self_.placement->holder(self_.host_of(rank)).since == placement::kFirstVersion;
  if (2 * settled <= self_.options.ranks) return;
  parts_.placement.ask(placement::Question::Kind::kStillHolder, [this, asked_at = now()](bool yes) {
    const bool was_in_touch = std::exchange(was_answered_, yes && now() - asked_at < kPeerSilence);
    if (was_in_touch && was_answered_ && !has_had_member_) leave_as_unfit();
  });
}

void Drains::on_placement_changed() {
  const placement::Placement& placement = *self_.placement;
  follow_commands();
  for (std::set<Rank>* ranks : {&bound_, &restored_})
    std::erase_if(*ranks, [&](Rank rank) { return !parts_.admissions.owns(rank); });
  const placement::Version held_since =
      self_.host == kNoHost ? placement::kNoVersion : placement.holder(self_.host).since;
  const HostIndex before = std::exchange(host_, self_.host);
  if (std::exchange(held_since_, held_since) != held_since && before != kNoHost) on_index_lost(before);
  review();
}

void Drains::on_index_lost(HostIndex host) {
  const std::optional<DrainReason> reason = std::exchange(reason_, std::nullopt);
  end_move();
  stopping_.clear();
  killer_.cancel();
  hand_over_deadline_ = kNever;
  cut_off_at_ = kLongAgo;
  if (reason == DrainReason::kSignal || reason == DrainReason::kCommand) {
    leaving_ = {host, *reason, had_only_files_ ? kNever : now() + self_.settings.startup_timeout};
    if (!parts_.files.left_shards().empty())
      parts_.output.say(
          fmt::format("this machine is no longer host {}, and stays while its ranks' replacements may need it", host));
    parts_.placement.retire();
    return stay_while_needed();
  }
  askers_.clear();
  unsafe_.clear();
  left_at_checkpoint_ = false;
  if (self_.host == kNoHost)
    parts_.output.say(fmt::format("this machine is no longer host {}, and stands by as a spare", host));
}

// Ranks that had consented could do without this machine. Those that had yet to restore have said no such thing.
void Drains::stay_while_needed() {
  if (!leaving_) return;
  const Time own_deadline = parts_.files.left_shards().awaits_first_restore() ? kNever : leaving_->deadline;
  const Time deadline = std::min({own_deadline, signal_deadline_, parts_.shutdown.exit_deadline()});
  if (parts_.files.left_shards().empty() || now() >= deadline) return finish_leaving();
  tell_askers(leaving_->host, DrainState::kHandingOver);
  leaving_timer_.set(kRoundInterval, [this] { stay_while_needed(); });
}

bool Drains::may_have_only_copy() const {
  const LeftShards& left = parts_.files.left_shards();
  return left.awaits_first_restore() || (!left.empty() && (had_only_files_ || !unsafe_.empty()));
}

void Drains::finish_leaving() {
  if (!leaving_) return;
  const auto [host, reason, deadline] = *std::exchange(leaving_, std::nullopt);
  const std::optional<Ending>& ending = parts_.shutdown.ending();
  // It has been told to go, or else the job has ended, and not well.
  const bool is_too_soon = !ending && may_have_only_copy() && !parts_.rendezvous.loss().empty();
  const DrainState state = ending && ending->exit_status != 0 ? DrainState::kNotRunning
                           : is_too_soon                      ? DrainState::kLeftTooSoon
                                                              : DrainState::kMoved;
  tell_askers(host, state);
  if (commands_.erase(host) != 0) mailbox_.set_state(host, state);
  const std::string how = describe_departure();
  parts_.files.left_shards().withdraw_offers();
  if (reason == DrainReason::kSignal || (is_too_soon && signal_ != 0)) {
    const std::string text = fmt::format("host {} was ended by {}; its ranks left{}", host, signal_name(signal_), how);
    parts_.shutdown.end({.kind = Ending::Kind::kAbort, .exit_status = 128 + signal_, .text = text}, Tell::kNobody);
  } else if (is_unfit_) {
    parts_.shutdown.end(
        {.kind = Ending::Kind::kAbort,
         .text = fmt::format("the program cannot start here, so the ranks of host {} have gone elsewhere", host)},
        Tell::kNobody);
  } else if (state == DrainState::kMoved) {
    parts_.output.say(fmt::format("host {} is drained; its ranks left{}", host, how));
    parts_.shutdown.end({.kind = Ending::Kind::kAbort, .exit_status = 0}, Tell::kNobody);
  }
}

std::string Drains::describe_departure() const {
  if (unsafe_.empty() && signal_ != 0 && parts_.files.left_shards().awaits_first_restore())
    return ", and their replacements had yet to look for checkpoint files here";
  if (unsafe_.empty()) return left_at_checkpoint_ ? " at a checkpoint" : "";
  const std::string ranks = name_some("rank", unsafe_, unsafe_.size());
  if (is_unsafe_kept_ && parts_.files.left_shards().empty())
    return fmt::format(", and what {} had saved was handed over", ranks);
  if (is_unsafe_kept_ && parts_.files.left_shards().has_only_files())
    return fmt::format(", and what {} had saved is in this machine's checkpoint directory, and may be nowhere else",
                       ranks);
  return fmt::format(", and what {} had saved {} lost with them", ranks, were_all_asked_ ? "is" : "may be");
}

void Drains::tell_askers(HostIndex host, DrainState state) {
  for (const auto& [token, asker] : askers_)
    if (asker.state == DrainState::kAccepted)
      parts_.rendezvous.send_to(token, DrainReply{host, state, asker.command, may_have_only_copy()});
}

void Drains::note_answer(const RankProcess& process) {
  restored_.insert(process.rank());
  if (const MoveAnswer& answer = process.move_answer(); answer.question == kNoMove) {
    bound_.erase(process.rank());
    if (answer.safety == MoveSafety::kAfterSave || answer.safety == MoveSafety::kNever) bound_.insert(process.rank());
  }
  end_ranks_once_handed_over();
  review_soon();
}

void Drains::review_soon() {
  if (move_) news_timer_.set(0s, [this] { review(); });
}

void Drains::review() {
  // A signalled host that can no longer hand its ranks on, or that nobody answers, ends as it would have anyway.
  const bool overdue = stopped_at_ != kNever && now() - stopped_at_ >= kLeavingTimeout;
  if (reason_ == DrainReason::kSignal && (overdue || parts_.admissions.over() || !move_) && !parts_.shutdown.ending()) {
    if (overdue || now() >= signal_deadline_) return parts_.shutdown.end_by_signal(signal_, Tell::kNobody);
    if (!move_ && can_move()) {  // the program's next job has begun
      is_announced_ = true;
      return begin_move(DrainReason::kSignal);
    }
    timer_.set(kMissingRankReview, [this] { review(); });
  }
  if (!can_move()) {
    stopping_.clear();
    killer_.cancel();
    hand_over_deadline_ = kNever;
    return end_move();
  }
  follow_stopped_ranks();
  if (!move_) begin_move_of_guests();
  if (!move_) return;
  timer_.set(kMissingRankReview, [this] { review(); });
  if (!is_committed_) advance_move();
}

void Drains::advance_move() {
  if (!move_) return;
  const Duration patience = reason_ == DrainReason::kCommand ? self_.settings.startup_timeout : kConsentTimeout;
  const Move::Outcome outcome = move_->advance(patience);
  if (reason_ && move_->is_reserved() && !std::exchange(is_announced_, true)) {
    answer_askers(DrainState::kAccepted);
    parts_.output.say(fmt::format("draining host {}, {}", host_,
                                  is_unfit_                          ? "since the program cannot start here"
                                  : reason_ == DrainReason::kCommand ? "as halyard drain asked"
                                  : reason_ == DrainReason::kSlow    ? "since it holds the job back"
                                                                     : "since its ranks cannot stay in the job"));
  }
  switch (outcome) {
    case Move::Outcome::kCommitted:
      return stop_ranks();
    case Move::Outcome::kNoRoom:
      return refuse(DrainState::kNoRoom);
    case Move::Outcome::kWouldLoseCheckpoint:
      return refuse(DrainState::kWouldLoseCheckpoint);
    case Move::Outcome::kStayedUnsafe:
      return refuse(DrainState::kStayedUnsafe);
    case Move::Outcome::kFinished:
      return refuse(DrainState::kFinished);
    case Move::Outcome::kPending:
      // The checkpoint that would make the notice safe can only be saved by a whole group.
      if (move_->is_answered() && !move_->unsafe().empty())
        for (const Rank rank : std::exchange(unreplaced_, {})) parts_.ranks.start(rank);
  }
}

void Drains::refuse(DrainState state) {
  if (is_announced_ || (reason_ == DrainReason::kUnreliable && state != DrainState::kNoRoom))
    parts_.output.say(fmt::format("host {} stays, since {}", host_,
                                  state == DrainState::kNoRoom     ? "its ranks have nowhere to go"
                                  : state == DrainState::kFinished ? "its ranks have finished"
                                                                   : "a checkpoint could not be restored without it"));
  if (reason_ == DrainReason::kUnreliable && state != DrainState::kNoRoom && now() - cut_off_at_ < kEvictionWindow)
    if (const std::optional<HostIndex> other = std::exchange(other_end_of_cut_, std::nullopt))
      request(*other, DrainReason::kUnreliable);
  if (!reason_ && state != DrainState::kNoRoom) next_move_of_guests_ = now() + kConsentTimeout;
  answer_askers(state);
  reason_.reset();
  is_unfit_ = false;
  end_move();
}

void Drains::stop_ranks() {
  if (!move_) return;
  is_committed_ = true;
  is_offered_ = false;
  unreplaced_.clear();
  HALYARD_ASSERT(move_->unsafe().empty() || move_->kind() == Move::Kind::kNotice);
  left_at_checkpoint_ = reason_ && move_->is_at_checkpoint();
  unsafe_.assign(move_->unsafe().begin(), move_->unsafe().end());
  parts_.files.left_shards().set_vital({unsafe_.begin(), unsafe_.end()});
  were_all_asked_ = move_->is_answered();
  had_only_files_ = move_->kind() == Move::Kind::kAnywhere && !bound_.empty();
  if (had_only_files_)  // whether or not they live to hand over
    for (const Rank rank : bound_) stay_for_files_of(rank);
  founders_ = stopping_ = move_->ranks();
  for (const Rank rank : stopping_) {  // objects that have been destroyed hand nothing over
    const RankProcess* process = parts_.ranks.find(rank);
    if (!reason_ || !process || !process->uses_files || !process->has_checkpointed()) continue;
    if (!process->keeps_checkpoints() || (process->move_answer().is_idle && !parts_.files.finished_files().empty()))
      stay_for_files_of(rank);
  }
  std::erase_if(founders_, [&](Rank rank) {
    return !parts_.ranks.find(rank) || !parts_.admissions.joined(rank) ||
           parts_.admissions.rank_table()->endpoints()[rank].incarnation != 0;
  });
  for (const Rank rank : stopping_) {
    parts_.restarts.forget(rank);
    parts_.ranks.cancel_start(rank);
    parts_.admissions.flags().set(rank, kToHandOver);
  }
  hand_over_deadline_ = std::min(now() + kTimeToPackShards, signal_deadline_);
  killer_.set(hand_over_deadline_ - now(), [this] { end_ranks_once_handed_over(); });
  follow_stopped_ranks();
}

void Drains::stay_for_files_of(Rank rank) {
  const Incarnation incarnation = parts_.admissions.rank_table()->endpoints()[rank].incarnation;
  parts_.files.left_shards().keep({.rank = rank, .incarnation = incarnation}, {});
}

// They are ended together, so that none sees another fail. A program that keeps its own checkpoints gets the launcher's
// signal, and the usual time in which to act on it.
void Drains::end_ranks_once_handed_over() {
  if (hand_over_deadline_ == kNever) return;
  const bool is_done = std::ranges::none_of(stopping_, [&](Rank rank) {
    const RankProcess* process = parts_.ranks.find(rank);
    return process && process->keeps_checkpoints() && !process->has_handed_over();
  });
  if (!is_done && now() < hand_over_deadline_) return;
  is_unsafe_kept_ =
      is_done && std::ranges::all_of(unsafe_, [&](Rank rank) { return parts_.files.left_shards().has_part_of(rank); });
  hand_over_deadline_ = kNever;
  for (const Rank rank : stopping_) {
    RankProcess* process = parts_.ranks.find(rank);
    if (!process) continue;
    if (signal_ == 0 || process->move_answer().stands_still) {
      process->kill_once_it_has_reported();
    } else {
      process->signal(signal_);
      process->signal(SIGCONT);
    }
  }
  killer_.set(self_.settings.grace, [this] {
    for (const Rank rank : stopping_)
      if (RankProcess* process = parts_.ranks.find(rank)) process->kill();
  });
}

void Drains::follow_stopped_ranks() {
  end_ranks_once_handed_over();
  const bool is_leaving = is_committed_ && reason_;
  if (stopped_at_ != kNever || (stopping_.empty() && !is_leaving)) return;
  if (std::ranges::any_of(stopping_, [&](Rank rank) { return parts_.ranks.find(rank); })) return;
  killer_.cancel();
  for (const Rank rank : stopping_) {
    if (!is_leaving || !is_resilient_) continue;
    if (!restored_.contains(rank)) stay_for_files_of(rank);
    parts_.files.stay_for_unclaimed_files({rank, parts_.admissions.rank_table()->endpoints()[rank].incarnation});
  }
  if (const RankTable* table = parts_.admissions.rank_table(); is_leaving && table)
    parts_.files.stay_for_earlier_jobs_files(table->job());
  if (!std::exchange(is_offered_, true)) {
    parts_.files.left_shards().offer_to_everyone();
    parts_.rendezvous.send_to(placement::kEveryone, parts_.admissions.seen_exits(stopping_));
  }
  if (is_leaving) {
    stopped_at_ = now();
    if (has_said_needed_ || !parts_.files.left_shards().empty()) tell_askers(host_, DrainState::kHandingOver);
    if (!founders_.empty())
      parts_.rendezvous.send_to(placement::kEveryone,
                                rendezvous::LeftBeforeCheckpoints{parts_.admissions.rank_table()->job(), founders_});
    return parts_.placement.leave(reason_ == DrainReason::kSlow || reason_ == DrainReason::kUnreliable);
  }
  // Guests that were stopped have gone home, or their home has failed again and they must run here after all.
  std::erase_if(stopping_, [&](Rank rank) {
    if (parts_.admissions.owns(rank) && self_.placement->can_go_home(rank)) return false;
    if (parts_.admissions.owns(rank)) parts_.ranks.start(rank);
    return true;
  });
  parts_.placement.release(stopping_);
  if (stopping_.empty() && is_committed_) end_move();
}

// A rank that fails before the checkpoint is replaced as usual, so that its group can go on and save one. On a host
// that has been given notice there may be no time for that, so it is replaced only if the notice is not yet safe.
bool Drains::note_exit(const RankProcess& process) {
  const Rank rank = process.rank();
  if (process.has_checkpointed()) std::erase(founders_, rank);
  // Until its replacement has restored, no process can say whether the rank's files are only here.
  if (process.named_directory && !process.has_handed_over()) restored_.erase(rank);
  if (!can_move()) return false;
  if (std::ranges::count(stopping_, rank) == 0) {
    if (!move_ || reason_ != DrainReason::kSignal) return false;
    move_->hurry();
    unreplaced_.push_back(rank);
  }
  review();
  return true;
}

void Drains::end_move() {
  move_.reset();
  is_committed_ = is_announced_ = false;
  stopped_at_ = kNever;
  unreplaced_.clear();
}

void Drains::on_command(HostIndex host) {
  if (self_.options.hosts == 1 || (self_.host != kNoHost && !parts_.admissions.moves_ranks()))
    return mailbox_.set_state(host, DrainState::kNoRestarts);
  if (!self_.placement && self_.host != kNoHost) return mailbox_.set_state(host, DrainState::kNotRunning);
  if (!self_.placement) return;  // a spare that has only just joined knows nothing, and must not refuse for the hosts
  if (!self_.placement->held(host)) return mailbox_.set_state(host, DrainState::kNoHolder);
  commands_.try_emplace(host, Command{self_.placement->holder(host).since, ++commands_made_});
  follow_commands();
}

void Drains::follow_commands() {
  for (auto each = commands_.begin(); each != commands_.end();)
    each = follow_command(each->first, each->second) ? commands_.erase(each) : std::next(each);
  if (!commands_.empty()) command_timer_.set(kStandbyInterval, [this] { follow_commands(); });
}

bool Drains::follow_command(HostIndex host, Command& command) {
  if (self_.placement->holder(host).since == command.since) {
    request(host, DrainReason::kCommand, command.number);
    return false;
  }
  command.moved_at = std::min(command.moved_at, now());
  const DrainState state = command.is_needed     ? DrainState::kLeftTooSoon
                           : command.is_answered ? DrainState::kMoved
                                                 : DrainState::kNoAnswer;
  // The news of the change may have overtaken the holder's replies.
  if (state != DrainState::kMoved && now() - command.moved_at < kPeerSilence) return false;
  if (now() < command.handing_over_until) return false;
  mailbox_.set_state(host, state);
  return true;
}

}  // namespace halyard::launcher
