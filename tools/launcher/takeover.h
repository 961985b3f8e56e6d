// Keeps the ranks that this launcher runs equal to those that the placement gives it. A spare that gets an index starts
// that host's ranks, a survivor starts its guests, and a launcher that has lost its index kills what it still runs.
#pragma once

#include "inspect/server.h"
#include "launcher/missing_ranks.h"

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
  };

  Takeover(Loop& loop, Self& self, const Parts& parts);

  // As in Rendezvous::Listener.
  void begin(const IpAddress& address, bool founder);
  // Every host's part of Topic::kLaunchers.
  void on_launchers_gathered(ByteView bytes);
  void on_placement_changed();
  // `rank` has a new process. If a launcher that no longer runs that rank started it, the job is told to evict it.
  void fence_if_deposed(Rank rank);

  // This launcher started with the job, and still holds the index that it had then.
  bool is_founder() const { return held_since_ == placement::kFirstVersion; }
  placement::Capacity capacity() const;

 private:
  void report_departures();
  void take_index(HostIndex host, placement::Version since);
  void lose_index();
  void follow_placement();
  void drop(Rank rank);
  void ask_for_job();
  void on_running_job(rendezvous::RunningJob& job);
  void note_former_owners();
  std::optional<Token> process_under_former_owner(Rank rank) const;
  void serve_status();

  Self& self_;
  Parts parts_;
  IpAddress address_;
  placement::Version held_since_ = placement::kNoVersion;  // the version in which this launcher got its index
  placement::Version reported_version_ = placement::kNoVersion;
  std::optional<inspect::Server> status_server_;
  std::vector<uint32_t> owners_;  // for each rank, the id of the launcher that is to run it
  std::set<std::pair<Rank, uint32_t>> former_owners_;
  Timer asker_;
  Timer duplicate_deadline_;
};

}  // namespace halyard::launcher
