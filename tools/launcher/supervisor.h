// Receives what this host's ranks report and how they exit, and decides what each failure means: that a rank is to be
// replaced, or that the job is to end.
#pragma once

#include "launcher/drains.h"
#include "launcher/failure_trace.h"
#include "launcher/file_service.h"
#include "launcher/missing_ranks.h"
#include "launcher/takeover.h"

namespace halyard::launcher {

class Supervisor final : public LocalRanks::Listener {
 public:
  struct Parts {
    LocalRanks& ranks;
    Output& output;
    PmiServer& pmi;
    Admissions& admissions;
    rendezvous::Rendezvous& rendezvous;
    PlacementService& placement;
    Shutdown& shutdown;
    Restarts& restarts;
    MissingRanks& missing_ranks;
    Takeover& takeover;
    Drains& drains;
    FileService& files;
    FailureTrace& trace;
  };

  Supervisor(Loop& loop, const Self& self, const Parts& parts)
      : self_(self),
        parts_(parts),
        spare_wait_(loop),
        late_joiners_(loop),
        founder_timer_(loop),
        index_in_doubt_(loop) {}

  void on_report(RankProcess& process, const Report& report, const Fd& attachment) override;
  void on_member_exit(RankProcess& process) override;
  void on_lingering_wrapper(RankProcess& process) override;
  void on_long_stop(RankProcess& process) override;
  void on_core_dump(RankProcess& process, pid_t pid, int signal) override;
  void on_exit(RankProcess& process, int wait_status, PmiServer::Use pmi) override;
  void on_start_failed(Rank rank, std::string reason) override;

  void on_relayed(JobId job, const Verdict& verdict, Identity witness);
  // A hub says that a rank of this job has finalized.
  void on_finalized(JobId job);
  void on_abort(Rank rank, int exit_status);
  void on_abort_notice(const AbortNotice& notice);
  void on_input_unavailable();
  void on_all_heard();
  void on_hosts_lost();
  // Makes sure that no rank is left waiting, at start-up or in a PMI barrier, for one that will never come.
  void review_waits();

 private:
  void release_machines_left_by(Rank rank, uint32_t twin = 0);
  void on_endpoint(RankProcess& process, const Report& report);
  void announce_founder();
  void on_joined(Rank rank, const Endpoint& endpoint);
  void on_verdict(const Verdict& verdict, Rank witness);
  void on_eviction(Rank witness, const Eviction& eviction);
  void on_evicted(RankProcess& process, const Verdict& reason);
  void on_failure(RankProcess& process, const Failure& failure, bool replaceable);
  void replace(Rank rank, const Failure& failure);
  bool may_have_been_replaced() const;
  void end_job_once_index_is_certain(JobId job, Time limit);
  void end_job(JobId job);
  std::vector<HostIndex> fail_hosts_lost_unwatched();
  bool has_missing_rank(HostIndex host) const;
  bool is_rank(Rank rank) const { return RankRange{0, self_.options.ranks}.holds(rank); }

  const Self& self_;
  Parts parts_;
  bool someone_cut_off_ = false;
  Time hosts_lost_since_ = kNever;  // before the ranks have met
  Timer spare_wait_;
  Timer late_joiners_;
  Timer founder_timer_;
  Timer index_in_doubt_;
};

}  // namespace halyard::launcher
