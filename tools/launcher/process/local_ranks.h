// This host's processes of one world. It starts them and connects their streams. What to do about an exit is for its
// listener to say.
#pragma once

#include <deque>

#include "launcher/process/children.h"
#include "launcher/process/input.h"
#include "launcher/process/output.h"
#include "launcher/process/pmix_server.h"
#include "launcher/process/spawner.h"

namespace halyard::launcher {

constexpr const char* kLoneMpiReason =
    "Open MPI has not found halyard run, so each rank would run alone; a wrapper must pass on the variables PMIX_*";

class LocalRanks {
 public:
  class Listener : public RankProcess::Listener, public PmiServer::Listener, public PmixServer::Listener {
   public:
    // The process is no longer among the local ranks, and its last output has been forwarded.
    virtual void on_exit(RankProcess& process, int wait_status, PmiServer::Use pmi) = 0;
    void on_start_failed(Rank rank, std::string reason) override = 0;
    void on_mpi_deserted(Rank rank) override = 0;
    // Rank 0 has begun to read an input that cannot be had.
    virtual void on_input_unavailable() = 0;

   protected:
    ~Listener() = default;
  };
  // What all the worlds of a host share.
  struct Parts {
    Spawner& spawner;
    Children& children;
    Input& input;
    Output& output;
    const LaunchHooks& hooks;
    Slots& slots;
  };

  LocalRanks(Loop& loop, const Parts& parts, const Settings& settings, Listener& listener,
             std::optional<LocalTask> task);

  // A task has slots from before its ranks start until they have gone. Without tasks there is no limit.
  bool can_seat(size_t ranks) const { return !task_ || ranks <= task_->slots.size() + parts_.slots.free(); }
  void seat(std::span<const Rank> ranks) {
    if (task_) parts_.slots.exchange(task_->slots, ranks);
  }

  // The rank, which has no process, starts at the loop's next pass. Only a few start at each pass, so that output and
  // signals are seen while thousands do.
  void start(Rank rank);
  void cancel_starts() { queue_.clear(); }
  bool is_starting() const { return !queue_.empty(); }

  void signal_all(int signal);
  void cut_core_dumps_short();

  RankProcess* find(Rank rank);
  // It was left to finish its core dump. Its rank may since have begun another incarnation.
  bool is_set_aside(const RankProcess& process) { return find(process.rank()) != &process; }
  std::map<Rank, RankProcess>& processes() { return processes_; }
  const std::map<Rank, RankProcess>& processes() const { return processes_; }
  template <typename Predicate>
  size_t count(Predicate holds) const {
    return std::ranges::count_if(processes_, [&](const auto& entry) { return std::invoke(holds, entry.second); });
  }
  PmiServer& pmi() { return pmi_; }
  // Each incarnation has its own, from before its ranks start.
  void begin_pmix(JobId job, std::span<const PmiServer::Run> layout, size_t own_host, Duration patience) {
    pmix_.emplace(loop_, listener_, job, layout, own_host, patience);
  }
  PmixServer& pmix() { return pmix_.value(); }
  // The inodes of those that the ranks, and their descendants, have open. It is slow.
  std::set<ino_t> sockets() const;
  bool is_in_mpi(Rank rank) { return pmi_.is_unfinished(rank) || pmix().is_unfinished(rank); }
  bool use_mpi() { return pmi_.is_used() || pmix().is_used(); }
  // Nothing is running or dumping core, and nothing is about to start.
  bool empty() const { return processes_.empty() && dumping_.empty() && queue_.empty(); }

 private:
  void start_some();
  void adopt(Spawned& spawned, ino_t input);
  void look_for_core_dumps(Rank from);
  void refuse_lone_mpi(const RankProcess& process);
  void set_aside(RankProcess& process);
  void abandon(RankProcess& process);
  void on_exit(RankProcess& process, int wait_status);
  void conclude(RankProcess& process, int wait_status);

  Loop& loop_;
  Parts parts_;
  const Settings& settings_;
  Listener& listener_;
  std::optional<LocalTask> task_;
  PmiServer pmi_{loop_, listener_};
  std::optional<PmixServer> pmix_;
  std::map<Rank, RankProcess> processes_;
  std::multimap<Rank, RankProcess> dumping_;  // those that no longer hold up the next incarnation
  std::deque<Rank> queue_;
  Timer starter_{loop_};
  Timer core_dump_check_{loop_};
};

}  // namespace halyard::launcher
