#include "checkpoint/moves.h"

#include <algorithm>

#include "base/digest.h"
#include "base/mpi_progress.h"
#include "base/threads.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

void report_standing(const Agent& agent, uint64_t move) {
  agent.bootstrap().report({.kind = Report::Kind::kStanding, .step = move}, {});
}

// A group that has lost nobody would stand still until it was killed. It gets the error that the other groups get.
void leave_if_job_has_ended(const Session& session) {
  if (session.launch().page->ended_by_move == 0) return;
  Agent& agent = session.agent();
  const std::vector<Verdict> verdicts = agent.view().verdicts();
  if (!verdicts.empty() && !session.group().members().contains(verdicts.front().process.rank))
    agent.resign(agent.view().error_for(verdicts.front()));
}

// For the launcher's deadlines.
void show_group_of(const Session& session) {
  Counters& counters = session.agent().counters();
  counters.loop_members.set(session.group().members().size());
  counters.loop_group.set(session.group().members().digest());
}

}  // namespace

Moves::Seat::Seat(Moves& moves, const Session& session, const std::atomic<bool>& is_saving, bool is_loop)
    : moves_(moves) {
  const std::lock_guard lock(moves_.mutex_);
  const uint64_t tick = ++moves_.ticks_;
  self_ = moves_.objects_.insert(moves_.objects_.end(), {.session = &session,
                                                         .is_saving = &is_saving,
                                                         .caller = std::this_thread::get_id(),
                                                         .previous_call = tick,
                                                         .latest_call = tick,
                                                         .is_stepped = is_loop});
  self_->is_loop = is_loop;
  self_->made_at = tick;
  if (is_loop) session.agent().counters().open_loops.change(1);
  show_group_of(session);
}

Moves::Seat::~Seat() {
  const std::lock_guard lock(moves_.mutex_);
  if (self_->is_stepped) self_->session->agent().counters().open_loops.change(-1);
  moves_.objects_.erase(self_);
  if (!moves_.objects_.empty()) show_group_of(*moves_.objects_.back().session);
}

uint64_t Moves::Seat::count_call(uint64_t step, bool is_step) {
  const std::lock_guard lock(moves_.mutex_);
  self_->caller = std::this_thread::get_id();
  self_->previous_call = std::exchange(self_->latest_call, ++moves_.ticks_);
  if (self_->calls++ == 0) self_->first_call = self_->latest_call;
  if (is_step && !std::exchange(self_->is_stepped, true)) self_->session->agent().counters().open_loops.change(1);
  self_->has_unsaved_steps |= self_->calls > 1;
  if (self_->is_loop) {
    const Time called_at = coarse_now();
    if (self_->calls > 1) self_->step_time = called_at - self_->called_at;
    self_->called_at = called_at;
  }
  self_->saved_by_hand = is_step ? std::nullopt : std::optional(step);
  is_new_step_ = std::exchange(step_, step) != step;
  self_->is_awaited = false;
  follows_in_ = std::exchange(self_->is_follower, false) ? self_->enlisted_for : 0;
  return std::exchange(self_->enlisted_for, 0);
}

bool Moves::Seat::is_beside(const Object& other) const {
  return &other != &*self_ && other.caller == self_->caller &&
         other.session->group().members().digest() == self_->session->group().members().digest();
}

bool Moves::Seat::is_sibling(const Object& other) const {
  return other.calls > 0 && other.latest_call > self_->previous_call && is_beside(other);
}

// The time is one that has been noted, so that the answer stays the same from a save's start to its end.
bool Moves::Seat::is_worth_awaiting(const Object& outer) const {
  return outer.is_loop && outer.has_unsaved_steps && outer.latest_call < self_->made_at && is_beside(outer) &&
         outer.step_time < self_->session->agent().settings().startup_timeout / 2;
}

void Moves::Seat::note_save() {
  const std::lock_guard lock(moves_.mutex_);
  self_->has_unsaved_steps = false;
}

// A sibling that is only saved by hand may never be called again. Before the first round there are no siblings yet, and
// an object that took an order then would save a round earlier than the loop around it.
bool Moves::Seat::leads() const {
  const std::lock_guard lock(moves_.mutex_);
  const auto order = [](const Object& object) { return std::pair(!object.is_stepped, object.first_call); };
  return std::ranges::none_of(moves_.objects_, [&](const Object& other) {
    const bool may_be_sibling = self_->calls == 0 && other.calls == 0 && is_beside(other);
    return (may_be_sibling || is_sibling(other)) && order(other) < order(*self_);
  });
}

