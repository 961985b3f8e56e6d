// Shows one host's ranks to tools on the job's other hosts. It lives in the launcher, on a thread and a port of its
// own, so that a question never holds up a restart and does not depend on any other host.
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
  // `on_abort` is called on the server's thread.
  Server(const Secret& secret, HostIndex host, IpAddress address, PortRange ports,
         std::function<void(const AbortNotice&)> on_abort);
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
  const HostIndex host_;
  const std::function<void(const AbortNotice&)> on_abort_;
  BoundSocket listener_;
  Fd wake_event_;
  std::atomic<bool> stopping_{false};
  Finder finder_;
  std::list<Client> clients_;  // the oldest first
  std::jthread thread_;
};

}  // namespace halyard::inspect
