#include "agent/loop.h"

#include <sched.h>
#include <sys/timerfd.h>

#include "base/error.h"

namespace halyard {
namespace {

void control(const Fd& epoll, int operation, const Fd& descriptor, uint32_t events) {
  epoll_event event{events, {}};
  if (epoll_ctl(epoll.get(), operation, descriptor.get(), &event) != 0) fail_errno("set up the event loop");
}

}  // namespace

Loop::Loop(Work& work, const Secret& secret, uint64_t token)
    : work_(work),
      token_(token),
      doorbell_(secret, token),
      background_epoll_(Fd::checked(epoll_create1(EPOLL_CLOEXEC), "create an event loop")),
      alarm_(Fd::checked(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK), "create a timer")) {
  poller_.watch(doorbell_.descriptor(), EPOLLIN, *this);
  control(background_epoll_, EPOLL_CTL_ADD, alarm_, EPOLLIN | EPOLLET);
  control(background_epoll_, EPOLL_CTL_ADD, poller_.descriptor(), 0);
}

Loop::~Loop() { stop(); }

void Loop::start() {
  const std::lock_guard guard(lock_);
  hand_over();
  background_ = start_thread("halyard-agent", [this] { run_in_background(); });
}

void Loop::stop() {
  {
    const std::lock_guard guard(lock_);
    stopping_ = true;
    set_alarm(now());
  }
  background_ = {};
}

void Loop::attend(Time now, Time due) {
  const bool sooner = due < due_.load();
  if (sooner) due_ = due;
  if (has_leader_) {
    if (sooner) doorbell_.ring(token_);
    return;
  }
  note_call(now);
  const Time end = now + handoff_delay_.length(now);
  if (end == now) return hand_over();
  listen(false);
  // Sending never extends a delay that is running, or a program that only sent would never receive.
  if (alarm_at_.load() > end) set_alarm(end);
}

void Loop::on_follower() {
  const std::lock_guard guard(lock_);
  handoff_delay_.on_needed(now());
  if (!has_leader_) hand_over();
}

void Loop::flush() {
  const std::lock_guard guard(lock_);
  const Time due = work_.poll({});
  attend(now(), due);
  due_ = due;
}

void Loop::on_ready(int /*descriptor*/, uint32_t /*events*/) { doorbell_.silence(); }

void Loop::run_in_background() {
  ask_for_prompt_wakeups();  // the program may be computing on every core
  Time awake_until{};
  bool standing_in = false;
  for (Poller::Events storage;;) {
    background_turns_.fetch_add(1, std::memory_order_relaxed);  // it guards no data
    const auto pause = standing_in ? thresholds::kStandInPeriod : thresholds::kLeaderWatchPeriod;
    const int count = epoll_wait(background_epoll_.get(), storage.data(), 2, now() < awake_until ? 0 : pause.count());
    if (count == 0 && now() >= awake_until) standing_in = stand_in_for_leader(storage);
    if (count <= 0) continue;
    lock_.yield_to_waiters();
    const std::lock_guard guard(lock_);
    if (stopping_) return;
    const Time began = now();
    const bool rang = alarm_at_.load() <= began;
    if (rang) alarm_at_ = kNever;
    if (has_leader_ || (!listening_ && !rang)) continue;
    const auto events = poller_.collect(storage, {});
    due_ = work_.poll(events);
    if (!listening_ && !events.empty()) handoff_delay_.on_late_delivery(began, now());
    hand_over();
    // A program that polls its memory is about to answer, and the next frame follows one round trip later. On that
    // program's own core, staying awake would only keep it from running.
    if (!events.empty() && handoff_delay_.program_polls(began) && sched_getcpu() != program_core_)
      awake_until = now() + thresholds::kStayAwakeForPoller;
  }
}

// A leader that leaves events waiting is held up outside the loop, as in a signal handler. Returns whether it was.
bool Loop::stand_in_for_leader(Poller::Events& storage) {
  const uint64_t turns = leader_turns_.load(std::memory_order_relaxed);
  if (std::exchange(turns_seen_, turns) != turns || !has_leader_.load()) return false;
  const auto events = poller_.collect(storage, {});
  if (events.empty() && now() < due_.load()) return false;
  const std::lock_guard guard(lock_);
  if (stopping_ || !has_leader_) return false;
  due_ = work_.poll(events);
  doorbell_.ring(token_);  // it may have been only asleep, and this poll may have taken what would have woken it
  return true;
}

void Loop::note_call(Time now) {
  if (left_at_ != kNever) absence_ = now - std::exchange(left_at_, kNever);
  handoff_delay_.on_call(now);
  if (handoff_delay_.program_polls(now)) program_core_ = sched_getcpu();
}

void Loop::hand_over() {
  listen(true);
  if (alarm_at_.load() != due_.load()) set_alarm(due_);
}

void Loop::listen(bool on) {
  if (std::exchange(listening_, on) != on)
    control(background_epoll_, EPOLL_CTL_MOD, poller_.descriptor(), on ? uint32_t{EPOLLIN} : 0);
}

void Loop::set_alarm(Time when) {
  alarm_at_ = when;
  const itimerspec setting{{},
                           when == kNever ? timespec{} : to_timespec(std::max<Duration>(when.time_since_epoch(), 1ns))};
  timerfd_settime(alarm_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

Loop::Leader::Leader(Loop& loop) : loop_(loop) {
  const std::lock_guard guard(loop.lock_);
  if (loop.has_leader_.exchange(true)) return;
  leading_ = true;
  count_turn();
  loop.note_call(now());
  loop.listen(false);
}

Loop::Leader::~Leader() {
  if (!leading_) return;
  const std::lock_guard guard(loop_.lock_);
  const Time present = now();
  loop_.has_leader_ = false;
  loop_.left_at_ = present;
  loop_.handoff_delay_.on_wait_ended(present);
  const Time alarm = loop_.alarm_at_;
  const Time end = present + loop_.handoff_delay_.length(present);
  // If the program stayed out of the library for the whole hand-off delay last time, it probably will again. A timer
  // that is nearly right is left alone, since setting it costs a system call.
  if (present + loop_.absence_ >= end)
    loop_.hand_over();
  else if (alarm > end || alarm < end - thresholds::kShortHandoff / 2)
    loop_.set_alarm(end);
}

bool Loop::Leader::poll(Time now, bool look, FunctionRef<bool()> in_a_hurry) {
  count_turn();
  if (look && collected_.empty()) collected_ = loop_.poller_.collect(storage_, {});
  const bool work = !collected_.empty() || loop_.due_.load() <= now;
  const bool alarm_near = loop_.alarm_at_.load() < now + thresholds::kShortHandoff / 4;
  if (!work && !alarm_near) return false;
  {
    const std::lock_guard guard(loop_.lock_);
    if (alarm_near) loop_.set_alarm(kNever);
    if (work) loop_.due_ = loop_.work_.poll(std::exchange(collected_, {}));
  }
  // On an overloaded core one poll follows another, and the failure detector must still get the lock.
  if (halyard::now() - now > thresholds::kLongestLockHold) loop_.lock_.yield_to_waiters(in_a_hurry);
  return work;
}

void Loop::Leader::sleep(Time deadline) {
  if (loop_.alarm_at_.load() != kNever) {  // the alarm would wake the background thread for nothing
    const std::lock_guard guard(loop_.lock_);
    loop_.set_alarm(kNever);
  }
  collected_ = loop_.poller_.collect(storage_, std::min(deadline, loop_.due_.load()));
}

}  // namespace halyard
