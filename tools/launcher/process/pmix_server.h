// Serves PMIx to this host's ranks of one incarnation, which is how an Open MPI program finds its job. Until a rank
// calls, that is only a port. Then libpmix is started in a process of its own, halyard-pmix (tools/pmix), which ends
// with this object. journal/serving-pmix.md says why.
#pragma once

#include <deque>
#include <set>

#include "launcher/process/pmi_server.h"
#include "launcher/process/pmix_port.h"
#include "launcher/process/pmix_protocol.h"

namespace halyard::launcher {

class PmixServer {
 public:
  class Listener {
   public:
    // All this host's ranks have entered a fence. `release` should follow, with every host's `data`.
    virtual void on_fence_full(Bytes data) = 0;
    virtual void on_mpi_abort(Rank rank, int exit_status) = 0;
    virtual void on_mpi_deserted(Rank rank) = 0;  // as in PmiServer
    // The server, which the rank needs, could not be started, or has been lost since.
    virtual void on_start_failed(Rank rank, std::string reason) = 0;
    virtual void on_pmix_lost(Rank rank, std::string reason) = 0;

   protected:
    ~Listener() = default;
  };

  // `own_host` is numbered as in `layout`. A server that gives no answer for `patience` is lost, unless that is 0.
  PmixServer(Loop& loop, Listener& listener, JobId job, std::span<const PmiServer::Run> layout, size_t own_host,
             Duration patience);

  // For the rank's environment.
  std::vector<std::string> variables(Rank rank) const;
  // Says how far a rank that has exited got with PMIx.
  PmiServer::Use close(Rank rank);

  bool is_used() const { return state_ != State::kUnused; }
  // A rank's script may run several MPI programs in turn. This counts those that have passed their first fence.
  uint64_t programs_begun() const { return programs_begun_; }
  // Whether a rank has finalized the latest of them.
  bool has_any_finalized() const { return has_any_finalized_; }
  bool is_beginning_a_program() const { return !yet_to_fence_.empty(); }
  // Some rank is between the start of MPI and its end.
  bool is_unfinished() const {
    return std::ranges::any_of(uses_, [](const auto& each) { return each.second == PmiServer::Use::kUnfinished; });
  }
  // libpmix does not say when one rank enters a fence, but MPI_Init goes from connecting to one.
  bool fence_in_progress() const { return !fences_.empty() || !yet_to_fence_.empty(); }
  void release(std::span<const Bytes> data);

  bool is_unfinished(Rank rank) const { return uses_.contains(rank) && uses_.at(rank) == PmiServer::Use::kUnfinished; }

 private:
  void serve(FunctionRef<void()> step);
  void start();
  void hand_over_calls();
  void read_messages();
  void ask_for_echo();
  void on(const pmix::Echo&) { silence_ = 0s, is_called_ = false; }
  void on(const pmix::World&) {}
  void on(const pmix::Started& started);
  void on(const pmix::Fence& fence);
  void on(const pmix::Connected& connected);
  void on(const pmix::Finalized& finalized);
  void on(const pmix::Aborted& aborted) { listener_.on_mpi_abort(aborted.rank, aborted.exit_status); }

  enum class State : uint8_t { kUnused, kUnable, kStarting, kServing, kFailed };

  Loop& loop_;
  Listener& listener_;
  pmix::World world_;
  const Duration patience_;
  Duration silence_{};      // counted in turns of `echo_`, so only while the launcher runs
  bool is_called_ = false;  // perhaps by a script's next program, which it has yet to report
  Timer echo_{loop_};
  State state_ = State::kUnused;
  std::optional<PmixPort> port_;
  std::deque<Fd> calls_;  // that halyard-pmix has yet to be given
  Timer retry_{loop_};
  Fd messages_;
  Fd connections_;
  std::optional<FdWatch> watch_;
  std::unordered_map<Rank, PmiServer::Use> uses_;
  uint64_t programs_begun_ = 0;
  bool has_any_finalized_ = false;
  std::set<Rank> yet_to_fence_;
  std::deque<Bytes> fences_;  // the first is being gathered
};

}  // namespace halyard::launcher
