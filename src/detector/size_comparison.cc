#include "detector/size_comparison.h"

#include <algorithm>

#include "base/error.h"
#include "detector/thresholds.h"
#include "path/secret.h"
#include "path/sockets.h"
#include "path/tcp_info.h"

namespace halyard {
namespace {

// Sends zeros, which the peer discards as a failed handshake. False unless they have left, as one packet.
bool send_one_packet(const Fd& socket, size_t bytes) {
  const Bytes zeros(bytes);
  if (send(socket.get(), zeros.data(), bytes, MSG_NOSIGNAL) <= 0) return false;
  const TcpInfo facts(socket);
  return facts.tcpi_data_segs_out == 1 && facts.tcpi_notsent_bytes == 0;
}

}  // namespace

using namespace thresholds;

// The peer that has waited longest, for an acknowledgement and for its turn, is the next.
void SizeComparison::choose(std::span<const Backlog> backlogs, bool congested, Time now) {
  const auto is_listed = [&](Identity peer) { return std::ranges::count(backlogs, peer, &Backlog::peer) != 0; };
  std::erase_if(compared_at_, [&](const auto& entry) { return !is_listed(entry.first); });
  const auto lacks_news = [&](const Backlog& each) { return each.large_packets_came < now - ping_after(timeout_); };
  const auto is_open_question = [&](const Backlog& each) { return each.peer == target_->peer && lacks_news(each); };
  if (target_ && std::ranges::none_of(backlogs, is_open_question)) stop(now);
  if (target_ || now < next_trial_ || backlogs.empty()) return;
  const auto waiting_since = [&](const Backlog& each) {
    const bool is_suspect = (congested || each.timing_out || each.tcp_is_overdue) &&
                            !same_machine(each.endpoint, mine_) && lacks_news(each);
    return is_suspect ? std::max(each.owed_since, compared_at_[each.peer]) : kNever;
  };
  const Backlog& next = *std::ranges::min_element(backlogs, {}, waiting_since);
  if (waiting_since(next) == kNever) return;
  target_ = next;
  ends_at_ = now + comparison_length(timeout_);
  due_ = now;
  for (size_t count = 0; count < kLeastSmallPackets; ++count) call(now);
  next_call_ = now;
}

// Until it is proven, a stall stays too young for a verdict. It raises the suspicion, which also takes time.
Stall SizeComparison::stall_of(const Backlog& backlog, Time now) const {
  if (!differs() || !same_machine(backlog.endpoint, target_->endpoint)) return {};
  const Time since = std::max(backlog.owed_since, differs_since_ - silence_before_pings(timeout_));
  return differences_ < kDifferencesForLargePacketCut ? Stall{std::max(since, now - timeout_)} : Stall{since, now};
}

void SizeComparison::on_timer(Time now) {
  if (!judge_trials(now) || now >= ends_at_) return stop(now);
  due_ = now + comparison_tick(timeout_, differs());
  std::erase_if(calls_, [&](const Call& each) { return each.began < now - call_lifetime(timeout_); });
  if (trials_.size() >= kMostTrials) return;
  if ((differs() || now >= next_trial_) && start_trial()) next_trial_ = now + comparison_gap(timeout_);
  if (!differs() && now < next_call_) return;
  if (std::ranges::count_if(calls_, is_connected) > static_cast<ptrdiff_t>(kMostSmallPackets)) return;
  for (size_t count = differs() ? 1 + kLeastSmallPackets : 1; count != 0; --count) call(now);
  next_call_ = now + witness_ping_gap(timeout_);
}

void SizeComparison::stop(Time now) {
  compared_at_[target_->peer] = now;
  target_.reset();
  calls_.clear();
  trials_.clear();
  differences_ = 0;
  due_ = kNever;
}

// Returns false if a large packet has arrived.
bool SizeComparison::judge_trials(Time now) {
  const auto came_at_first_try = [](const Call& each) {
    const TcpInfo facts(each.socket);
    return facts.has_carried() && facts.tcpi_data_segs_out == 1;
  };
  for (Trial& trial : trials_) {
    const bool small_ones_came = !trial.small.empty() && std::ranges::all_of(trial.small, came_at_first_try);
    const TcpInfo large(trial.large.socket);
    if (large.has_carried()) return false;
    if (!small_ones_came) continue;
    trial.small.clear();
    if (!large.established()) continue;  // the peer had hung up
    if (differences_++ == 0) differs_since_ = trial.large.began;
    ends_at_ = now + comparison_length(timeout_);
  }
  std::erase_if(trials_, [&](const Trial& trial) { return trial.large.began < now - trial_lifetime(timeout_); });
  return true;
}

bool SizeComparison::is_connected(const Call& call) { return TcpInfo(call.socket).established(); }

// Returns false if too few calls have connected.
bool SizeComparison::start_trial() {
  const auto connected =
      static_cast<size_t>(std::stable_partition(calls_.begin(), calls_.end(), is_connected) - calls_.begin());
  if (connected == 0) return false;
  const size_t bytes = TcpInfo(calls_.front().socket).tcpi_snd_mss;
  const size_t count = std::clamp(bytes / kSmallPacketBytes + 1, kLeastSmallPackets, kMostSmallPackets);
  if (connected <= count) return false;

  Trial& trial = trials_.emplace_back(Trial{std::move(calls_.front()), {}});
  calls_.pop_front();
  for (; trial.small.size() < count; calls_.pop_front()) trial.small.push_back(std::move(calls_.front()));
  bool all_left = send_one_packet(trial.large.socket, bytes);
  for (const Call& each : trial.small) all_left = all_left && send_one_packet(each.socket, bytes / count + 1);
  if (!all_left) trial.small.clear();
  return true;
}

void SizeComparison::call(Time now) {
  size_t sockets = calls_.size();
  for (const Trial& trial : trials_) sockets += 1 + trial.small.size();
  if (sockets >= max_sockets_) return;
  try {
    Fd socket = connect_peer(target_->endpoint, random_word());
    if (!socket) return;
    abort_on_close(socket);
    calls_.push_back({std::move(socket), now});
  } catch (const Error&) {  // a local shortage shows nothing
  }
}

}  // namespace halyard
