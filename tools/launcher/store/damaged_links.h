// The links that have lately damaged a message. A long one seldom passes such a link whole, so each damage halves the
// blocks that a message may carry, until the link has been sound for a while.
#pragma once

#include <map>

#include "launcher/store/messages.h"

namespace halyard::launcher::store {

class DamagedLinks {
 public:
  void note(Token peer, Time now) {
    std::erase_if(links_, [&](const auto& each) { return each.second.is_over(now); });
    Link& link = links_[peer];
    link = {now, std::max<uint64_t>(link.most_blocks / 2, 1)};
  }

  // When to ask what has been lost, if anything may have been since the last question.
  Time ask_at(Token peer, Time asked_at) const {
    return links_.contains(peer) && links_.at(peer).damaged_at > asked_at ? asked_at + kLeastGap : kNever;
  }
  bool is_damaging(Token peer, Time now) const { return links_.contains(peer) && !links_.at(peer).is_over(now); }
  uint64_t most_blocks(Token peer, Time now) const {
    return is_damaging(peer, now) ? links_.at(peer).most_blocks : kMostBlocksInMessage;
  }

 private:
  // A link may damage every question.
  static constexpr Duration kLeastGap = 10ms;
  // It is longer than the longest wait before a question is repeated.
  static constexpr Duration kForgottenAfter = 5s;

  struct Link {
    Time damaged_at = kLongAgo;
    uint64_t most_blocks = kMostBlocksInMessage;

    bool is_over(Time now) const { return now >= damaged_at + kForgottenAfter; }
  };

  std::map<Token, Link> links_;
};

}  // namespace halyard::launcher::store
