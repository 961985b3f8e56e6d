#include "link/tcp_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace halyard::sim {
namespace {

// Linux's defaults, with no help from TCP_RTO_MIN_US.
constexpr Duration kDelayedAck = 40ms;
constexpr Duration kMinRetransmitTimeout = 200ms;

}  // namespace

TcpModel::TcpModel(const TcpNetwork& tcp_network, Duration latency, Dice& dice)
    : network(tcp_network), latency_(latency), dice_(&dice) {
  for (End& own : ends_) own.smoothed_round_trip = 2 * latency;
}

void TcpModel::write(int end, size_t bytes, Time now) {
  ends_[end].written += bytes;
  push(end, now);
}

PathStats TcpModel::stats(int end) const {
  const End& own = ends_[end];
  PathStats stats = own.totals;
  stats.delivered = own.totals.bytes_acked == own.written;
  stats.in_flight = !own.unacked.empty();
  stats.retransmitting = std::ranges::any_of(
      own.unacked, [](const Segment& each) { return !each.sacked && (each.lost || each.retransmitted); });
  stats.unsent = own.next < own.written;
  stats.min_round_trip = 2 * latency_;
  stats.packet_bytes = segment_bytes();
  return stats;
}

Time TcpModel::due() const {
  Time due = packets_.empty() ? kNever : packets_.begin()->first;
  for (const End& own : ends_) due = std::min({due, own.timer, own.ack_at});
  return due;
}

void TcpModel::advance(Time now) {
  while (!packets_.empty() && packets_.begin()->first <= now) {
    const Packet packet = std::move(packets_.extract(packets_.begin()).mapped());
    if (packet.begin != packet.end) on_data(packet, now);
    on_ack(packet, now);
  }
  for (const int end : {0, 1}) {
    if (ends_[end].timer <= now) on_timer(end, now);
    if (ends_[end].ack_at <= now) emit(end, 0, 0, false, now);
  }
}

size_t TcpModel::in_flight(const End& own) {
  return std::ranges::count_if(own.unacked, [](const Segment& each) { return !each.sacked && !each.lost; });
}

// A lone packet draws no tail loss probe before the timeout, since its acknowledgement may only be delayed.
void TcpModel::arm_timer(End& own, Time now) {
  const bool probe = !own.tail_probed && own.unacked.size() > 1 && own.totals.bytes_acked >= own.recovery_end;
  const Duration timeout = (own.smoothed_round_trip + kMinRetransmitTimeout) * (1 << std::min(own.timeouts, 6));
  own.timer = own.unacked.empty() ? kNever : now + (probe ? 2 * own.smoothed_round_trip + 4ms : timeout);
}

// Sends what the congestion window allows, lost segments first.
void TcpModel::push(int end, Time now) {
  End& own = ends_[end];
  auto room = static_cast<int64_t>(own.window) - static_cast<int64_t>(in_flight(own));
  for (Segment& segment : own.unacked)
    if (segment.lost && room-- > 0) transmit(end, segment, now);
  for (; room > 0 && own.next < own.written; --room) {
    const uint64_t begin = std::exchange(own.next, std::min<uint64_t>(own.written, own.next + segment_bytes()));
    transmit(end, own.unacked.emplace_back(Segment{begin, own.next}), now);
    if (own.timeouts == 0 && own.unacked.size() <= 2) arm_timer(own, now);
  }
}

void TcpModel::transmit(int end, Segment& segment, Time now) {
  End& own = ends_[end];
  segment.retransmitted = segment.serial != 0;
  segment.serial = ++own.serial;
  segment.sent = now;
  segment.lost = false;
  ++own.totals.packets;
  own.totals.retransmissions += segment.retransmitted;
  emit(end, segment.begin, segment.end, false, now);
}

// Every packet carries an acknowledgement.
void TcpModel::emit(int end, uint64_t begin, uint64_t finish, bool duplicate, Time now) {
  End& own = ends_[end];
  own.ack_at = kNever;
  own.acknowledged = own.received;
  own.link_free_at = std::max(own.link_free_at, now);
  if (network.bytes_per_second != 0)
    own.link_free_at +=
        Duration(std::llround(static_cast<double>(finish - begin + 52) / network.bytes_per_second * 1e9));
  if (now < lose_until[end] || dice_->chance(network.loss)) return;
  if (begin != finish && lose_next[end] > 0) return void(--lose_next[end]);

  Packet packet{1 - end, begin, finish, own.received, {}, duplicate};
  for (const auto& range : own.out_of_order) packet.sacked.push_back(range.first);
  packets_.emplace(own.link_free_at + latency_, std::move(packet));
}

void TcpModel::on_data(const Packet& packet, Time now) {
  End& own = ends_[packet.to];
  const bool in_order = packet.begin == own.received && own.out_of_order.empty();
  const bool duplicate = packet.begin < own.received || !own.out_of_order.emplace(packet.begin, packet.end).second;
  while (!own.out_of_order.empty() && own.out_of_order.begin()->first == own.received)
    own.received = own.out_of_order.extract(own.out_of_order.begin()).mapped();

  if (!in_order || own.received - own.acknowledged > segment_bytes())
    emit(packet.to, 0, 0, duplicate, now);
  else
    own.ack_at = std::min(own.ack_at, now + kDelayedAck);
}

void TcpModel::on_ack(const Packet& packet, Time now) {
  End& own = ends_[packet.to];
  own.totals.duplicates += packet.duplicate;
  const bool window_limited = static_cast<double>(in_flight(own) + 1) > own.window;

  uint64_t newest_delivered = 0;
  for (Segment& segment : own.unacked) {
    if (segment.sacked || (segment.end > packet.ack && !std::ranges::binary_search(packet.sacked, segment.begin)))
      continue;
    segment.sacked = true;
    segment.lost = false;
    if (window_limited) own.window += own.window < own.slow_start_threshold ? 1 : 1 / own.window;
    // An acknowledgement that comes too soon for a retransmission is for the original, and proves no loss.
    if (!segment.retransmitted || segment.end > packet.ack)
      newest_delivered = std::max(newest_delivered, segment.serial);
    if (!segment.retransmitted) own.smoothed_round_trip = (7 * own.smoothed_round_trip + (now - segment.sent)) / 8;
  }
  while (!own.unacked.empty() && own.unacked.front().end <= packet.ack) own.unacked.pop_front();

  // As in RACK, a segment is lost once one that left later has been delivered.
  for (Segment& segment : own.unacked) {
    if (segment.sacked || segment.lost || segment.serial >= newest_delivered) continue;
    segment.lost = true;
    if (segment.begin < own.recovery_end) continue;
    own.recovery_end = own.next;
    own.window = own.slow_start_threshold = std::max(own.window / 2, 2.0);
  }
  if (packet.ack > own.totals.bytes_acked) {
    own.totals.bytes_acked = packet.ack;
    own.timeouts = 0;
    own.tail_probed = false;
    arm_timer(own, now);
  }
  push(packet.to, now);
}

void TcpModel::on_timer(int end, Time now) {
  End& own = ends_[end];
  const bool probe = !own.tail_probed && own.unacked.size() > 1 && own.totals.bytes_acked >= own.recovery_end;
  own.tail_probed = true;
  if (probe) {
    transmit(end, own.unacked.back(), now);
  } else {
    ++own.timeouts;
    own.recovery_end = own.next;
    own.slow_start_threshold = std::max(own.window / 2, 2.0);
    own.window = 1;
    for (Segment& segment : own.unacked) segment.lost = !segment.sacked;
    push(end, now);
  }
  arm_timer(own, now);
}

}  // namespace halyard::sim
