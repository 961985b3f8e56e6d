// How `halyard drain` talks to a launcher on its own machine. The launcher keeps a file in memory and a pipe, and the
// command opens both through /proc. So only the same user or root can do it, from any network namespace, and it needs
// neither a port nor the secret. The command writes a host's index to the pipe, and watches that host's state in the
// file.
#pragma once

#include <atomic>

#include "launcher/loop.h"
#include "launcher/pipes.h"
#include "launcher/rendezvous/peer_message.h"
#include "launcher/self.h"

namespace halyard::launcher {

// The start of the file. A state for each host follows it.
struct MailboxHeader {
  static constexpr const char* kFileName = "halyard-mailbox-1";

  std::atomic<uint64_t> session;  // zero until the launcher has joined a job, and until the rest is filled in
  uint64_t secret_digest;
  HostIndex hosts;
  int32_t pipe;  // the launcher's descriptor for the end that is written to

  std::atomic<rendezvous::DrainState>& state(HostIndex host) {
    return reinterpret_cast<std::atomic<rendezvous::DrainState>*>(this + 1)[host];
  }
};

class DrainMailbox {
 public:
  DrainMailbox(Loop& loop, const Self& self, std::function<void(HostIndex)> on_request);

  void set_session(uint64_t session) { header().session = session; }
  void set_state(HostIndex host, rendezvous::DrainState state) { header().state(host) = state; }

 private:
  MailboxHeader& header() { return *reinterpret_cast<MailboxHeader*>(mapping_.data()); }

  Fd file_;
  Mapping mapping_;
  Pipe pipe_{O_NONBLOCK};
  FdWatch watch_;
};

}  // namespace halyard::launcher
