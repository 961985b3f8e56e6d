// Answers this host's ranks' queries for checkpoint files on other machines (bootstrap/file_query.h), by asking the
// launchers there through the hubs. One chunk is on its way at a time, which bounds what a hub holds for each host.
#pragma once

#include <deque>

#include "launcher/file_server.h"
#include "launcher/finished_files.h"

namespace halyard::launcher {

class FileService {
 public:
  FileService(Loop& loop, const Self& self, rendezvous::Rendezvous& rendezvous);

  // Returns whether the process has named a directory in which it keeps checkpoints.
  bool on_query(Rank rank, const Fd& socket);
  void note_finalizing(Identity process);
  LeftShards& left_shards() { return left_shards_; }
  // If the notes show an earlier job's files of this process, which is leaving, it keeps a part for them. It drops that
  // once a host that stays is found to have them too.
  void stay_for_unclaimed_files(Identity process);
  // The same for every rank of the job, wherever it runs, and for the work in which an earlier job was interrupted.
  void stay_for_earlier_jobs_files(JobId job);
  const FinishedFiles& finished_files() const { return finished_files_; }
  // Begins to find out which other machines see those, unless it has begun already.
  void probe_finished_files();

  // A launcher that joins a running job is given the records that it has missed.
  std::vector<RunRecord> runs() const;
  void keep(const RunRecord& run) { keep(rendezvous::KeepRun{run}); }
  // So that it can note which of this machine's files are out of date.
  void ask_for_runs();
  // The job has just begun.
  void expect_early_spares();

 private:
  using OnList = std::function<void(Token from, std::span<const RemoteFile> files)>;
  struct Listing {
    Fd socket;
    rendezvous::WantFiles request;
    Time began = now();
    std::map<HostIndex, Token> asked{};  // at first
    std::set<Token> answered{};
    // By member, name and `is_on_spare`. Machines that share a disk give the same, so only one of each sort is kept.
    std::map<std::tuple<int32_t, std::string, uint32_t>, RemoteFile> files{};
    FileAnswer answer{};
    OnList own_probe{};  // if this launcher asks for itself; there is then no socket
  };
  struct Search {
    Fd socket;
    LeftPart like;
    JobId job;
    Time began = now();
  };
  struct Fetch {
    Fd socket;
    rendezvous::WantChunk request;
    Fd contents;
  };

  void probe(const FileQuery& query, OnList on_list);
  void stay_unless_shared(const LeftPart& part, const rendezvous::FolderNotes::Files& own);
  void serve(Rank rank, const Fd& socket, const FileQuery& query, ByteView rest);
  void keep(const rendezvous::KeepRun& record);
  void note_superseded(const LeftPart& successor);
  void make_room(const Fd& socket, const FileQuery& query);
  void recall(const Fd& socket, uint64_t key) const;
  void review_searches();
  void start_listing(const Fd& socket, const FileQuery& query, ByteView excused_ids);
  std::vector<HostIndex> unanswered(const Listing& listing) const;
  void on_list(Token from, const rendezvous::FileList& list);
  void review_listings();
  bool ask_again_or_answer(Listing& listing);  // returns whether it has answered
  void ask_for_chunk(Duration waited);
  void on_chunk(const rendezvous::FileChunk& chunk);
  void end_fetch(std::string_view error);

  const Self& self_;
  rendezvous::Rendezvous& rendezvous_;
  LeftShards left_shards_;
  FileServer server_;
  FinishedFiles finished_files_{self_};
  rendezvous::FolderNotes folder_notes_{self_};
  std::map<uint64_t, rendezvous::KeepRun> runs_;  // by key
  uint64_t superseded_by_ = 0;                    // the generation that was last noted
  bool has_made_room_ = false;                    // perhaps for another rank, whose write failed at the same time
  std::map<std::string, int32_t> mount_depths_;   // by folder
  uint64_t queries_ = 0;
  std::map<uint64_t, Listing> listings_;
  std::vector<Search> searches_;
  std::deque<Fetch> fetches_;  // the first is under way
  Time early_spares_due_{};
  Timer listing_timer_;
  Timer search_timer_;
  Timer chunk_timer_;
};

}  // namespace halyard::launcher
