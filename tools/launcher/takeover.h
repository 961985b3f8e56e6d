// Keeps the ranks that this launcher runs equal to those that the placement gives it. A spare that gets an index starts
// that host's ranks, a survivor starts its guests, and a launcher that has lost its index kills what it still runs.
#pragma once

#include "inspect/server.h"
#include "launcher/file_service.h"
#include "launcher/missing_ranks.h"
#include "launcher/pipes.h"

namespace halyard::launcher {

class Takeover {
 public:
  struct Parts {
    Spawner& spawner;
    Input& input;
    LocalRanks& ranks;
    Output& output;
    Admissions& admissions;
    rendezvous::Rendezvous& rendezvous;
    PlacementService& placement;
    Shutdown& shutdown;
    Restarts& restarts;
    MissingRanks& missing_ranks;
    FileService& files;
    std::function<void(const AbortNotice&)> on_abort_notice;
  };

  Takeover(Loop& loop, Self& self, const Parts& parts);

  // As in Rendezvous::Listener.
  void begin(const IpAddress& address, bool founder);
  // Every host's part of Topic::kLaunchers.
  void on_launchers_gathered(ByteView bytes);
  void on_placement_changed();
  // Another launcher runs this one's ranks. Self::host stays, since it must agree with the placement that is known
  // here.
  void drop_job();
  // A hub that is lost may have given the table to some hosts only, so one that has none asks the others for it.
  void ask_for_missed_table();
  // The table of a new job has come. It may hold processes of a host that has been replaced meanwhile.
  void on_ranks_met();
  // `rank` has a new process. If a launcher that no longer runs that rank started it, the job is told to evict it.
  void fence_if_deposed(Rank rank);

  // This launcher started with the job, and still holds the index that it had then.
  bool is_founder() const { return held_since_ == placement::kFirstVersion; }
  // If this launcher has run nothing, and may have been meant for another job, that is its last line.
  std::string describe_duplicate() const;
  placement::Capacity capacity() const;

 private:
  std::optional<HostIndex> unneeded_index() const;
  void report_departures();
  void take_index(HostIndex host, placement::Version since);
  void lose_index();
  void follow_placement();
  void match_ranks();
  void drop(Rank rank);
  void ask_for_job();
  void on_running_job(rendezvous::RunningJob& job);
  void note_former_owners();
  std::optional<Token> process_under_former_owner(Rank rank) const;
  void serve_status();
  void read_abort_notice();

  Self& self_;
  Parts parts_;
  IpAddress address_;
  placement::Version held_since_ = placement::kNoVersion;  // the version in which this launcher got its index
  placement::Version reported_version_ = placement::kNoVersion;
  Pipe abort_notices_{O_NONBLOCK};  // from the status server's thread
  FdWatch abort_watch_;
  std::optional<inspect::Server> status_server_;
  std::vector<uint32_t> owners_;  // for each rank, the id of the launcher that is to run it
  std::set<std::pair<Rank, uint32_t>> former_owners_;
  bool may_be_duplicate_ = false;
  Time unanswered_since_ = kNever;  // while it has ranks to start, and is asking for the job
  Timer asker_;
  Timer table_asker_;
  Timer duplicate_deadline_;
};

}  // namespace halyard::launcher
