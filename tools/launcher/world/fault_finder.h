// Works out, from what this host's ranks of one incarnation report and how they end, whether it has failed, and why.
#pragma once

#include <set>

#include "launcher/record/duties.h"
#include "launcher/world/admission.h"
#include "launcher/world/tally.h"

namespace halyard::launcher {

class FaultFinder {
 public:
  // Its findings go to `duties`.
  FaultFinder(const Host& host, const Start& start, LocalRanks& ranks, const Admission& admission,
              record::Duties& duties)
      : host_(host), start_(start), ranks_(ranks), admission_(admission), duties_(duties) {}

  void on_report(RankProcess& process, const Report& report);
  void on_member_exit(RankProcess& process);
  void on_lingering_wrapper(RankProcess& process);
  void on_long_stop(RankProcess& process);
  void on_core_dump(RankProcess& process);
  // Returns whether the rank has ended well.
  bool on_exit(RankProcess& process, int wait_status, PmiServer::Use pmi);
  void on_start_failed(Rank rank, std::string_view reason);
  void on_pmix_lost(Rank rank, std::string_view reason);
  void on_input_unavailable();
  void on_task_timeout();
  void on_abort(Rank rank, int exit_status);
  void on_mpi_abort(Rank rank, int exit_status);
  void on_mpi_deserted(Rank rank);
  void on_mpi_cut(Token other_host);
  void on_reused_identity(const RankProcess& process);
  // `is_hopeless` if restarts have not helped.
  void on_mtu_mismatch(Rank peer, bool is_hopeless);
  void on_awaited_in_vain(Rank rank);
  // The ranks are about to be told that the incarnation is over.
  void on_closed(const Cause& cause);
  void on_notice(const Cause& notice);
  // They have been sent its signal, so however they now end, their work is not done.
  void on_signalled() { tally_.on_notice_passed_on(); }

  const Tally& tally() const { return tally_; }
  // The account of Tally::spoiler.
  const Cause& spoilt_abort() const { return spoilt_abort_; }
  RankFacts facts_of(const RankProcess& process) const;

  // No rank here has heard of a failure.
  bool is_calm() const { return witnesses_.empty() && !is_closed_; }
  // Such a rank's detector has ended, so nothing of its own would stop it behind a cut.
  bool has_any_resigned() const { return !resigned_.empty(); }
  bool is_at_fault(Rank rank) const { return witnesses_.contains(rank) && witnesses_.at(rank).fault; }
  // One that has only lost touch with the others may rejoin, if the job goes on with its host.
  bool must_go(const RankProcess& process) const;
  std::optional<Verdict> heard_by(Rank rank) const {
    return witnesses_.contains(rank) ? witnesses_.at(rank).heard : std::nullopt;
  }
  bool was_aborted() const { return was_aborted_; }

 private:
  struct Witness {
    std::optional<Verdict> heard;  // another rank's failure, which may be the cause of its own
    std::optional<Cause> fault;    // why it is out of the job, however it then ends
  };
  // What completes "rank 3 ...", and the status that goes with it.
  struct Account {
    std::string words;
    int exit_status = 1;
  };

  static Account explain_exit(const RankProcess& process, int wait_status);
  void on_bad_exit(RankProcess& process, int wait_status, PmiServer::Use pmi);
  void yield_to_notice(Rank rank);
  void on_verdict(RankProcess& witness, const Verdict& verdict);
  void on_eviction(Rank witness, const Eviction& eviction);
  void on_evicted(RankProcess& process, const Verdict& reason);
  void on_resigned(const RankProcess& process);
  void judge(Cause own, bool was_killed);
  void put_out(RankProcess& process, const Cause& fault);
  Cause blame(Cause::Kind kind, Rank rank, const Account& account, std::string_view location = {}) const;
  Cause blame(Cause::Kind kind, const RankProcess& process, const Account& account) const;
  std::string locate(Rank rank) const;
  void write_trace();
  void find(const Cause& cause);
  void find_later(Duration delay, const Cause& cause);

  const Host& host_;
  const Start& start_;
  LocalRanks& ranks_;
  const Admission& admission_;
  record::Duties& duties_;
  std::map<Rank, Witness> witnesses_;
  std::set<Rank> refused_;  // they have reported kMustNotRestart
  std::map<Rank, Timer> resigned_;
  std::set<Rank> unwatched_;  // by the other ranks
  Tally tally_{start_.ranks.size()};
  Cause spoilt_abort_;
  Cause notice_;
  std::optional<Cause> held_back_;
  Timer hold_{host_.loop};
  Rank mpi_aborter_ = kNoRank;  // until it is believed
  Timer mpi_abort_{host_.loop};
  Timer deserted_{host_.loop};
  bool is_closed_ = false;
  bool has_named_a_cut_ = false;
  bool was_aborted_ = false;
};

}  // namespace halyard::launcher
