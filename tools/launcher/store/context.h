// What the pieces of one store's bookkeeping share: its settings, the record, the time, and what is to go out.
#pragma once

#include <deque>

#include "launcher/core/transport.h"
#include "launcher/record/record.h"
#include "launcher/store/damaged_links.h"
#include "launcher/store/messages.h"

namespace halyard::launcher::store {

// A question is first repeated after the shorter time, which then doubles up to the longer.
constexpr Duration kFirstRetry = 250ms;
constexpr Duration kLongestRetry = 2s;

struct Config {
  Token self = kNoToken;
  Duration timeout = 60s;    // for a holder that makes no progress
  size_t window = 4 * kMiB;  // the bytes of one part that may be in flight
  uint64_t words = 0;        // as in Checkpoint
  bool forces_resumption = false;
};

struct Outgoing {
  Token to = kNoToken;
  Channel channel{};
  Bytes message;
  bool goes_alone = false;
};

// Joins short messages that go the same way, since on small machines a message costs as much as 50 KiB in it.
std::vector<Outgoing> bundle(std::vector<Outgoing> messages);
// Throws if the message is malformed. Its pieces keep it.
std::vector<Body> unbundle(Bytes message);

struct Context {
  Config config;
  std::shared_ptr<const record::Record> record = std::make_shared<record::Record>();
  Time now{};
  DamagedLinks damage;
  std::vector<Outgoing> outbox;
  std::vector<Body> to_self;
  std::vector<std::string> warnings;
  std::deque<std::string> warned;

  const record::Catalog& catalog() const { return record->catalog; }
  // The checkpoint's entry in the catalog, if it is its object's latest.
  const record::Saved* saved(const CheckpointId& id) const;
  // Whether its launcher was given the same program and arguments as this one.
  bool has_own_words(const Checkpoint& checkpoint) const;
  // Whether the leader is to hear of files that were found: it may yet choose them, or has gone on from less.
  bool is_news(const Checkpoint& found) const;
  // Such as "host 3".
  std::string name_of(Token host) const;

  void send(Token to, Body body);
  // The piece has no bytes yet. They are made from the part's `stripes`, straight into the message.
  void send(Token to, const Piece& piece, ByteView stripes);
  // A recent warning is not repeated.
  void warn(const std::string& sentence);
};

}  // namespace halyard::launcher::store
