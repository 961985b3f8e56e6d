#include "checkpoint/pacer.h"
#include "base/mpi_progress.h"

namespace halyard::checkpoint {

struct Pacer::Limit {
  static constexpr int kRankBits = 20;

  static Limit unpack(uint64_t word) { return {word >> kRankBits, static_cast<Rank>(word % (1 << kRankBits))}; }
  uint64_t pack() const { return calls << kRankBits | static_cast<uint64_t>(rank); }

  uint64_t calls;
  Rank rank;
};

// Members merge these by taking the maximum of each word after the sums.
struct Pacer::Poll {
  TimingSums sums;
  Timings timings;
  Unanimous move;  // zero once it has been ordered
  uint64_t leads;
  uint64_t is_busy;
  uint64_t calls;
  uint64_t calls_per_turn;
  uint64_t call_time;  // in nanoseconds, or UINT64_MAX unless each is a step
  uint64_t complement_of_limit;
  uint64_t goes_on;
  uint64_t has_left;
};

Pacer::Pacer(Session& session, const Hazard& hazard, const Timings& earlier, std::function<Wishes()> wishes)
    : messenger_(session, Topic::kPoll),
      wishes_(std::move(wishes)),
      schedule_(hazard, now(), earlier),
      task_(messenger_, "halyard-poll", [this] { run(); }) {}

void Pacer::run() {
  for (uint64_t calls_at_poll = 0;;) {
    Poll poll = own_poll(calls_at_poll);
    const uint64_t recent_calls = poll.calls - std::exchange(calls_at_poll, poll.calls);
    messenger_.session().check();
    messenger_.maximum(poll, sizeof poll.sums / sizeof(uint64_t));
    check_limit(poll);
    if (poll.has_left || !poll.goes_on) return;
    if (poll.complement_of_limit != 0) continue;
    const Timings timings = poll.sums.merged_with(poll.timings);
    if (poll.move.holds() && poll.move.greatest != 0 && poll.leads)
      give_order(poll.move.greatest, 0, turn_of(poll, kLongestWaitForTurn));
    else if (!poll.is_busy && schedule().is_due(timings))
      give_order(0, std::min(recent_calls, kMostCallsBeforeSave),
                 turn_of(poll, std::max(kLongestWaitForTurn, schedule().interval(timings))));
  }
}

// It is the same at every member.
uint64_t Pacer::turn_of(const Poll& poll, Duration longest_wait) {
  const auto call_time = static_cast<Duration::rep>(std::min<uint64_t>(poll.call_time, INT64_MAX));
  return choose_turn(poll.calls_per_turn, Duration(call_time), longest_wait);
}

// A member that has ended comes to each poll at once, and waits there for the others.
Pacer::Poll Pacer::own_poll(uint64_t calls_at_poll) {
  std::unique_lock lock(mutex_);
  const bool has_ended = changed_.wait_for(lock, kPollPeriod, [&] { return ending_ != Ending::kNone; });
  const Wishes wishes = wishes_();
  const uint64_t move = messenger_.session().launch().move();
  const Timings timings = schedule_.timings(now());
  // The steps may have become slow of late.
  const Duration call_time = std::max((now() - began_) / std::max<int64_t>(calls_, 1),
                                      kPollPeriod / std::max<int64_t>(calls_ - calls_at_poll, 1));
  return {.sums = TimingSums::of(timings),
          .timings = timings,
          .move = Unanimous(move == ordered_move_ ? 0 : move),
          .leads = wishes.leads,
          .is_busy = !wishes.may_save || is_saving_ || !orders_.empty(),
          .calls = calls_,
          .calls_per_turn = std::max<uint64_t>(wishes.calls_per_turn, 1),
          .call_time = wishes.counts_steps ? static_cast<uint64_t>(call_time.count()) : UINT64_MAX,
          .complement_of_limit = has_ended ? ~Limit{calls_, messenger_.session().agent().self().rank}.pack() : 0,
          .goes_on = !has_ended,
          .has_left = ending_ == Ending::kLeft};
}

void Pacer::give_order(uint64_t move, uint64_t slack, uint64_t calls_per_turn) {
  std::unique_lock lock(mutex_);
  uint64_t most_calls = held_after_ = calls_ + slack;
  lock.unlock();
  messenger_.maximum(most_calls);
  lock.lock();
  Order& order = orders_[(most_calls + calls_per_turn - 1) / calls_per_turn * calls_per_turn + 1];
  if (move != 0) order.move = ordered_move_ = move;
  held_after_ = UINT64_MAX;
  messenger_.set_urgent(false);
  changed_.notify_all();
}

// Breaking the group wakes a member that is ahead, whichever call it waits in.
void Pacer::check_limit(const Poll& poll) {
  if (poll.complement_of_limit == 0) return;
  const std::lock_guard lock(mutex_);
  const Limit limit = Limit::unpack(~poll.complement_of_limit);
  if (poll.has_left) limit_ = limit.pack();
  if (poll.has_left && calls_ > limit.calls && ending_ != Ending::kLeft) fail_past(limit);
  if (ending_ == Ending::kFinished && poll.calls > calls_)
    fail(HALYARD_MISMATCH,
         "halyard_checkpoint_loop at the end of its steps has found a member that is at another step; every member "
         "must make the same number of steps");
}

void Pacer::fail_past(const Limit& limit) const {
  throw Error(HALYARD_MISMATCH,
              fmt::format("rank {} called halyard_finalize or halyard_checkpoint_destroy after {} steps and saves, and "
                          "this member has made {}; members must make the same checkpoint calls",
                          limit.rank, limit.calls, calls_),
              {limit.rank});
}

std::optional<Pacer::Order> Pacer::count_call() {
  std::unique_lock lock(mutex_);
  for (; calls_ >= held_after_; changed_.wait_for(lock, kPromptCheckPeriod)) {
    messenger_.set_urgent(true);
    messenger_.session().check();
    give_mpi_a_turn();
  }
  if (const Limit limit = Limit::unpack(limit_); ++calls_ > limit.calls) fail_past(limit);
  const auto order = orders_.extract(calls_);
  is_saving_ |= !order.empty();
  return order ? std::optional(order.mapped()) : std::nullopt;
}

bool Pacer::has_order_for_next_call() const {
  const std::lock_guard lock(mutex_);
  return orders_.contains(calls_ + 1);
}

void Pacer::retry_move() {
  const std::lock_guard lock(mutex_);
  ordered_move_ = 0;
}

void Pacer::on_save_began() {
  const std::lock_guard lock(mutex_);
  is_saving_ = true;
  schedule_.on_save_began(calls_, now());
}

void Pacer::on_save_ended(std::optional<Duration> processor_time) {
  const std::lock_guard lock(mutex_);
  is_saving_ = false;
  if (processor_time) schedule_.on_saved(*processor_time, calls_, now());
}

Schedule Pacer::schedule() const {
  const std::lock_guard lock(mutex_);
  return schedule_;
}

void Pacer::leave() {
  end(Ending::kLeft);
  task_.join();
}

void Pacer::end(Ending ending) {
  const std::lock_guard lock(mutex_);
  ending_ = ending;
  changed_.notify_all();
}

}  // namespace halyard::checkpoint
