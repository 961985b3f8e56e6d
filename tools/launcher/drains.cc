#include "launcher/drains.h"

#include <csignal>

#include "launcher/wording.h"

namespace halyard::launcher {

using placement::Question;
using rendezvous::DrainReply;
using rendezvous::DrainRequest;
using rendezvous::DrainState;

Drains::Drains(Loop& loop, const Self& self, const Parts& parts)
    : self_(self),
      parts_(parts),
      mailbox_(loop, self, [this](HostIndex host) { on_command(host); }),
      timer_(loop),
      killer_(loop),
      eviction_timer_(loop),
      joining_timer_(loop),
      command_timer_(loop) {
  parts.rendezvous.subscribe<DrainRequest>([this](Token from, DrainRequest& request) { on_request(from, request); });
  parts.rendezvous.subscribe<DrainReply>([this](Token /*from*/, DrainReply& reply) {
    if (!commands_.contains(reply.host)) return;
    mailbox_.set_state(reply.host, reply.state);
    if (reply.state != DrainState::kAccepted) commands_.erase(reply.host);
  });
}

void Drains::begin() { mailbox_.set_session(self_.options.hosts == 1 ? self_.token : parts_.rendezvous.session()); }

bool Drains::can_move() const {
  const Admissions& admissions = parts_.admissions;
  return self_.placement && self_.host != kNoHost && admissions.replaces_ranks() && admissions.rank_table() &&
         !admissions.over() && !parts_.shutdown.ending();
}

void Drains::request(HostIndex host, DrainReason reason) {
  if (!self_.placement || !self_.placement->held(host)) return;
  const placement::Holder& holder = self_.placement->holder(host);
  parts_.rendezvous.send_to(holder.token, DrainRequest{reason, holder.since});
}

void Drains::on_request(Token from, const DrainRequest& request) {
  if (request.since != held_since_ || request.reason >= DrainReason::kSignal) return;
  const auto reply = [this, from, host = host_](DrainState state) {
    parts_.rendezvous.send_to(from, DrainReply{host, state});
  };
  if (!can_move()) return reply(parts_.admissions.replaces_ranks() ? DrainState::kNotRunning : DrainState::kNoRestarts);
  if (reason_ && request.reason == DrainReason::kCommand && reason_ != DrainReason::kSignal) reason_ = request.reason;
  if (reason_) return reply(DrainState::kAccepted);
  if (std::exchange(asking_, true)) return;
  const bool command = request.reason == DrainReason::kCommand;
  parts_.placement.ask(
      command ? Question::Kind::kRoomToLeave : Question::Kind::kSpareFree,
      [this, reply, reason = request.reason](bool yes) {
        asking_ = false;
        reply(yes ? DrainState::kAccepted : DrainState::kNoRoom);
        if (!yes || reason_ || !can_move()) return;
        reason_ = reason;
        parts_.output.say(fmt::format("draining host {}, {}", host_,
                                      reason == DrainReason::kCommand ? "as halyard drain asked"
                                      : reason == DrainReason::kSlow  ? "since it holds the job back"
                                                                      : "since its ranks cannot stay in the job"));
        review();
      });
}

// Only SIGTERM is a notice that leaves time for a checkpoint.
bool Drains::leave_on(int signal) {
  if (!can_move()) return false;
  reason_ = DrainReason::kSignal;
  signal_ = signal;
  signal_deadline_ = now() + (signal == SIGTERM ? kPreemptionTimeout : 0s);
  parts_.output.say(fmt::format("draining host {}, on {}", host_, signal_name(signal)));
  review();
  return true;
}

void Drains::yield_to_spare() {
  if (can_move() && !reason_) on_request(self_.token, {DrainReason::kUnreliable, held_since_});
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

void Drains::note_joining() {
  const bool small = self_.options.hosts <= kMostHostsOnSmallNetwork;
  joining_timer_.set(small ? kJoiningTimeout : kJoiningTimeoutOnLargeNetwork, [this] {
    if (!can_move() || parts_.admissions.any_member() || parts_.ranks.empty()) return;
    yield_to_spare();
    note_joining();
  });
}

void Drains::on_placement_changed() {
  const placement::Placement& placement = *self_.placement;
  follow_commands();
  const placement::Version held_since =
      self_.host == kNoHost ? placement::kNoVersion : placement.holder(self_.host).since;
  const HostIndex before = std::exchange(host_, self_.host);
  if (std::exchange(held_since_, held_since) != held_since && before != kNoHost) on_index_lost(before);

  // Guests that were stopped have gone home, or their home has failed again and they must run here after all.
  if (move_ && move_->stopped && !move_->whole_host) {
    std::erase_if(move_->ranks, [&](Rank rank) {
      if (parts_.admissions.owns(rank) && placement.can_go_home(rank)) return false;
      if (parts_.admissions.owns(rank) && !parts_.shutdown.ending()) parts_.ranks.start(rank);
      return true;
    });
    parts_.placement.release(move_->ranks);
    if (move_->ranks.empty()) end_move();
  }
  review();
}

void Drains::on_index_lost(HostIndex host) {
  const std::optional<DrainReason> reason = std::exchange(reason_, std::nullopt);
  const char* when = move_ && move_->saved ? " at a checkpoint" : "";
  end_move();
  asking_ = false;
  cut_off_at_ = {};
  if (reason == DrainReason::kSignal) {
    const std::string text = fmt::format("host {} was ended by {}; its ranks left{}", host, signal_name(signal_), when);
    parts_.shutdown.end({.kind = Ending::Kind::kAbort, .exit_status = 128 + signal_, .text = text}, Tell::kNobody);
  } else if (reason == DrainReason::kCommand) {
    parts_.output.say(fmt::format("host {} is drained; its ranks left{}", host, when));
    parts_.shutdown.end({.kind = Ending::Kind::kAbort, .exit_status = 0}, Tell::kNobody);
  } else if (self_.host == kNoHost) {
    parts_.output.say(fmt::format("this machine is no longer host {}, and stands by as a spare", host));
  }
}

// One move at a time, since a group that has saved for some ranks stands still until exactly those have gone.
void Drains::begin_next_move() {
  Move move{.whole_host = reason_.has_value()};
  for (const Rank rank : parts_.admissions.ranks())
    if (move.whole_host || self_.placement->can_go_home(rank)) move.ranks.push_back(rank);
  if (move.ranks.empty() && !move.whole_host) return;
  for (const uint8_t flag : {kListedToMove, kAskedToMove})
    for (const Rank rank : move.ranks) parts_.admissions.flags().set(rank, flag);
  move_ = std::move(move);
}

void Drains::review() {
  // A signalled host that can no longer hand its ranks on, or that nobody answers, ends as it would have anyway.
  const bool overdue = move_ && move_->stopped && now() >= move_->deadline;
  if (reason_ == DrainReason::kSignal && (overdue || parts_.admissions.over()) && !parts_.shutdown.ending()) {
    if (overdue || now() >= signal_deadline_) return parts_.shutdown.end_by_signal(signal_, Tell::kNobody);
    timer_.set(kMissingRankReview, [this] { review(); });
  }
  if (!can_move()) return end_move();
  if (!move_) begin_next_move();
  if (!move_) return;

  Move& move = *move_;
  if (!move.stopping && is_ready(move)) stop_ranks(move);
  if (move.stopping && !move.stopped &&
      std::ranges::none_of(move.ranks, [&](Rank rank) { return parts_.ranks.find(rank); })) {
    move.stopped = true;
    move.deadline = now() + kLeavingTimeout;
    killer_.cancel();
    if (move.whole_host)
      parts_.placement.leave(reason_ == DrainReason::kSlow || reason_ == DrainReason::kUnreliable);
    else
      return on_placement_changed();
  }
  timer_.set(kMissingRankReview, [this] { review(); });
}

// A process that has never saved a checkpoint has nothing to wait for. One that has stopped saving them is finishing
// its work, which a move would throw away.
bool Drains::is_ready(Move& move) {
  size_t ready = 0;
  size_t not_ready = 0;
  for (const Rank rank : move.ranks) {
    const RankProcess* process = parts_.ranks.find(rank);
    if (process && process->has_checkpointed()) ++(process->ready_to_move() ? ready : not_ready);
  }
  if (ready > 0) move.deadline = std::min(move.deadline, now() + kReadyTimeout);
  move.saved = ready > 0 && not_ready == 0;
  return not_ready == 0 || now() >= std::min(move.deadline, signal_deadline_) || reason_ == DrainReason::kUnreliable;
}

// A program that keeps its own checkpoints gets the launcher's signal, and the usual time in which to act on it.
void Drains::stop_ranks(Move& move) {
  move.stopping = true;
  for (const Rank rank : move.ranks) {
    parts_.restarts.forget(rank);
    parts_.ranks.cancel_start(rank);
    RankProcess* process = parts_.ranks.find(rank);
    if (!process) continue;
    if (signal_ == 0 || process->ready_to_move()) {
      process->kill_once_it_has_reported();
    } else {
      process->signal(signal_);
      process->signal(SIGCONT);
    }
  }
  killer_.set(self_.settings.grace, [this, ranks = move.ranks] {
    for (const Rank rank : ranks)
      if (RankProcess* process = parts_.ranks.find(rank)) process->kill();
  });
}

// A rank that fails before the checkpoint is replaced as usual, so that its group can go on and save one. On a host
// that has been given notice there may be no time for that.
bool Drains::note_exit(Rank rank) {
  if (!move_ || !can_move() || std::ranges::count(move_->ranks, rank) == 0) return false;
  if (reason_ == DrainReason::kSignal) signal_deadline_ = now();
  if (!move_->stopping && reason_ != DrainReason::kSignal) return false;
  review();
  return true;
}

void Drains::end_move() {
  if (!move_) return;
  for (Rank rank = 0; rank < self_.options.ranks; ++rank)
    parts_.admissions.flags().clear(rank, kListedToMove | kAskedToMove);
  move_.reset();
  killer_.cancel();
}

void Drains::on_command(HostIndex host) {
  if (self_.options.hosts == 1 || (self_.host != kNoHost && !parts_.admissions.replaces_ranks()))
    return mailbox_.set_state(host, DrainState::kNoRestarts);
  if (!self_.placement) return mailbox_.set_state(host, DrainState::kNotRunning);
  if (!self_.placement->held(host)) return mailbox_.set_state(host, DrainState::kNoHolder);
  commands_.try_emplace(host, self_.placement->holder(host).since);
  follow_commands();
}

void Drains::follow_commands() {
  std::erase_if(commands_, [&](const auto& command) {
    const bool moved = self_.placement->holder(command.first).since != command.second;
    if (moved)
      mailbox_.set_state(command.first, DrainState::kMoved);
    else
      request(command.first, DrainReason::kCommand);
    return moved;
  });
  if (!commands_.empty()) command_timer_.set(kStandbyInterval, [this] { follow_commands(); });
}

}  // namespace halyard::launcher
