// Serves PMI-1 to this host's ranks, which is how an MPICH program finds its job. Every host keeps the whole store of
// keys, and a barrier gathers what has been put since the last.
#pragma once

#include <algorithm>
#include <string>
#include <unordered_map>

#include "bootstrap/pmi_line.h"
#include "launcher/launch.h"
#include "launcher/loop.h"

namespace halyard::launcher {

class PmiServer {
 public:
  class Listener {
   public:
    // A rank has entered the barrier.
    virtual void on_barrier_entered() = 0;
    // All this host's ranks have entered it. `release` should follow, with every host's `puts` joined together.
    virtual void on_barrier_full(Bytes puts) = 0;
    virtual void on_abort(Rank rank, int exit_status) = 0;

   protected:
    ~Listener() = default;
  };

  PmiServer(Loop& loop, const JobOptions& options, Listener& listener);

  void open(Rank rank, Fd socket);

  enum class Use { kNone, kUnfinished, kFinalized };
  // Reads the last requests of a rank that has exited, and says how far it got with PMI.
  Use close(Rank rank);

  // Some rank here has begun to use MPI, which has no way to take a replacement.
  bool is_used() const {
    return std::ranges::any_of(clients_, [](const auto& client) { return client.second.use != Use::kNone; });
  }

  bool barrier_in_progress() const { return !in_barrier_.empty(); }
  void release(ByteView puts);

 private:
  struct Client {
    Fd socket;
    std::optional<FdWatch> watch;
    std::string received;
    Use use = Use::kNone;
  };

  void read_requests(Rank rank);
  std::string answer(Rank rank, const PmiLine& request);
  std::string get(std::string_view key) const;
  void enter_barrier(Rank rank);
  void reply(Rank rank, std::string line);

  Loop& loop_;
  const JobOptions& options_;
  Listener& listener_;
  std::string job_name_;
  std::unordered_map<Rank, Client> clients_;
  std::unordered_map<std::string, std::string> store_;
  std::string puts_;  // a line of "KEY VALUE" for each put
  std::vector<Rank> in_barrier_;
};

}  // namespace halyard::launcher
