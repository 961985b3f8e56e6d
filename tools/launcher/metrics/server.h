// Serves /metrics by HTTP. Its thread shares nothing with the caller's but one copy of the numbers, and its clients
// together can hold only a fixed amount of memory and descriptors.
#pragma once

#include <memory>
#include <string>

#include "inspect/metrics.h"

namespace halyard::launcher::metrics {

class Server {
 public:
  static constexpr unsigned kMostClients = 64;

  // Throws unless it can listen at `address`, which is ADDR:PORT.
  explicit Server(const std::string& address);
  ~Server();

  // It never waits: the numbers are dropped if the server's thread is just then copying the ones before.
  void publish(const inspect::Metrics& metrics);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace halyard::launcher::metrics
