#include "detector/local_monitor.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/error.h"
#include "base/proc.h"
#include "path/sockets.h"

namespace halyard {
namespace {

// ppoll is precise, but its timeout does not run while the process is stopped. A detector that slept on after one pause
// and into the next would take the two for one long pause. So long sleeps use poll, whose deadline is absolute.
void poll_until(std::span<pollfd> polled, Time deadline) {
  const Duration left = deadline - now();
  if (left > 10ms) {
    poll(polled.data(), polled.size(), static_cast<int>(std::min<Duration>(left, 1h) / 1ms + 1));
  } else {
    const timespec timeout = to_timespec(left);
    ppoll(polled.data(), polled.size(), &timeout, nullptr);
  }
}

// A pid means nothing outside its own namespace. The process's socket shows if it still runs under another pid here.
bool runs_in_other_pid_namespace(const Endpoint& endpoint) {
  ucred listener{};
  socklen_t size = sizeof listener;
  Fd socket;
  try {
    socket = connect_local(endpoint.token);
  } catch (const Error&) {
    return false;
  }
  return socket && getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &listener, &size) == 0 &&
         listener.pid != static_cast<pid_t>(endpoint.pid);
}

}  // namespace

std::vector<Identity> ExitMonitor::follow(const std::vector<Identity>& processes, const View& view) {
  std::erase_if(pidfds_, [&](const auto& entry) { return std::ranges::count(processes, entry.first) == 0; });
  std::vector<Identity> gone;
  for (const Identity process : processes) {
    if (pidfds_.contains(process) || is_under_valgrind()) continue;
    // If the system gives no pidfd, the exit is detected by silence instead.
    const long pidfd = syscall(SYS_pidfd_open, view.endpoint(process.rank).pid, 0);
    if (pidfd < 0 && errno == ESRCH && !runs_in_other_pid_namespace(view.endpoint(process.rank)))
      gone.push_back(process);
    pidfds_.emplace(process, Fd(static_cast<int>(pidfd)));
  }
  return gone;
}

std::vector<Identity> ExitMonitor::sleep(std::initializer_list<int> others, const View& view, Time deadline) {
  std::vector<pollfd> polled;
  polled.reserve(pidfds_.size() + others.size());
  for (const auto& [process, pidfd] : pidfds_) polled.push_back({pidfd.get(), POLLIN, 0});
  for (const int other : others) polled.push_back({other, POLLIN, 0});
  poll_until(polled, deadline);

  std::vector<Identity> exited;
  auto result = polled.begin();
  for (auto& [process, pidfd] : pidfds_) {
    if (!(result++->revents & POLLIN)) continue;
    if (runs_in_other_pid_namespace(view.endpoint(process.rank)))
      pidfd = {};
    else
      exited.push_back(process);
  }
  return exited;
}

void LivenessMonitor::take(Membership& membership) {
  const Time before = now();
  const std::vector<Identity> processes = membership.liveness_stamps_to_read(before);
  std::erase_if(liveness_, [&](const auto& entry) { return std::ranges::count(processes, entry.first) == 0; });
  for (const Identity process : processes) {
    const uint32_t pid = membership.view().endpoint(process.rank).pid;
    const LivenessStamp& stamp = liveness_.try_emplace(process, pid, job_, process.rank).first->second;
    membership.handle_liveness_stamp(process, stamp.last_ran(), before);
  }
}

}  // namespace halyard
