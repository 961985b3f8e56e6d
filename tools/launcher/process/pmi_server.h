// Serves PMI-1 to this host's ranks, which is how an MPICH program finds its job. Every host keeps the whole store of
// keys, and a barrier gathers what has been put since the last.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <unordered_map>

#include "base/bytes.h"
#include "base/ids.h"
#include "bootstrap/pmi_line.h"
#include "launcher/core/loop.h"

namespace halyard::launcher {

class PmiServer {
 public:
  class Listener {
   public:
    // All this host's ranks have entered the barrier. `release` should follow, with every host's `puts`.
    virtual void on_barrier_full(Bytes puts) = 0;
    virtual void on_mpi_abort(Rank rank, int exit_status) = 0;
    // A script has gone on, though its MPI program has not finalized. The other ranks would wait for that one for ever.
    virtual void on_mpi_deserted(Rank rank) = 0;

   protected:
    ~Listener() = default;
  };

  // Consecutive ranks on one host. Hosts are numbered in the order of their first ranks.
  struct Run {
    size_t host = 0;
    Rank ranks = 0;
  };

  PmiServer(Loop& loop, Listener& listener) : loop_(loop), listener_(listener) {}

  // Begins an incarnation, and forgets all that was put in the one before.
  void begin(std::span<const Run> layout, size_t local_ranks);
  void open(Rank rank, Fd socket);

  enum class Use { kNone, kFinalized, kUnfinished };  // of two, the later counts
  // Reads the last requests of a rank that has exited, and says how far it got with PMI.
  Use close(Rank rank);
  // It counts all that the rank has sent so far, so nothing that it asks for after an abort overtakes that.
  bool has_aborted(Rank rank);
  // It has aborted, and could be stopped only together with its heartbeats.
  bool is_silenced(Rank rank) const { return clients_.contains(rank) && clients_.at(rank).is_silenced; }

  bool is_used() const {
    return std::ranges::any_of(clients_, [](const auto& each) { return each.second.use == Use::kUnfinished; });
  }
  bool is_unfinished(Rank rank) const { return clients_.contains(rank) && clients_.at(rank).use == Use::kUnfinished; }
  bool barrier_in_progress() const { return !in_barrier_.empty(); }
  void release(std::span<const Bytes> puts);

 private:
  struct Client {
    Fd socket;
    std::optional<FdWatch> watch;
    std::string received;
    pid_t sender = 0;  // of the latest bytes
    pid_t user = 0;    // of the latest init
    bool has_aborted = false;
    bool is_silenced = false;
    Use use = Use::kNone;
  };

  void read_requests(Rank rank);
  std::string answer(Rank rank, const PmiLine& request);
  std::string get(std::string_view key) const;
  void enter_barrier(Rank rank);
  void reply(Rank rank, std::string line);

  Loop& loop_;
  Listener& listener_;
  Rank ranks_ = 0;
  size_t local_ranks_ = 0;
  std::string job_name_;
  std::unordered_map<Rank, Client> clients_;
  std::unordered_map<std::string, std::string> store_;
  std::string puts_;  // a line of "KEY VALUE" for each put
  std::vector<Rank> in_barrier_;
};

}  // namespace halyard::launcher
