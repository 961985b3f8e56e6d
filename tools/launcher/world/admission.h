// Lets this host's ranks of one incarnation through halyard_init and MPI's start, and tells them of failures. A
// program may run several jobs in turn, and each has a table of endpoints of its own.
#pragma once

#include <set>

#include "bootstrap/control.h"
#include "bootstrap/launcher_page.h"
#include "bootstrap/store_protocol.h"
#include "launcher/host/host.h"

namespace halyard::launcher {

class Admission {
 public:
  // `began` is when the world first started. It is corrected if another host remembers an earlier time.
  Admission(const Host& host, const Start& start, LocalRanks& ranks, Time& began, mesh::SharedBaseline baseline);
  ~Admission() { host_.relay.remove_job(job()); }

  // Gives this host's endpoints once every rank waits, and lets them through once it has the table and `may_admit`.
  // Until then they may use the table to connect, and to set up if all have asked for that.
  void update(bool may_admit);
  void refuse_as_overdue(RankProcess& process);
  // For the next program of the ranks' script.
  void note_choices(const StoreRequest& request);
  void enter_barrier(Bytes puts) { gather_.contribute(mesh::Topic::kPmi, std::move(puts)); }
  void enter_fence(Bytes data);

  // The member has exited. If it was in the job, those who observe it are told.
  void announce_exit(const RankProcess& process, const std::optional<Verdict>& heard);
  // The rank has ended well, and so will come to no further table or barrier.
  void excuse(Rank rank) { gather_.excuse(rank); }
  // Such a rank, of any host, for which one here is waiting.
  std::optional<Rank> awaited_in_vain() const;
  // That rank has then run one program fewer than they. This says whether it may have left out an earlier one than the
  // last, and brought its next to the others'.
  bool may_have_mixed_runs() const;
  // Makes every call fail that involves those ranks.
  void tell_ranks(std::span<const Verdict> verdicts) const;

  bool have_arrived() const { return !own_.empty(); }
  bool has_table() const { return !table_.empty(); }
  bool have_met() const { return have_met_; }  // some have been let through
  size_t tables_given() const { return tables_given_; }
  uint32_t jobs_begun() const { return jobs_; }
  // Of the latest job, once there is a table.
  JobId job() const;
  const Endpoint& endpoint(Rank rank) const { return table_.at(rank); }
  // As MpiWatch takes them. Empty unless the ranks of a world that can restart have started MPI on several hosts.
  const std::vector<Bytes>& addresses() const { return addresses_; }
  // Likewise, as ResetWatch takes them, if MPI has started through PMIx.
  const std::vector<Bytes>& mpi_ports() const { return mpi_ports_; }
  mesh::SharedBaseline baseline() const { return gather_.baseline(); }
  LauncherPage& page() { return *reinterpret_cast<LauncherPage*>(page_.data()); }

 private:
  struct FencePart {
    Bytes data;
    Bytes mpi_ports{};  // at the fence of an MPI_Init
    HALYARD_FIELDS(data, mpi_ports)
  };
  enum class State : uint8_t { kAwaitingRanks, kGathering, kGathered, kConnecting };
  // What is gathered for each rank.
  struct Entry {
    Rank rank = kNoRank;
    uint32_t failure_timeout_ms = 0;
    Endpoint endpoint;
    ProgramMark program;
    uint32_t encrypts = 0;
    uint16_t will_rejoin = 0;
    uint16_t early_set_up = 0;
  };

  void contribute();
  void on_start_of_mpi();
  void leave_fence(const std::vector<Bytes>& parts);
  void on_gathered(mesh::Topic topic, const std::vector<Bytes>& parts);
  std::optional<Error> find_mismatch() const;
  void make_table();
  void welcome(Welcome::Kind kind);
  void announce_exit(Rank rank, const std::optional<Verdict>& heard = {});

  const Host& host_;
  const Start& start_;
  LocalRanks& ranks_;
  Time& began_;
  bool has_mpi_ = false;
  std::optional<ProgramMark> program_;  // of this host's first rank in the latest table
  bool have_met_ = false;
  std::vector<Bytes> addresses_;
  std::vector<Bytes> mpi_ports_;
  HostIndex number_;  // by which the ranks know this host; a task counts its own from 0, as a small job does
  mesh::Gather gather_;
  const std::vector<int64_t> cuts_ = words_of_cuts(start_.shape.cuts);
  Fd page_file_ = make_memory_file("halyard-flags", sizeof(LauncherPage) + cuts_.size() * sizeof(int64_t));
  Mapping page_{page_file_, Mapping::Access::kReadWrite};
  State state_ = State::kAwaitingRanks;
  bool may_connect_early_ = false;
  bool may_set_up_early_ = false;
  std::vector<Entry> own_;  // with what only this host needs
  std::vector<Entry> gathered_;
  uint32_t seconds_run_ = 0;
  std::vector<Endpoint> table_;
  std::set<Rank> exited_;  // of that table
  uint32_t jobs_ = 0;
  EarlierChoices choices_{.job_has_asks = host_.store.has_asks()};
  size_t tables_given_ = 0;
};

}  // namespace halyard::launcher
