// An all-gather among the hosts of one incarnation. Parts go up a tree, and the whole comes down it. Two
// neighbours that remember the same table of endpoints send each other only the parts that differ from it.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "launcher/core/loop.h"
#include "launcher/core/transport.h"

namespace halyard::launcher::mesh {

// Each topic counts its own rounds from zero.
enum class Topic : uint8_t { kEndpoints, kPmi, kPmix, kAddresses };
constexpr size_t kTopics = 4;
using Round = uint32_t;

class Gather;

// The latest whole of Topic::kEndpoints that a host has had. It outlives incarnations.
struct Baseline {
  std::map<Token, Bytes> parts;
  uint64_t digest = 0;  // of those, and never zero
};
using SharedBaseline = std::shared_ptr<const Baseline>;

// A launcher has one. It hands each message of Channel::kGather to its Gather, or keeps it for one that has yet to
// begin.
class Gathers {
 public:
  Gathers(Loop& loop, Transport& transport, Token self);
  Gathers(const Gathers&) = delete;

 private:
  friend class Gather;
  struct Early {
    JobId job = 0;
    Token from = kNoToken;
    Bytes message;
  };

  void receive(Token from, ByteView message);

  Loop& loop_;
  Transport& transport_;
  Token self_;
  std::map<JobId, Gather*> begun_;
  std::deque<Early> early_;
  size_t early_bytes_ = 0;
};

// Keep it while the incarnation is open, since other hosts may ask again. Destroying it abandons its rounds.
class Gather {
 public:
  // Called from the loop, never from inside one of the calls below. They may destroy the Gather.
  struct Handlers {
    std::function<void(Topic, std::vector<Bytes> parts)> on_gathered;  // in the order of the hosts
    std::function<void()> on_absence;                                  // `absent` may have a new answer
  };

  // `job` is the incarnation's. Every host gives the same `hosts`, and is in it once. Any `baseline` gives the same
  // wholes, and only the traffic depends on it.
  Gather(Gathers& gathers, JobId job, const std::vector<Token>& hosts, Handlers handlers, SharedBaseline baseline = {});
  ~Gather();

  // Gives this host's part of the topic's next round. The round before must have been gathered.
  void contribute(Topic topic, Bytes part, uint32_t number = 0);
  // In `on_gathered`: the greatest `number` that any host has given so far.
  uint32_t greatest(Topic topic) const;
  // For the next incarnation's Gather.
  SharedBaseline baseline() const;
  // `rank`, of this host, has exited. No round to which this host has yet to contribute can complete.
  void excuse(Rank rank);
  // A rank for want of which the topic's present round can never complete.
  std::optional<Rank> absent(Topic topic) const;
  // Some of the hosts that the present round waits for. After this host has waited for a few seconds, it has at least
  // one.
  std::vector<Token> missing(Topic topic) const;

 private:
  friend class Gathers;
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace halyard::launcher::mesh