// Whether the save that this object is making for the move enlists the other.
bool Moves::Seat::is_to_follow(const Object& other, uint64_t move) const {
  const int round = self_->saved_for == move ? rounds_ + 1 : 1;
  if (!is_sibling(other) || follows_in_ == move || round > kMostRoundsOfMove) return false;
  if (round == 1 && other.saved_for == move) return false;
  if (other.is_stepped) return true;
  // A save by hand before the first round is the set-up's.
  return self_->calls > 1 && round < kMostRoundsOfMove && !(is_new_step_ && other.saved_by_hand == step_);
}

uint64_t Moves::Seat::digest_of_siblings(uint64_t move) const {
  const std::lock_guard lock(moves_.mutex_);
  uint64_t digest = 0;
  for (const Object& other : moves_.objects_) {
    if (is_sibling(other)) digest = mix(digest, other.session->identity(), other.calls, is_to_follow(other, move));
    if (is_worth_awaiting(other)) digest = mix(digest, other.session->identity(), other.calls);
  }
  return digest;
}

void Moves::Seat::on_saved(uint64_t move, bool enlists_siblings) {
  const std::lock_guard lock(moves_.mutex_);
  is_due_ = true;
  have_same_siblings_ = enlists_siblings;
  has_yielded_ = false;
  for (Object& other : moves_.objects_) {
    if (enlists_siblings && is_worth_awaiting(other)) {
      other.enlisted_for = move;
      is_due_ = false;
    } else if (enlists_siblings && is_to_follow(other, move)) {
      other.enlisted_for = self_->enlisted_for = move;
      other.is_follower = other.is_awaited = true;
    } else if (self_->saved_for == move && follows_in_ != move && is_beside(other)) {
      other.is_awaited = false;  // it has missed its round
    }
  }
  rounds_ = std::exchange(self_->saved_for, move) == move ? rounds_ + 1 : 1;
}

// If the members have made the same calls, each has begun that save, so it needs none of their programs any more.
bool Moves::Seat::awaits_a_save() const {
  const std::lock_guard lock(moves_.mutex_);
  const auto is_saving = [&](const Object& other) { return is_beside(other) && *other.is_saving; };
  return have_same_siblings_ && std::ranges::any_of(moves_.objects_, is_saving);
}

void Moves::Seat::stand_if_due(FunctionRef<bool(uint64_t move)> have_others_written) {
  if (!is_due_) return;
  std::unique_lock lock(moves_.mutex_);
  const uint64_t move = self_->saved_for;
  const auto is_to_save = [&](const Object& other) {
    return other.caller == self_->caller && other.enlisted_for == move && other.is_awaited;
  };
  if (!std::exchange(has_yielded_, true) && std::ranges::any_of(moves_.objects_, is_to_save)) return;
  is_due_ = false;
  self_->stands_for = move;
  lock.unlock();

  const Session& session = *self_->session;
  session.agent().bootstrap().report({.kind = Report::Kind::kHeldUp, .step = move}, {});
  for (bool has_reported = false; session.launch().move() == move; std::this_thread::sleep_for(kPromptCheckPeriod)) {
    if (has_reported) leave_if_job_has_ended(session);  // until then, that could cut a save short
    session.check();
    give_mpi_a_turn();
    if (has_reported || awaits_a_save() || !moves_.are_all_standing(move) || !have_others_written(move)) continue;
    report_standing(session.agent(), move);
    has_reported = true;
  }
  session.check();
}

bool Moves::are_all_standing(uint64_t move) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::all_of(objects_, [&](const Object& object) {
    const auto holds_caller = [&](const Object& other) {
      return other.caller == object.caller && other.stands_for == move;
    };
    return !object.is_stepped || std::ranges::any_of(objects_, holds_caller);
  });
}

void Moves::while_finalizing(Agent& agent, FunctionRef<void()> wait) const {
  const Launch& launch = agent.bootstrap().launch();
  if (ticks_ == 0 || !launch.restarts) return wait();
  Event ended;
  const auto stand = [&] {
    uint64_t reported = 0;
    for (Duration pause = kLongFinalize; !ended.wait_for(pause); pause = kFailureCheckPeriod)
      if (const uint64_t move = launch.move(); move != std::exchange(reported, move) && move != 0)
        report_standing(agent, move);
  };
  Thread thread;
  error_of([&] { thread = start_thread("halyard-stand", stand); });  // without it a move waits for its deadline
  const std::exception_ptr error = capture_error(wait);
  ended.set();
  if (error) std::rethrow_exception(error);
}

}  // namespace halyard::checkpoint
