#include "launcher/process/leftovers.h"

#include <algorithm>
#include <csignal>
#include <utility>

#include "base/proc.h"
#include "launcher/process/streams_of_process.h"
#include "launcher/process/thresholds.h"

namespace halyard::launcher {

// A filter's work may be a row of short processes. So is a monitor's polling.
bool Leftovers::is_working(pid_t pid, bool is_filter, Duration since_last_look) {
  Duration used{};
  bool is_runnable = false;
  for (const pid_t thread : threads_of(pid)) {
    const char state = kernel_status_of(thread).value_or(KernelStatus{}).state;
    is_runnable |= state == 'R' || state == 'D';
    used += times_of(thread).value_or(ThreadTimes{}).ran;
  }
  const auto [known, is_new] = times_used_.try_emplace(pid, used);
  return (is_new && is_filter) || is_runnable ||
         (used - std::exchange(known->second, used)) * kLeastShareOfWork > since_last_look;
}

std::vector<Leftovers::Sighting> Leftovers::sight(ProcessTree& tree, Time now) {
  const Duration passed = now - std::exchange(looked_at_, now);
  std::vector<Sighting> all;
  for (const pid_t pid : tree.processes_of(family_)) {
    const std::optional<KernelStatus> status = kernel_status_of(pid);
    const bool is_daemon = getsid(pid) != getsid(0);
    if (!status || (status->state == 'Z' && threads_of(pid).size() < 2) || (is_daemon && !awaits_daemons_)) continue;
    const ino_t input = pipe_of(pid, STDIN_FILENO);
    const bool reads_pipe = input != 0 && input != terms_.own_input;
    if (!is_daemon && (reads_pipe || filters_.contains(status->parent))) filters_.insert(pid);
    all.push_back({.pid = pid,
                   .name = status->name,
                   .is_in_group = getpgid(pid) == family_.group,
                   .is_daemon = is_daemon,
                   .input = input,
                   .output = pipe_of(pid, STDOUT_FILENO),
                   .is_filter = !is_daemon && filters_.contains(pid),
                   .is_working = is_working(pid, filters_.contains(pid), passed),
                   .has_unread_input = reads_pipe && unread_bytes_of(pid, STDIN_FILENO) > 0});
  }
  return all;
}

Leftovers::State Leftovers::look(ProcessTree& tree, Time now) {
  const std::vector<Sighting> all = sight(tree, now);
  is_any_in_group_ = std::ranges::any_of(all, &Sighting::is_in_group);
  if (all.empty()) return State::kOver;
  const auto counts_as_work = [&](const Sighting& each) {
    return each.is_working && (each.is_filter || !are_only_filters_awaited_);
  };
  if (std::ranges::any_of(all, counts_as_work)) worked_at_ = now;
  are_only_filters_awaited_ |= now - worked_at_ >= kIdleLeftover || now - began_ >= terms_.grace;
  return are_only_filters_awaited_ ? await_filters(all, now) : State::kAwaited;
}

// The others go first, since a filter's input has no end while one of them has inherited the pipe.
Leftovers::State Leftovers::await_filters(const std::vector<Sighting>& all, Time now) {
  const Sighting* filter = nullptr;
  for (const Sighting& each : all) {
    if (each.is_filter && (!filter || each.has_unread_input)) filter = &each;
    const auto is_fed = [&](const Sighting& other) {
      return other.is_filter && each.output != 0 && other.input == each.output;
    };
    if (each.is_filter || each.is_daemon || !(each.is_in_group || std::ranges::any_of(all, is_fed))) continue;
    kill(each.pid, SIGKILL);
    name_ = each.name;
  }
  if (!filter) return State::kOver;
  const bool is_server = !filter->has_unread_input && now - worked_at_ >= terms_.grace;
  if (!is_server && now - began_ < terms_.grace + terms_.patience) return State::kAwaited;
  if (filter->is_in_group || !is_server) name_ = filter->name;
  return is_server ? State::kOver : State::kUnfinished;
}

Duration Leftovers::time_to_next_look() const {
  return std::clamp<Duration>((looked_at_ - began_) / 2, kFirstLookAtLeftovers, kGroupCheck);
}

}  // namespace halyard::launcher
