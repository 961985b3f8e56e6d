// Whether the way to one peer is full. TCP then stalls for seconds at a time, and mends itself. A copy of a fragment, a
// further path or a relay would only add to the load, so the link and its owner leave the repair to TCP.
//
// The only evidence is bytes that do arrive, but slowly. A cut gives none, so it ends this state within
// kCongestionMemory. See journal/slow-links.md.
#pragma once

#include "link/environment.h"
#include "link/thresholds.h"

namespace halyard {

class Congestion {
 public:
  explicit Congestion(const LinkShared& shared) : shared_(shared) {}

  // A direct path has been carrying a frame slowly, either way. That is its `round_trip`, queues included.
  void on_slow_path(Duration round_trip, Time now) {
    round_trip_ = round_trip;
    slow_until_ = now + kCongestionMemory + kRoundTripsOfCongestionMemory * round_trip;
  }
  // Each frame says whether the peer has several such links. A sender that has got nothing through cannot see that.
  void on_frame(bool peer_is_crowded, Time now) {
    peer_crowded_until_ = peer_is_crowded ? now + kPeerCrowdedMemory : Time();
  }
  // A long fragment has got through at once. Under random loss most do, though some stall again and again.
  void on_prompt_fragment(Time now) { prompt_until_ = now + kPromptMemory; }
  // While a relay is the way round a cut, what the other links do explains nothing.
  void set_detour(bool has_detour) { has_detour_ = has_detour; }

  bool is_slow(Time now) const { return now < slow_until_ && now >= prompt_until_; }
  bool holds(Time now) const {
    return now >= prompt_until_ && !has_detour_ && (now < slow_until_ || shared_.crowded || now < peer_crowded_until_);
  }
  Duration round_trip() const { return round_trip_; }

 private:
  const LinkShared& shared_;
  Duration round_trip_{};
  Time slow_until_{};
  Time prompt_until_{};
  Time peer_crowded_until_{};
  bool has_detour_ = false;
};

}  // namespace halyard
