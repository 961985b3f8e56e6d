// Shows one host's ranks to tools on the job's other hosts. It lives in the launcher, on a thread and a port of its
// own, so that a question never holds up a restart and does not depend on any other host. Ranks know that port,
// so it also takes their calls to other hosts' launchers, and hands them on.
#pragma once

#include <functional>
#include <list>

#include "base/threads.h"
#include "bootstrap/abort_notice.h"
#include "inspect/finder.h"
#include "inspect/query.h"
#include "path/interfaces.h"

namespace halyard::inspect {

class Server {
 public:
  using RelayCall = std::function<void(Fd socket, const Hello& proven)>;
  // The handlers are called on the server's thread. A host of a pool has no one number, since each task counts its own.
  Server(const Secret& secret, std::optional<HostIndex> host, IpAddress address, PortRange ports,
         std::function<void(const AbortNotice&)> on_abort, RelayCall on_relay_call = {});
  ~Server();

  uint16_t port() const { return listener_.port; }

 private:
  struct Client {
    Query query;
    bool answered = false;
  };

  void poll_once();
  void accept_one();
  void serve(Client& client);

  const Secret secret_;
  const std::optional<HostIndex> host_;
  const std::function<void(const AbortNotice&)> on_abort_;
  const RelayCall on_relay_call_;
  BoundSocket listener_;
  Fd wake_event_;
  std::atomic<bool> stopping_{false};
  Finder finder_;
  std::list<Client> clients_;  // the oldest first
  Thread thread_;
};

}  // namespace halyard::inspect
