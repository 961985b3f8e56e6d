#include "launcher/rejection_watch.h"

#include <poll.h>

#include <fstream>
#include <sstream>

#include "base/error.h"
#include "path/sockets.h"

namespace halyard::launcher {
namespace {

constexpr Duration kRejectionTurn = 250ms;
constexpr size_t kMostRejectionTrials = 8;

short state_of_call(const Fd& call) {
  pollfd request{.fd = call.get(), .events = POLLOUT};
  poll(&request, 1, 0);
  return request.revents;
}

// A call that was answered, and then reset, has not been.
bool was_rejected(const Fd& call) {
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(call.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  return !call || error == ECONNREFUSED || error == EHOSTUNREACH || error == ENETUNREACH || error == EACCES;
}

}  // namespace

uint64_t count_broken_calls() {
  std::ifstream counters("/proc/net/snmp");
  uint64_t total = 0;
  for (std::string heading, row; std::getline(counters, heading) && std::getline(counters, row);) {
    std::istringstream names(heading), values(row);
    for (std::string name, value; names >> name && values >> value;)
      if (name == "AttemptFails" || name == "EstabResets") total += std::stoull(value);
  }
  return total;
}

RejectionWatch::RejectionWatch(Loop& loop, std::span<const Endpoint> launchers, uint64_t broken_calls,
                               Duration patience, std::function<void(size_t)> on_cut)
    : launchers_(launchers), broken_calls_(broken_calls), patience_(patience), on_cut_(std::move(on_cut)), turn_(loop) {
  turn_.set(kRejectionTurn, [this] { take_turn(); });
}

void RejectionWatch::take_turn() {
  turn_.set(kRejectionTurn, [this] { take_turn(); });
  if (next_ == launchers_.size())
    if (const uint64_t count = count_broken_calls(); std::exchange(broken_calls_, count) != count) next_ = 0;
  // A call from before that count proves nothing, so its trial must make way for a new one.
  for (auto each = trials_.begin(); each != trials_.end();)
    each = go_on(each->first, each->second) ? std::next(each) : trials_.erase(each);
  for (; next_ < launchers_.size() && trials_.size() < kMostRejectionTrials; ++next_)
    if (launchers_[next_].stream_port != 0) trials_.try_emplace(next_);
}

bool RejectionWatch::go_on(size_t place, Trial& trial) try {
  std::erase_if(trial.calls, was_rejected);
  trial.unanswered += kRejectionTurn;
  if (!trial.calls.empty()) return trial.unanswered < patience_ && std::ranges::none_of(trial.calls, state_of_call);
  // One slow rejection, as from a lost host's silence at its address, must not decide.
  trial.rejected += std::min(std::exchange(trial.unanswered, {}), patience_ / 4);
  if (trial.rejected > patience_) return on_cut_(place), false;
  const Endpoint& launcher = launchers_[place];
  for (size_t index = 0; index < launcher.addresses.size(); ++index)
    trial.calls.push_back(connect_tcp(launcher.addresses[index], launcher.stream_port));
  return true;
} catch (const Error&) {
  return false;  // no descriptor or port is left
}

}  // namespace halyard::launcher
