// Finds that no thread of the whole job can ever run again, whatever the calls that they wait in.
//
// A token goes twice round the ranks, by gossip. A process passes it on only while each of its threads is in a long
// wait with no deadline, or sleeps until another wakes it. The first time, its writes must also have landed. The second
// time, its threads must be where they were, and must have looked at their conditions since the first lap ended. At
// that moment nothing was running and nothing was in flight, so nothing can ever change. Time only saves gossip.
//
// A creation of a group does have a deadline, but nothing can happen before the earliest of those. So that one ends at
// once, and no other wait does. The second lap finds it, by how long each had left when the first lap ended.
#pragma once

#include <map>
#include <mutex>

#include "collective/gossip.h"

namespace halyard {

class Standstill {
 public:
  enum class Wait {
    kForMembers,  // a collective call or an exchange; only these and creations send the token off, and end by it
    kInCreation,
    kForAWord,  // this may be meant to last until a rank fails
    // In the rest, nothing else in the process can write, so its other threads do not count.
    kInFinalize,
    kAlone,            // for a word
    kAloneForALeaver,  // for a word that a rank in halyard_finalize might have written; it is ended like the first
  };

  explicit Standstill(Agent& agent) : agent_(agent), topic_(agent, Gossip::kStandstill) {}

  // A long wait calls this between its looks at its condition. Only a creation may have a deadline. Returns whether
  // the wait can never end, or for a creation, whether it is bound to time out.
  bool includes(Wait wait, Time began, Time deadline = kNever);

 private:
  static constexpr uint32_t kFieldBits = 20;
  static constexpr uint32_t kNoDeadline = (1 << kFieldBits) - 1;

  struct Token {
    uint32_t attempt = 0;
    uint32_t passes = 0;
    uint32_t time_left = kNoDeadline;  // the least so far, in units of thresholds::kLongWaitCheckPeriod
  };
  struct Waiter {
    Wait wait = Wait::kForMembers;
    Time began;
    Time last_seen;
    // The latest attempts whose second lap it had heard of, had heard of before a look, and was a part of.
    uint32_t heard = 0;
    uint32_t looked = 0;
    uint32_t counted = 0;
    uint32_t time_left = kNoDeadline;  // when it heard
    Time outlived_at = kNever;         // when it saw that a creation was to end in its place
  };

  void pass_on(Token token);
  Token latest() const;
  void send(Token token) const;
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
