#include "detector/reachability_probe.h"

#include "base/error.h"
#include "path/secret.h"
#include "path/sockets.h"
#include "path/tcp_info.h"

namespace halyard {
namespace {

using namespace thresholds;

// Sends zeros, which the peer discards as a failed handshake.
bool send_noise(const Fd& socket, size_t bytes) {
  const Bytes noise(bytes);
  return send(socket.get(), noise.data(), noise.size(), MSG_NOSIGNAL) > 0;
}

}  // namespace

void ReachabilityProbe::proceed(bool full_size, Time now) {
  full_size_ = full_size;
  if (due_ != kNever) return;
  keep_newest(0);
  findings_.began = due_ = now;
  sent_ = connected_ = full_size_tried_ = full_size_sent_ = 0;
  ++machine_.series;
}

void ReachabilityProbe::pause() {
  if (std::exchange(due_, kNever) == kNever) return;
  run_.clear();
  if (--machine_.series == 0) machine_.run.clear();
}

bool ReachabilityProbe::many_lost() const {
  return lost() != 0 && connected_ == 0 && full_size_tried_ != 0 &&
         full_size_tried_ + std::max(machine_.run.length() - lost(), 0) >= kLostPingsForOneWayCut;
}

const ReachabilityProbe::Findings& ReachabilityProbe::look(Time now) {
  int lost = 0;
  for (auto ping = pings_.begin(); ping != pings_.end();) {
    if (!ping->full_size || !TcpInfo(ping->socket).has_carried()) {
      lost += ping++->full_size;
      continue;
    }
    findings_.carried = now;
    if (lost >= kLostPingsForCongestion)
      findings_.congested = now;  // a queue that is limited in bytes drops only large packets
    ping = pings_.erase(ping);
  }
  return findings_;
}

// The rate of pings grows exponentially with time. Most series end early and cost little, and the rest send enough.
void ReachabilityProbe::ping(Duration least_gap, Time now) {
  const Duration gap = std::max(first_ping_gap(timeout_) / (sent_ + 1), least_gap);
  due_ = now + jittered(gap, random_word());
  const int number = sent_++;
  run_.note_sent(now);
  if (machine_.run.last_sent() != now) machine_.run.note_sent(now);  // a full queue drops a burst as one
  full_size_tried_ += full_size_;
  try {
    Fd socket = connect_peer(endpoint_, number);
    if (!socket) return;
    abort_on_close(socket);
    // A call that this host's own firewall has rejected reports an error for as long as it goes on trying.
    poller_.watch(socket, EPOLLOUT | EPOLLET, *this);
    pings_.push_back({std::move(socket), number});
  } catch (const Error&) {
    findings_.answered = findings_.congested = now;  // a local shortage is not the peer's fault
  }
}

void ReachabilityProbe::keep_newest(size_t count) {
  for (; pings_.size() > count; pings_.pop_front())
    if (pings_.front().connecting) poller_.forget(pings_.front().socket);
}

void ReachabilityProbe::on_ready(int descriptor, uint32_t /*events*/) {
  const auto ping = std::ranges::find_if(pings_, [&](const Ping& each) { return each.socket.get() == descriptor; });
  const TcpInfo facts(ping->socket);
  if (facts.connecting()) return;
  poller_.forget(ping->socket);
  ping->connecting = false;
  if (facts.established()) on_connected(*ping, facts, now());
  if (!ping->full_size) pings_.erase(ping);
}

void ReachabilityProbe::on_connected(Ping& ping, const TcpInfo& facts, Time now) {
  findings_.answered = machine_.connected = now;
  if (std::max(lost(), machine_.run.length()) >= kLostPingsForSevereCongestion) findings_.severely_congested = now;
  run_.clear();
  machine_.run.clear();
  ++connected_;
  const int missing = ping.number + 1 - connected_;
  const bool slow = std::chrono::microseconds(facts.tcpi_rtt) > slow_ping(timeout_);
  if (slow || (missing >= kLostPingsForCongestion && 2 * missing > connected_)) findings_.congested = now;
  ping.full_size = full_size_ && send_noise(ping.socket, facts.tcpi_snd_mss);
  full_size_sent_ += ping.full_size;
}

}  // namespace halyard
