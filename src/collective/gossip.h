// What the collective layer publishes by epoch broadcasts. They reach every process with no new connection, so a cut
// that no data crosses still costs nobody. A topic holds one number, which only rises.
#pragma once

#include "agent/agent.h"
#include "base/digest.h"

namespace halyard {

// The comments list what else goes into the topic, and then its number.
enum class Gossip : uint64_t {
  kSomeoneFinalizes = 0x676f73736970,  // -: 1
  kWhoFinalizes,                       // a list of members: 1
  kFinalizes,                          // a rank: 1
  kCallIsAwaited,                      // a sequence of calls: the call
  kCallIsHeldUp,                       // that call, and the sequence in which a member waits: the call there
  kBroken,                             // a group's id: a GroupState::Reason
  kStandstill,                         // -: a Standstill::Token
  kRefusedRound,                       // a group's id: kNoRound less the first round that some member will not enter
  kMakesNoGroups,                      // a rank: 1
  kExchangesInOrder,                   // an exchange in which a member waits, and one that it has yet to start: 1
  kSnapshotIsNotAwaited,               // a checkpoint object's session: the snapshot
  kSnapshotIsAwaited,                  // the same
  kDirectoryIsAwaited,                 // a checkpoint object's session: the message, among those about its directory
};

class GossipTopic {
 public:
  template <typename... Numbers>
  GossipTopic(Agent& agent, Gossip subject, Numbers... numbers) : agent_(agent), topic_(mix(subject, numbers...)) {}

  std::optional<EpochBroadcast> latest() const { return agent_.view().latest_epoch(topic_); }
  uint64_t number() const { return latest().value_or(EpochBroadcast()).round; }
  void raise_to(uint64_t wanted) const {
    if (number() < wanted) agent_.fencing().broadcast_epoch(topic_, wanted);
  }

 private:
  Agent& agent_;
  const uint64_t topic_;
};

}  // namespace halyard
