#include "launcher/watch/rejection_watch.h"

#include <poll.h>

#include <fstream>
#include <sstream>

#include "base/error.h"
#include "path/sockets.h"

namespace halyard::launcher {
namespace {

constexpr Duration kRejectionTurn = 250ms;
constexpr size_t kMostRejectionTrials = 8;

// An error that has only just come is for the next turn.
bool is_answered(const Fd& call) {
  pollfd request{.fd = call.get(), .events = POLLOUT};
  poll(&request, 1, 0);
  return request.revents != 0 && (request.revents & POLLERR) == 0;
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
  for (auto each = trials_.begin(); each != trials_.end();) {
    const Outcome outcome = go_on(each->first, each->second);
    if (outcome == Outcome::kUnanswered) unanswered_.emplace_back(each->first, each->second.rejected);
    each = outcome == Outcome::kGoesOn ? std::next(each) : trials_.erase(each);
  }
  for (; next_ < launchers_.size() && trials_.size() < kMostRejectionTrials; ++next_)
    if (launchers_[next_].stream_port != 0 &&
        std::ranges::count(unanswered_, next_, &std::pair<size_t, Duration>::first) == 0)
      trials_.try_emplace(next_);
  for (; !unanswered_.empty() && trials_.size() < kMostRejectionTrials; unanswered_.pop_front())
    trials_[unanswered_.front().first].rejected = unanswered_.front().second;
}

RejectionWatch::Outcome RejectionWatch::go_on(size_t place, Trial& trial) try {
  std::erase_if(trial.calls, was_rejected);
  trial.unanswered += kRejectionTurn;
  if (std::ranges::any_of(trial.calls, is_answered)) return Outcome::kEnded;
  if (!trial.calls.empty()) return trial.unanswered < patience_ ? Outcome::kGoesOn : Outcome::kUnanswered;
  // One slow rejection, as from a lost host's silence at its address, must not decide.
  trial.rejected += std::min(std::exchange(trial.unanswered, {}), patience_ / 4);
  if (trial.rejected > patience_) return on_cut_(place), Outcome::kEnded;
  const Endpoint& launcher = launchers_[place];
  for (size_t index = 0; index < launcher.addresses.size(); ++index)
    trial.calls.push_back(connect_tcp(launcher.addresses[index], launcher.stream_port));
  return Outcome::kGoesOn;
} catch (const Error&) {
  return Outcome::kEnded;  // no descriptor or port is left
}

}  // namespace halyard::launcher
