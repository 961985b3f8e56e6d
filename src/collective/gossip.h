// What the collective layer publishes by epoch broadcasts. They reach every process with no new connection, so a cut
// that no data crosses still costs nobody. A topic holds one number, which only rises.
#pragma once

#include "agent/agent.h"
#include "base/digest.h"

namespace halyard {

// The comments list what else goes into the topic, and then its number.
enum class Gossip : uint64_t {
  kSomeoneFinalizes = 0x676f73736970,  // -: 1
  kWhoFinalizes,                       // a group's id: 1
  kFinalizes,                          // a rank: a ProcessFlag
  kWhoRecovers,                        // a group's id: the round
  kRecovers,                           // a group's id and a rank: a ProcessFlag
  kRecoveryIsAwaited,                  // a group's id: the rank in it that a wait was found to depend on
  kCallIsAwaited,                      // a sequence of calls: the call
  kCallIsHeldUp,                       // that call, and the sequence in which a member waits: the call there
  kDeadlock,                           // a sequence of collective calls: 1
  kStandstill,                         // -: a Standstill::Token
  kLeftOut,                            // a sequence of collective calls and a kind: the round that it was left out of
  kOrdinal,                            // a group's name, a rank and the ordinal it would have chosen: the one agreed
  kWhoHasForgotten,                    // -: 1
  kWhoHasDestroyed,                    // a group's opening: 1
  kDestroyed,                          // a group's opening, and how far its work had got: its author's latest call
  kCannotRecover,                      // a group's id, the incarnations and the round: the rank that has destroyed it
  kOrdinalInRecovery,     // a group's name, how many newer ones have it, and the incarnations: an OrdinalOffer
  kExchangesInOrder,      // an exchange in which a member waits, and one that it has yet to start: 1
  kNameInRecovery,        // a group's family, its position there, and the incarnations: its name
  kSnapshotIsNotAwaited,  // a checkpoint object's session: the snapshot
  kSnapshotIsAwaited,     // the same
  kHasRecovered,          // a list and a rank: its latest incarnation to have recovered a group of that list
  kWhoHasEndedLoop,       // a group's opening: 1
  kEndedLoop,             // a group's opening and a loop: 1
  kLoopOfReplacement,     // a list, the incarnations and a reason: the loop in which a replacement waits
};

class GossipTopic {
 public:
  template <typename... Numbers>
  GossipTopic(Agent& agent, Gossip subject, Numbers... numbers) : agent_(agent), topic_(mix(subject, numbers...)) {}

  uint64_t id() const { return topic_; }
  std::optional<EpochBroadcast> latest() const { return agent_.view().latest_epoch(topic_); }
  uint64_t number() const { return latest().value_or(EpochBroadcast()).round; }
  void raise_to(uint64_t wanted) const {
    if (number() < wanted) agent_.fencing().broadcast_epoch(topic_, wanted);
  }

  // The topic as a variable. The high half of its number counts the assignments.
  std::optional<uint32_t> value() const {
    const uint64_t present = number();
    return present == 0 ? std::nullopt : std::optional(static_cast<uint32_t>(present));
  }
  void assign(uint32_t wanted) const {
    if (value() != wanted) raise_to(((number() >> 32) + 1) << 32 | wanted);
  }

 private:
  Agent& agent_;
  const uint64_t topic_;
};

// One bit that a process publishes about itself. It lapses when that process fails.
class ProcessFlag {
 public:
  ProcessFlag(Agent& agent, Gossip subject, Rank rank, uint64_t scope = 0)
      : agent_(agent), topic_(agent, subject, rank, scope) {}

  bool is_set() const {
    const std::optional<EpochBroadcast> latest = topic_.latest();
    return latest && latest->round % 2 == 1 && agent_.view().is_current(latest->author);
  }
  // Only for this process's own rank.
  void set(bool wanted) const {
    const uint64_t present = std::max(topic_.number(), uint64_t{agent_.self().incarnation} << 32);
    if (present % 2 != uint64_t{wanted}) topic_.raise_to(present + 1);
  }

 private:
  Agent& agent_;
  const GossipTopic topic_;
};

}  // namespace halyard
