// Finds that no thread of the whole job can ever run again, whatever the calls that they wait in.
//
// A token goes twice round the ranks, by gossip. A process passes it on only while each of its threads is in a long
// wait with no deadline, or sleeps until another wakes it. The first time, its writes must also have landed. The second
// time, its threads must be where they were, and must have looked at their conditions since the first lap ended. At
// that moment nothing was running and nothing was in flight, so nothing can ever change. Time only saves gossip.
#pragma once

#include <map>
#include <mutex>

#include "collective/gossip.h"

namespace halyard {

class Standstill {
 public:
  enum class Wait {
    kForMembers,  // a collective call, a recovery or an exchange; only these send the token off, and are ended by it
    kForAWord,    // this may be meant to last until a rank fails
    kInFinalize,
  };

  explicit Standstill(Agent& agent) : agent_(agent), topic_(agent, Gossip::kStandstill) {}

  // A long wait with no deadline calls this between its looks at its condition. Returns whether it can never end.
  bool includes(Wait wait, Time began);

 private:
  struct Token {
    uint32_t attempt = 0;
    uint32_t passes = 0;
  };
  struct Waiter {
    Wait wait = Wait::kForMembers;
    Time began;
    Time last_seen;
    // The latest attempts whose second lap it had heard of, had heard of before a look, and was a part of.
    uint32_t heard = 0;
    uint32_t looked = 0;
    uint32_t counted = 0;
  };

  void pass_on(Token token);
  void send(Token token) const { topic_.raise_to(uint64_t{token.attempt} << 32 | token.passes); }
  // A digest of where the program's threads are, or nothing if one of them may run.
  std::optional<uint64_t> snapshot();

  Agent& agent_;
  const GossipTopic topic_;
  std::mutex mutex_;
  std::map<pid_t, Waiter> waiters_;  // by thread; one that has left its wait stays here for a while
  uint32_t first_lap_attempt_ = 0;
  uint64_t first_lap_snapshot_ = 0;
};

}  // namespace halyard
