// A holder's part in Paxos, for the change to one version of the placement. Nothing is kept on disk: a launcher that
// starts again has a new token, and so has no vote until a change makes it a holder.
#pragma once

#include "launcher/placement/messages.h"

namespace halyard::launcher::placement {

class Acceptor {
 public:
  Body on_prepare(const Prepare& prepare, HostReport report) {
    if (prepare.ballot < promised_) return Rejected{promised_};
    promised_ = prepare.ballot;
    return Promise{promised_, accepted_in_, accepted_, std::move(report)};
  }

  Body on_accept(const Accept& accept) {
    if (accept.ballot < promised_) return Rejected{promised_};
    promised_ = accepted_in_ = accept.ballot;
    accepted_ = accept.change;
    return Accepted{accept.ballot};
  }

  bool has_accepted() const { return !accepted_.empty(); }
  Ballot promised() const { return promised_; }

 private:
  Ballot promised_;
  Ballot accepted_in_;
  Change accepted_;
};

}  // namespace halyard::launcher::placement
