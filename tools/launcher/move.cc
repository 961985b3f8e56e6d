#include "launcher/move.h"

namespace halyard::launcher {

using placement::Departure;

Move::Move(const Self& self, Parts parts, Kind kind, uint32_t& question_id)
    : self_(self), parts_(std::move(parts)), kind_(kind), question_id_(question_id), ranks_(parts_.admissions.ranks()) {
  choose_ranks();
  if (kind_ != Kind::kNotice) return;
  reserve();
  pose_question();
  for (const Rank rank : ranks_) ask_to_save(rank, true);
}

Move::~Move() {
  withdraw();
  RankFlagsPage& flags = parts_.admissions.flags();
  flags.set_move_question(kNoMove);
  for (const Rank rank : leavers_) flags.clear(rank, kListedToMove | kAskedToMove | kLauncherStays);
}

// A host that leaves takes along the ranks that it has been given meanwhile. A move of guests only ever shrinks.
void Move::choose_ranks() {
  if (kind_ != Kind::kGuests) ranks_ = parts_.admissions.ranks();
  std::erase_if(ranks_, [&](Rank rank) {
    return kind_ == Kind::kGuests && !(parts_.admissions.owns(rank) && self_.placement->can_go_home(rank));
  });
}

// A rank that an earlier move has stopped counts as a leaver until its replacement has joined, since the ranks here may
// not yet have heard that it is gone.
void Move::pose_question() {
  const placement::Placement& placement = *self_.placement;
  std::set<Rank> leavers(ranks_.begin(), ranks_.end());
  for (const Departure& departure : placement.departures()) {
    if (departure.host == self_.host && departure.id == reservation_) break;
    if (departure.host != self_.host)
      for (const Rank rank : placement.leavers_of(departure)) leavers.insert(rank);
  }
  const std::span<const Endpoint> endpoints = parts_.admissions.rank_table()->endpoints();
  for (Rank rank = 0; rank < self_.options.ranks; ++rank)
    if (endpoints[rank].launcher_id != launcher_id_of(placement.holder(placement.host_of(rank)).token))
      leavers.insert(rank);
  if (leavers == leavers_) return;

  RankFlagsPage& flags = parts_.admissions.flags();
  flags.set_move_question(kNoMove);
  for (const Rank rank : leavers_)
    if (!leavers.contains(rank)) flags.clear(rank, kListedToMove | kAskedToMove | kLauncherStays);
  for (const Rank rank : leavers) flags.set(rank, kListedToMove | (kind_ == Kind::kAnywhere ? kLauncherStays : 0));
  flags.set_move_question(++question_id_);
  leavers_ = std::move(leavers);
}

// A process that has destroyed its checkpoint objects is finishing its work, which a move would throw away. If its
// whole group is here, the replacements may also find nothing to restore. One that has had none has nothing to wait
// for, unless it is about to restore from this host's disk, or from a machine that has had notice.
std::optional<MoveAnswer> Move::answer_of(Rank rank) const {
  const RankProcess* process = parts_.ranks.find(rank);
  if (!process || !process->has_checkpointed()) {
    if (kind_ == Kind::kNotice) return MoveAnswer{};
    if (process && !is_hurried_ && now() - process->started_at() < kTimeForSetUp) return std::nullopt;
    const bool must_restore =
        parts_.bound.contains(rank) || (can_restore_here_ && parts_.files.left_shards().is_vital_part_offered(rank));
    return MoveAnswer{.safety = must_restore ? MoveSafety::kNotNow : MoveSafety::kSafe};
  }
  if (!process->keeps_checkpoints()) {
    const bool is_safe = !parts_.bound.contains(rank) || (process->uses_files && kind_ == Kind::kAnywhere);
    return MoveAnswer{.safety = is_safe ? MoveSafety::kSafe : MoveSafety::kNever, .is_idle = 1};
  }
  if (process->move_answer().question != question_id_) return std::nullopt;
  return process->move_answer();
}

void Move::collect_answers() {
  answers_ = {};
  MoveAnswer& sum = answers_.sum;
  for (const Rank rank : ranks_) {
    const std::optional<MoveAnswer> answer = answer_of(rank);
    answers_.any_checkpoints |= !answer || answer->question != kNoMove;
    answers_.is_complete &= answer.has_value();
    if (!answer || answer->safety != MoveSafety::kSafe) answers_.unsafe.push_back(rank);
    if (!answer) continue;
    sum.safety = std::max(sum.safety, answer->safety);
    sum.stands_still |= answer->stands_still;
    sum.save_is_coming |= answer->save_is_coming;
    sum.is_idle |= answer->is_idle;
    if (const RankProcess* process = parts_.ranks.find(rank); process && answer->is_idle)
      answers_.are_idle_finalizing &= process->is_finalizing();
  }
}

Move::Outcome Move::advance(Duration patience) {
  choose_ranks();
  pose_question();
  collect_answers();
  if (kind_ == Kind::kNotice) return advance_notice();
  if (*room_ == Room::kGone) return Outcome::kNoRoom;
  if (ranks_.empty() && kind_ == Kind::kGuests) return Outcome::kNoRoom;
  if (!answers_.is_complete) return Outcome::kPending;
  if (answers_.sum.safety >= MoveSafety::kNotNow) return wait_until_safe(patience);
  unsafe_since_ = kNever;

  // A notice that came later must not wait for this move, and has first call on the room.
  const std::span<const Departure> departures = self_.placement->departures();
  const auto own = std::ranges::find(departures, self_.host, &Departure::host);
  const bool is_ahead_of_notice =
      is_reserved() && std::ranges::count(own, departures.end(), Kind::kNotice, &Departure::kind) > 0;
  if (reservation_ == 0 || is_ahead_of_notice) reserve();
  if (!is_reserved()) return Outcome::kPending;

  for (const Rank rank : ranks_) ask_to_save(rank, true);
  if (!is_ready()) return has_long_finished() ? Outcome::kFinished : Outcome::kPending;
  if (kind_ == Kind::kGuests || *room_ == Room::kThere) return Outcome::kCommitted;
  if (std::exchange(*room_, Room::kAsked) == Room::kUnknown)
    parts_.placement.ask(placement::Question::Kind::kRoomToLeave, [room = room_, on_news = parts_.on_news](bool yes) {
      *room = yes ? Room::kThere : Room::kGone;
      on_news();
    });
  return Outcome::kPending;
}

// Guests go in batches: one that cannot go with the rest stays for a later move.
Move::Outcome Move::wait_until_safe(Duration patience) {
  withdraw();
  const bool others_move = std::ranges::any_of(self_.placement->departures(),
                                               [&](const Departure& each) { return each.host != self_.host; });
  unsafe_since_ = others_move ? now() : std::min(unsafe_since_, now());
  const MoveSafety worst = answers_.sum.safety;
  if (worst == MoveSafety::kNotNow && now() - unsafe_since_ < patience) return Outcome::kPending;
  if (kind_ != Kind::kGuests || ranks_.size() == 1)
    return worst == MoveSafety::kNever ? Outcome::kWouldLoseCheckpoint : Outcome::kStayedUnsafe;
  ranks_.erase(
      std::ranges::find_if(ranks_, [&](Rank rank) { return answer_of(rank).value_or(MoveAnswer()).safety == worst; }));
  parts_.on_news();
  return Outcome::kPending;
}

// A checkpoint that can never be made safe is still brought up to date, since its files may outlast the host's absence.
// If every host has had notice and ranks are left over, nobody will be there to wait for.
Move::Outcome Move::advance_notice() {
  // Groups are spared the save only while it would keep them from saving for a move that is ahead.
  const std::span<const Departure> departures = self_.placement->departures();
  const bool gives_way =
      !departures.empty() && departures.front().host != self_.host && deadline_ - now() > kTimeForLastSave;
  bool is_worth_waiting = false;
  for (const Rank rank : ranks_) {
    const MoveSafety safety = answer_of(rank).value_or(MoveAnswer{.safety = MoveSafety::kAfterSave}).safety;
    if (answers_.is_complete) ask_to_save(rank, safety != MoveSafety::kNotNow || !gives_way);
    is_worth_waiting |= safety == MoveSafety::kAfterSave || safety == MoveSafety::kNotNow;
  }
  if (now() >= deadline_) return Outcome::kCommitted;
  if (answers_.sum.is_idle) parts_.files.probe_finished_files();
  if (!answers_.is_complete) return Outcome::kPending;
  // Only a rank that is left in the job can let the replacements in, so the last host waits for those ahead of it. If
  // its own checkpoints must be handed over, that needs the rest of the notice.
  is_worth_waiting |= answers_.any_checkpoints && std::ssize(leavers_) == self_.options.ranks &&
                      leavers_.size() > ranks_.size() &&
                      (answers_.unsafe.empty() || now() - began_at_ < kForSparesAheadToGetTheJob);
  if (is_worth_waiting) return is_job_leaving() ? Outcome::kCommitted : Outcome::kPending;
  const bool is_in_order = is_reserved() || !answers_.any_checkpoints || now() - began_at_ >= kLeavingTimeout;
  return (is_ready() || must_leave_time_to_hand_over()) && is_in_order ? Outcome::kCommitted : Outcome::kPending;
}

// Idle ranks are given time to finish, since the job may end within the notice. But if their checkpoints would go with
// this host, and can be handed over, the rest of the time is better spent on their replacements.
bool Move::must_leave_time_to_hand_over() const {
  if (answers_.sum.save_is_coming || deadline_ - now() > kTimeForLastSave) return false;
  const auto gains = [&](Rank rank) {
    const RankProcess* process = parts_.ranks.find(rank);
    if (!process) return false;
    const bool is_unsafe = std::ranges::count(answers_.unsafe, rank) > 0;
    if (process->keeps_checkpoints() && is_unsafe) return true;
    // No object is left to say whether the rest of such a group is among the other leavers.
    const FinishedFiles& files = parts_.files.finished_files();
    const bool may_be_last = leavers_.size() > ranks_.size() && files.may_go_with(leavers_.size());
    if (process->is_finalizing()) return process->uses_files && (files.are_only_here() || may_be_last);
    return process->uses_files && is_unsafe && files.are_only_here();
  };
  if (std::ranges::none_of(ranks_, gains)) return false;
  const placement::Placement& placement = *self_.placement;
  for (HostIndex host = 0; host < placement.host_count(); ++host)
    if (host != self_.host && placement.held(host) && !placement.is_leaving(host)) return true;
  return false;
}

// No checkpoint will come, and the job is not about to end either.
bool Move::has_long_finished() {
  const MoveAnswer& sum = answers_.sum;
  const bool has_finished = sum.is_idle && answers_.are_idle_finalizing && !sum.stands_still && !sum.save_is_coming;
  finished_since_ = has_finished ? std::min(finished_since_, now()) : kNever;
  return has_finished && now() - finished_since_ >= kReadyTimeout;
}

bool Move::is_job_leaving() const {
  const placement::Placement& placement = *self_.placement;
  bool any_left_over = false;
  for (HostIndex host = 0; host < placement.host_count(); ++host) {
    if (placement.held(host) && placement.departure_of(host).kind != Kind::kNotice) return false;
    any_left_over |= !placement.held(host) && !placement.ranks_on(host).empty();
  }
  return any_left_over;
}

// The time limit decides only whether steps are repeated. It never stands in for a rank's word that it is safe.
bool Move::is_ready() {
  const MoveAnswer& sum = answers_.sum;
  standing_since_ = sum.stands_still ? std::min(standing_since_, now()) : kNever;
  if (sum.safety == MoveSafety::kAfterSave) return false;
  if (is_hurried_) return true;
  return !sum.save_is_coming && (!sum.is_idle || (sum.stands_still && now() - standing_since_ >= kReadyTimeout));
}

bool Move::is_reserved() const {
  return reservation_ != 0 && self_.placement->departure_of(self_.host).id == reservation_;
}

bool Move::is_at_checkpoint() const {
  const MoveAnswer& sum = answers_.sum;
  return answers_.unsafe.empty() && sum.stands_still && !sum.save_is_coming && !sum.is_idle;
}

void Move::reserve() {
  room_ = std::make_shared<Room>();
  reservation_ = parts_.placement.reserve(kind_, [room = room_, on_news = parts_.on_news] {
    *room = Room::kGone;
    on_news();
  });
}

void Move::withdraw() {
  for (const Rank rank : ranks_) ask_to_save(rank, false);
  standing_since_ = kNever;
  if (std::exchange(reservation_, 0) != 0) parts_.placement.reserve(Kind::kNone);
}

void Move::ask_to_save(Rank rank, bool asks) {
  RankFlagsPage& flags = parts_.admissions.flags();
  asks ? flags.set(rank, kAskedToMove) : flags.clear(rank, kAskedToMove);
}

}  // namespace halyard::launcher
