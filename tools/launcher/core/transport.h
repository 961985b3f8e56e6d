// Messages between the launchers of one job.
#pragma once

#include <functional>

#include "launcher/core/contact.h"

namespace halyard::launcher {

// Those from kFirstBulkChannel on have connections of their own, so that the others never wait behind them.
enum class Channel : uint8_t { kRecord, kGather, kStore, kLoad, kEnding, kRoster, kShards, kInput };
constexpr Channel kFirstBulkChannel = Channel::kShards;
constexpr size_t kChannels = 8;

// A message arrives whole and unchanged, or not at all. It may be lost, late, repeated or overtaken, so every user
// repeats its state until it sees the effect. Between healthy hosts none of that happens, even to the first message.
class Transport {
 public:
  static constexpr size_t kLongestMessage = 16 * kMiB;
  // It is called from the loop, never from inside `send`. If it throws an Error, the message counts as malformed.
  using Handler = std::function<void(Token from, Bytes message)>;

  // `to` may be this launcher, one whose contact is known, or one that has sent something here.
  virtual void send(Token to, Channel channel, Bytes message) = 0;
  virtual void subscribe(Channel channel, Handler handler) = 0;
  // `handler` is called now and then while a message on a bulk channel takes long to arrive, and gets on. So it is
  // while that sender's messages may be queued behind long ones that are being relayed.
  virtual void watch_slow_arrivals(const std::function<void(Token from)>& /*handler*/) {}
  // `handler` is called when a message to or from that peer has been lost to damage, and with it any that followed.
  virtual void watch_damage(const std::function<void(Token peer)>& /*handler*/) {}

 protected:
  ~Transport() = default;
};

}  // namespace halyard::launcher
