#include "agent/progress.h"

#include <unistd.h>

#include "base/limits.h"

namespace halyard {
namespace {

// Whether the ranks would use up their container's CPU quota if they all stayed awake. The kernel would then stop every
// one of them, the busy ones too, for the rest of each period. Ranks on one host are taken to share one container.
bool exceeds_cpu_quota(size_t local_ranks) {
  const std::optional<double> quota = cpu_quota();
  return quota && *quota < static_cast<double>(std::min<size_t>(local_ranks, sysconf(_SC_NPROCESSORS_ONLN)));
}

}  // namespace

void Progress::Locked::after_sending(Time now) const {
  if (network().take_urgent()) progress_.loop_.on_needed(now);
  schedule(now);
}

Progress::Progress(Core& core, const MembershipView& view, OnFatalError on_fatal_error)
    : core_(core),
      view_(view),
      on_fatal_error_(std::move(on_fatal_error)),
      loop_(*this, core.job.secret, core.endpoint().token) {}

void Progress::start(Network::Setup setup) {
  const bool rationed = exceeds_cpu_quota(core_.local_ranks());
  {
    const Guard guard(*this);
    network_.emplace(std::move(setup));
    waiter_.emplace(loop_, *network_, view_, *core_.detector, core_.segment.wait_queue(), core_.counters, rationed,
                    core_.bootstrap->launch(), [this] { leave_closed_incarnation(); });
  }
  loop_.start();
}

Time Progress::poll(std::span<const epoll_event> events) {
  Locked locked(*this);
  try {
    network_->poll(events);
    if (network_->take_urgent()) loop_.on_needed(now());
    ++changes_;  // also the full barrier that WaitQueue requires between the writes above and the wake-up below
    core_.own_memory.wake(loop_.doorbell(), true);
  } catch (const Error& error) {
    on_fatal_error_(locked, error);
  } catch (const std::bad_alloc&) {
    on_fatal_error_(locked, out_of_memory_error());
  }
  return network_->due();
}

// An operation that is under way holds its caller's buffers, so its call can end early only if the links end too.
void Progress::leave_closed_incarnation() {
  const Error first_failure = view_.error_for(view_.verdicts().front());
  Guard(*this).resign(first_failure);
}

void Progress::run_in_slices(Duration slice, FunctionRef<bool(Locked&)> step) {
  loop_.lock().run_in_slices(slice, [&] {
    Locked locked(*this);
    return step(locked);
  });
}

bool Progress::await(const WaitReason& reason, FunctionRef<bool(Locked&)> done, Time deadline, AbortCheck abort_check) {
  const auto done_under_lock = [&] {
    Guard guard(*this);
    return done(guard);
  };
  return await_unlocked(reason, done_under_lock, deadline, abort_check);
}

bool Progress::await_unlocked(const WaitReason& reason, FunctionRef<bool()> done, Time deadline,
                              AbortCheck abort_check) {
  std::optional<uint64_t> tried_at;
  const auto done_after_change = [&] {
    const uint64_t changes = changes_.load();
    return std::exchange(tried_at, changes) != changes && done();
  };
  WaitRecorder wait_recorder(core_.recorder, core_.regions, reason);
  return waiter_->wait({.is_librarys = true}, done_after_change, abort_check, wait_recorder, deadline);
}

void Progress::assist() {
  waiter_->send_batches();
  waiter_->poll_network(now());
}

void Progress::wake_everyone() {
  ++changes_;
  if (core_.segment.wait_queue().wake_all()) loop_.doorbell().ring(core_.endpoint().token);
}

}  // namespace halyard
