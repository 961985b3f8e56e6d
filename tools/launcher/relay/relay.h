// Carries paths and datagrams between ranks of other hosts that cannot reach each other. It passes on only what has
// proved the job's secret, and only to a rank in a table of its own launcher. To the ranks it is one more piece of
// network, which may lose or delay anything. It has a thread of its own, so that data never holds up the launcher.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/endpoint.h"
#include "launcher/core/loop.h"
#include "path/handshake.h"

namespace halyard::launcher::relay {

class Relay {
 public:
  using Ranks = std::array<Rank, 2>;

  // `on_remark` is called from the loop, once for each pair of hosts whose cut lasts.
  Relay(Loop& loop, const Secret& secret, std::function<void(const std::string&)> on_remark);
  ~Relay();

  // Until this it has no thread, and the other calls do nothing.
  void start();
  // A later socket replaces the earlier.
  void listen(Fd datagram_socket);
  void add_job(JobId job, std::span<const Endpoint> endpoints);
  // Closes its splices too.
  void remove_job(JobId job) noexcept;
  // The caller has proved the secret. Any thread that was started after `start` may call this.
  void take_call(Fd socket, const Hello& hello);
  // The pairs whose data it has carried since then.
  std::vector<Ranks> ranks_served_since(JobId job, Time since);
  // Whether a splice that is still open has carried data since then.
  bool has_served_since(Time since);

 private:
  class Worker;

  Loop& loop_;
  Secret secret_;
  std::function<void(const std::string&)> on_remark_;
  std::unique_ptr<Worker> worker_;
};

}  // namespace halyard::launcher::relay
