// The control messages that have arrived and have not been taken yet.
#pragma once

#include <map>
#include <optional>

#include "agent/arrival_count.h"
#include "agent/thresholds.h"
#include "base/bytes.h"
#include "base/function_ref.h"
#include "base/ids.h"

namespace halyard {

class Mailbox {
 public:
  // While there is no room, the link leaves messages unacknowledged, and their senders send them again.
  bool has_room() const { return bytes_ < thresholds::kMaxMailboxBytes; }

  void add(Identity from, uint64_t tag, ByteView body) {
    messages_.emplace(Key{from, tag}, Bytes(body.begin(), body.end()));
    bytes_ += kOverhead + body.size();
    arrivals_.add();
  }

  // The oldest message with that sender and tag.
  std::optional<Bytes> take(Identity from, uint64_t tag) {
    const auto oldest = messages_.lower_bound({from, tag});
    if (oldest == messages_.end() || oldest->first != Key{from, tag}) return std::nullopt;
    bytes_ -= kOverhead + oldest->second.size();
    return std::move(messages_.extract(oldest).mapped());
  }

  void discard(FunctionRef<bool(Identity, uint64_t)> stale) {
    for (auto at = messages_.begin(); at != messages_.end();) {
      const auto [from, tag] = (at++)->first;
      if (stale(from, tag)) take(from, tag);
    }
  }

  // Unlike the rest, this needs no lock.
  ArrivalCount& arrivals() { return arrivals_; }

 private:
  using Key = std::pair<Identity, uint64_t>;
  static constexpr size_t kOverhead = 128;  // the memory that an empty message takes

  std::multimap<Key, Bytes> messages_;
  size_t bytes_ = 0;
  ArrivalCount arrivals_;
};

}  // namespace halyard
