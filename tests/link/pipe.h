// One direction of a simulated path.
#pragma once

#include <map>

#include "base/path_stats.h"
#include "link/dice.h"
#include "link/staging.h"
#include "link/tcp_model.h"
#include "wire/frame.h"

namespace halyard::sim {

struct PathModel {
  Duration latency = 20us;
  size_t capacity = 1 * kMiB;  // with more than this unread, the path has a backlog
  // A path with any of these is unreliable, as an impaired one is.
  Duration jitter{};
  double drop = 0;
  double duplicate = 0;
  bool relayed = false;  // the kernel knows only of the hop to a relay, which takes everything at once
  TcpNetwork tcp;        // only for a reliable path

  bool reliable() const { return jitter == Duration::zero() && drop == 0 && duplicate == 0; }
};

class Pipe {
 public:
  PathModel model;
  Time stalled_until{};  // kNever for a black hole

  // From now on, `tcp` decides when the bytes that its end `from` writes arrive.
  void carry_by(TcpModel& tcp, int from) { tcp_ = &tcp, from_ = from; }

  void send(const Header& header, ByteView payload, const Staging::Reused& reused, Time now, Dice& dice) {
    for (int copies = dice.chance(model.duplicate) ? 2 : 1; copies > 0; --copies) {
      if (dice.chance(model.drop)) continue;
      Bytes frame;
      frame.reserve(sizeof header + payload.size());
      for (const ByteView part : {bytes_of(header), payload}) frame.insert(frame.end(), part.begin(), part.end());
      unread_ += frame.size();
      travelling_.emplace(now + model.latency + dice.up_to(model.jitter), Frame{std::move(frame), reused});
      if (tcp_) tcp_->write(from_, sizeof header + payload.size(), now);
    }
  }

  // When there will next be something to read.
  Time due() const {
    if (unread_ == 0) return kNever;
    if (tcp_) return tcp_->delivered(from_) == progress_ ? kNever : stalled_until;
    return std::max(stalled_until, offset_ < front_.bytes.size() ? Time() : travelling_.begin()->first);
  }

  // Up to `most` bytes of what has arrived, whatever frames they belong to.
  Bytes read(size_t most, Time now) {
    if (tcp_) most = std::min<uint64_t>(most, tcp_->delivered(from_) - progress_);
    Bytes bytes;
    while (bytes.size() < most && due() <= now) {
      if (offset_ == front_.bytes.size()) {
        front_ = std::move(travelling_.extract(travelling_.begin()).mapped());
        offset_ = 0;
      }
      if (front_.reused && *front_.reused) {
        std::fill(front_.bytes.begin() + sizeof(Header), front_.bytes.end(), std::byte{0xee});
        front_.reused.reset();
      }
      const size_t count = std::min(most - bytes.size(), front_.bytes.size() - offset_);
      bytes.insert(bytes.end(), front_.bytes.begin() + offset_, front_.bytes.begin() + offset_ + count);
      offset_ += count;
      unread_ -= count;
      progress_ += count;
    }
    return bytes;
  }

  // Frames that have not begun to be read are lost.
  void lose_frames() {
    travelling_.clear();
    unread_ = front_.bytes.size() - offset_;
  }

  size_t unread() const { return unread_; }
  bool blocked() const { return unread_ > model.capacity; }

  PathStats stats(Time now) const {
    if (tcp_) return tcp_->stats(from_);
    const bool in_flight =
        unread_ != 0 && (now < stalled_until || (!travelling_.empty() && now < travelling_.rbegin()->first));
    return {.delivered = !in_flight && !blocked(),
            .in_flight = in_flight,
            .retransmitting = in_flight && now < stalled_until,
            .bytes_acked = progress_,
            .min_round_trip = 2 * model.latency};
  }

 private:
  struct Frame {
    Bytes bytes;
    Staging::Reused reused;
  };

  std::multimap<Time, Frame> travelling_;
  Frame front_;
  size_t offset_ = 0;
  size_t unread_ = 0;
  uint64_t progress_ = 0;
  TcpModel* tcp_ = nullptr;
  int from_ = 0;
};

}  // namespace halyard::sim
