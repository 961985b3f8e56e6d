#include "launcher/supervisor.h"

#include <sys/wait.h>

#include "launcher/open_mpi.h"
#include "launcher/wording.h"

namespace halyard::launcher {
namespace {

// An ending that is known only from a verdict, and not from the failed rank's own launcher.
Ending ending_from_verdict(const Verdict& verdict, const RankTable* table, int exit_status = 1) {
  const Rank rank = verdict.process.rank;
  const std::string_view what = verdict.cause == HALYARD_CAUSE_EXITED ? "exited early" : describe(verdict.cause);
  return {.firsthand = false,
          .rank = rank,
          .exit_status = exit_status,
          .text = fmt::format("rank {} {}{}", rank, what, table ? location_of(table->endpoints()[rank]) : "")};
}

std::string_view name_of(Milestone milestone) {
  constexpr std::array kNames{"recovering", "recovered", "interrupted", "restored", "stepping", "saved"};
  const auto index = static_cast<size_t>(milestone);
  return index < kNames.size() ? kNames[index] : "unknown";
}

std::string describe_member_failure(const RankProcess::MemberFailure& failure) {
  return failure.exit_status ? fmt::format("exited with status {}", *failure.exit_status) : "died";
}

// The account is empty if the process ended well.
Failure explain_exit(const RankProcess& process, int wait_status, PmiServer::Use pmi, Rank ranks) {
  if (const int signal = process.core_signal(); signal != 0)
    return {.account = "was killed by " + signal_name(signal), .exit_status = 128 + signal};
  Failure failure{.account = process.fault,
                  .exit_status = process.killed() || wait_status == 0 ? 1 : exit_status_of(wait_status),
                  .evicted = !process.fault.empty(),
                  .cut_off = process.cut_off,
                  .reached_init = process.reached_init(),
                  .irreplaceable = process.irreplaceable};
  if (!failure.account.empty()) return failure;
  const std::optional<RankProcess::MemberFailure>& hidden = process.member_failure();
  // The launcher kills a wrapper that outlives its member, and the wrapper's own status then says nothing.
  if (hidden && (wait_status == 0 || process.killed())) {
    failure.account = describe_member_failure(*hidden);
    failure.account +=
        wait_status == 0 ? " without finalizing, though its wrapper exited with status 0" : " inside its wrapper";
    failure.exit_status = hidden->exit_status.value_or(1);
  } else if (wait_status != 0) {
    failure.account = describe_exit(wait_status);
  } else if (pmi == PmiServer::Use::kUnfinished) {
    failure.account = "exited without finalizing";
  } else if (process.ran_alone() && ranks > 1) {
    failure.account = "ran as a job of one, since its wrapper did not pass the environment on";
    failure.irreplaceable = true;
  }
  return failure;
}

// A replacement that has run for long without recovering may belong to a program that never recovers.
bool could_not_reach_group(const RankProcess& process, Duration startup_timeout) {
  return process.group_unreachable() ||
         (process.cut_off && process.awaits_first_recovery() && now() - process.started_at() < startup_timeout);
}

void kill_for_good(RankProcess& process, std::string fault) {
  process.fault = std::move(fault);
  process.irreplaceable = true;
  process.kill();
}

}  // namespace

void Supervisor::on_report(RankProcess& process, const Report& report, const Fd& attachment) {
  const Rank rank = process.rank();
  // An evicted process may be handing over as its host loses its index.
  if (report.kind == Report::Kind::kPackingShards) process.postpone_kill(kTimeToPackShards);
  if (report.kind == Report::Kind::kLeftShards && report.part.rank == rank) {
    parts_.files.left_shards().keep(report.part, attachment);
    if (attachment) process.postpone_kill(kTimeToReportError);
  }
  if (process.dismissed() || !parts_.admissions.owns(rank)) return;
  switch (report.kind) {
    case Report::Kind::kEndpoint:
      return on_endpoint(process, report);
    case Report::Kind::kOverdue:
      return parts_.admissions.refuse_as_overdue(rank);
    case Report::Kind::kJoined:
      if (const RankTable* table = parts_.admissions.rank_table(); table && report.rank == rank)
        process.admitted_as = {table->job(), report.endpoint.incarnation};
      if (report.rank == rank) parts_.admissions.note_started(rank);
      if (report.rank == rank) parts_.output.events().record("joined {} {}", rank, report.endpoint.incarnation);
      return on_joined(report.rank, report.endpoint);
    case Report::Kind::kVerdict:
      if (!is_rank(report.verdict.process.rank)) return;
      if (report.verdict.process.rank != rank && (!process.heard || process.heard->process == report.verdict.process))
        process.heard = report.verdict;
      if (report.verdict.cause == HALYARD_CAUSE_UNCONFIRMED) return;
      return on_verdict(report.verdict, rank);
    case Report::Kind::kEviction:
      return on_eviction(rank, report.eviction);
    case Report::Kind::kEvicted:
      return on_evicted(process, report.verdict);
    case Report::Kind::kFinalized:
      process.heard.reset();
      parts_.admissions.note_finalized(rank);
      if (const RankTable* table = parts_.admissions.rank_table()) {
        parts_.rendezvous.announce(rendezvous::Finalized{table->job()});
        end_job(table->job());
      }
      return parts_.drains.review();
    case Report::Kind::kPage:
      return parts_.trace.keep(attachment);
    case Report::Kind::kAbort:
      process.aborting = true;
      on_abort(rank, report.exit_status);
      if (parts_.rendezvous.all_heard()) on_all_heard();
      return;
    case Report::Kind::kAwaitingReplacement:
      return parts_.missing_ranks.note_awaiting();
    case Report::Kind::kFileQuery:
      process.uses_files = true;
      process.named_directory |= parts_.files.on_query(rank, attachment);
      return;
    case Report::Kind::kTakenOver:
      if (report.part.object == LeftPart::kUnknownObject && process.named_directory)
        release_machines_left_by(rank, LeftPart::kKnownFiles);
      return parts_.files.left_shards().note_taken_over(report.part);
    case Report::Kind::kFilesStillNeeded:
      process.needs_left_files = true;
      return;
    case Report::Kind::kFinalizing:
      if (const RankTable* table = parts_.admissions.rank_table(); table && !process.needs_left_files)
        parts_.files.note_finalizing({rank, table->endpoints()[rank].incarnation});
      return;
    case Report::Kind::kRecovered:
      if (!process.uses_files) release_machines_left_by(rank);
      return;
    case Report::Kind::kDependencyLost:
      release_machines_left_by(rank, LeftPart::kKnownFiles);
      return release_machines_left_by(rank);
    case Report::Kind::kResilient:
      return parts_.drains.note_resilient();
    case Report::Kind::kHandedOver:
      return parts_.drains.end_ranks_once_handed_over();
    case Report::Kind::kInSubgroup:
      return parts_.rendezvous.announce_subgroup();
    case Report::Kind::kMilestone:
      return parts_.output.events().record("{} {} {}", name_of(report.milestone), rank, report.step);
    case Report::Kind::kCheckpointing:
    case Report::Kind::kNotCheckpointing:
    case Report::Kind::kMoveAnswer:
      return parts_.drains.note_answer(process);
    case Report::Kind::kStarting:
      return parts_.admissions.flags().clear(rank, kToHandOver);
    case Report::Kind::kAlone:
    case Report::Kind::kPackingShards:
    case Report::Kind::kLeftShards:
    case Report::Kind::kExiting:
    case Report::Kind::kGroupUnreachable:
      return;  // dealt with above, or by the process itself
  }
}

// Those that stay only in case the rank's process should want an earlier job's files.
void Supervisor::release_machines_left_by(Rank rank, uint32_t twin) {
  if (const RankTable* table = parts_.admissions.rank_table())
    parts_.files.left_shards().note_taken_over(
        {.rank = rank, .incarnation = table->endpoints()[rank].incarnation, .twin = twin});
}

void Supervisor::on_endpoint(RankProcess& process, const Report& report) {
  const Rank rank = process.rank();
  // The wrapper has gone on to its next command, which is no replacement for the one that failed, or that left its
  // checkpoints with status 0.
  if ((process.member_failure() || process.keeps_checkpoints()) && parts_.admissions.replaces_ranks() &&
      parts_.admissions.in_job(rank))
    return process.kill();
  if (parts_.admissions.is_misplaced(rank, report.job_key))
    return kill_for_good(
        process, "was started again, but is not known to be meant for the program's present job; see HALYARD_JOB_NAME");
  if (std::optional<Bytes> part = parts_.admissions.request(rank, report, process.control()))
    parts_.rendezvous.contribute(rendezvous::Topic::kEndpoints, std::move(*part), parts_.admissions.ranks().size());
  if (rank == 0) announce_founder();
  if (parts_.admissions.rank_table() && !parts_.admissions.joined(rank)) parts_.drains.note_joining();
  if (parts_.admissions.awaits_replacement(rank)) process.time_stops_until_joined(self_.settings.failure_timeout);
  review_waits();
}

// It is repeated for the launchers that take ranks over meanwhile.
void Supervisor::announce_founder() {
  const std::optional<Endpoint> endpoint = parts_.admissions.successor(0);
  if (!endpoint) return;
  parts_.rendezvous.announce(rendezvous::Founder{parts_.admissions.rank_table()->job(), *endpoint});
  founder_timer_.set(kStandbyInterval, [this] {
    if (parts_.admissions.awaits_replacement(0) && !parts_.admissions.any_member()) announce_founder();
  });
}

void Supervisor::on_joined(Rank rank, const Endpoint& endpoint) {
  if (!is_rank(rank) || !parts_.admissions.note_joined(rank, endpoint)) return;
  if (parts_.admissions.joined(rank)) {
    parts_.restarts.note_joined(rank);
    parts_.drains.note_joined();
  }
  parts_.takeover.fence_if_deposed(rank);
  parts_.missing_ranks.review();
}

void Supervisor::on_verdict(const Verdict& verdict, Rank witness) {
  Admissions& admissions = parts_.admissions;
  const RankTable* table = admissions.rank_table();
  if (!table || table->failed(verdict.process)) return;
  const Rank rank = verdict.process.rank;
  parts_.output.events().record("verdict {} {} {} {}", rank, verdict.process.incarnation, self_.host_of(rank),
                                describe(verdict.cause));
  admissions.note_verdict(verdict);
  parts_.rendezvous.note_verdict(table->job(), verdict, {witness, table->endpoints()[witness].incarnation});
  parts_.trace.on_failure();

  // Whether an exit is a failure is for that rank's launcher to say, since it has the exit status.
  const bool exited = verdict.cause == HALYARD_CAUSE_EXITED;
  if (RankProcess* process = parts_.ranks.find(rank); process && admissions.joined(rank)) {
    if (!exited) process->fault = describe(verdict.cause);
    if (admissions.replaces_ranks() && !exited) process->kill_soon();
  }
  if (!admissions.replaces_ranks() && !exited) parts_.shutdown.end(ending_from_verdict(verdict, table), Tell::kNobody);
  on_hosts_lost();
  parts_.missing_ranks.review();
  parts_.placement.review();
}

// Everyone hears who was evicted, but only here is it known between which two hosts the network has failed.
void Supervisor::on_eviction(Rank witness, const Eviction& eviction) {
  if (!is_rank(eviction.peer)) return;
  parts_.drains.note_eviction(eviction);
  parts_.output.say(
      fmt::format("{} between rank {} on host {} and rank {} on host {}, so rank {} is evicted",
                  eviction.heartbeats_passed ? "heartbeats pass but data does not" : "heartbeats do not pass", witness,
                  self_.host, eviction.peer, self_.host_of(eviction.peer), eviction.loser));
}

// A relay can wait behind a cut until it heals. If the ranks here have since declared the verdict's witness failed, the
// job never heard that verdict.
void Supervisor::on_relayed(JobId job, const Verdict& verdict, Identity witness) {
  const RankTable* table = parts_.admissions.rank_table();
  if (table && table->job() == job && parts_.admissions.owns(verdict.process.rank) && is_rank(witness.rank) &&
      !table->failed(witness))
    on_verdict(verdict, witness.rank);
}

// A stopped rank would find itself evicted on waking, but the verdict may never get here: this host may have no other
// rank and no hub, or all who could judge it may have exited. A replacement that has not joined gets no verdict at all.
void Supervisor::on_long_stop(RankProcess& process) {
  if (process.dismissed()) return;
  const Admissions& admissions = parts_.admissions;
  const RankTable* table = admissions.rank_table();
  const Rank rank = process.rank();
  if (!table && admissions.replaces_ranks() && !parts_.pmi.is_used())
    return on_evicted(process, {{rank, 0}, HALYARD_CAUSE_PAUSED});
  if (!table || !admissions.in_job(rank)) return;
  const bool joined = admissions.joined(rank);
  if (admissions.replaces_ranks() ? joined || table->is_missing(rank) : joined && self_.options.hosts > 1)
    on_evicted(process, {{rank, 0}, HALYARD_CAUSE_PAUSED});
}

void Supervisor::on_evicted(RankProcess& process, const Verdict& reason) {
  if (reason.cause == HALYARD_CAUSE_EXITED) return;  // it resigned, so its exit status will explain why
  const Rank rank = process.rank();
  parts_.output.events().record("evicted {} rank {} {}", rank, reason.process.rank, describe(reason.cause));
  process.cut_off = reason.cause != HALYARD_CAUSE_PAUSED;
  someone_cut_off_ |= process.cut_off;
  if (process.fault.empty())
    process.fault = reason.process.rank == rank ? describe(reason.cause) : "lost touch with the job";
  // A host that has lost its majority is replaced anyway, or else no host can be.
  if (reason.cause == HALYARD_CAUSE_UNREACHABLE) parts_.drains.note_cut_off();
  if (parts_.admissions.replaces_ranks()) return process.kill_soon();
  on_hosts_lost();
  parts_.shutdown.end(
      {.rank = rank,
       .text = fmt::format("rank {} {}{}", rank, process.fault, location_of(process.member_pid(), self_.host))},
      Tell::kNobody);
}

// Once the ranks' failure detectors run, they decide whether a host is lost, since a launcher may be stopped while its
// ranks run on. Before that, a job that replaces ranks has some time to find the lost host's ranks another place.
void Supervisor::on_hosts_lost() {
  const Admissions& admissions = parts_.admissions;
  const bool watched = admissions.rank_table() != nullptr;
  if (admissions.replaces_ranks() && !parts_.rendezvous.hosts_lost_unwatched(watched).empty()) {
    parts_.placement.allow_backup_hubs();
    parts_.takeover.ask_for_missed_table();
  }
  if (parts_.shutdown.ending() || admissions.empty() || (watched && admissions.replaces_ranks())) return;
  std::vector<HostIndex> lost = parts_.rendezvous.hosts_lost();
  if (admissions.replaces_ranks()) {
    const bool uses_mpi = parts_.pmi.is_used();
    for (HostIndex host = 0; self_.placement && host < self_.options.hosts; ++host)
      if (!self_.placement->held(host) && (uses_mpi || !self_.placement->ranks_on(host).empty()) &&
          std::ranges::count(lost, host) == 0)
        lost.push_back(host);
    hosts_lost_since_ = lost.empty() ? kNever : std::min(hosts_lost_since_, now());
    if (lost.empty()) return;
    if (!uses_mpi && now() - hosts_lost_since_ < kStartUpTakeoverTimeout)
      return spare_wait_.set(kMissingRankReview, [this] { on_hosts_lost(); });
  }
  std::erase_if(lost, [&](HostIndex host) { return watched && !someone_cut_off_ && !has_missing_rank(host); });
  if (lost.empty() && admissions.any_joining()) lost = fail_hosts_lost_unwatched();
  if (lost.empty()) return;
  parts_.shutdown.end(
      {.rank = self_.options.block_of(lost.front()).first, .text = "lost " + name_some("host", lost, lost.size())},
      Tell::kNobody);
}

// No verdict comes on a rank that its observers have never heard, so the ranks that wait for it are given one.
std::vector<HostIndex> Supervisor::fail_hosts_lost_unwatched() {
  const std::set<HostIndex> lost = parts_.rendezvous.hosts_lost_unwatched(true);
  for (Rank rank = 0; rank < self_.options.ranks; ++rank)
    if (lost.contains(self_.host_of(rank))) parts_.admissions.announce_failure_of(rank, HALYARD_CAUSE_SILENT);
  return {lost.begin(), lost.end()};
}

bool Supervisor::has_missing_rank(HostIndex host) const {
  const RankTable* table = parts_.admissions.rank_table();
  return table &&
         std::ranges::any_of(table->missing(), [&](const auto& each) { return self_.host_of(each.first) == host; });
}

void Supervisor::on_member_exit(RankProcess& process) {
  if (const auto as = std::exchange(process.admitted_as, std::nullopt);
      as && as->second > 0 && !process.has_checkpointed())
    parts_.files.left_shards().note_saved_nothing({as->first, process.rank(), as->second});
  if (process.dismissed()) return;
  const Rank rank = process.rank();
  process.was_member = process.was_member || parts_.admissions.joined(rank);
  parts_.admissions.note_exit(rank);
  // A wrapper must not hold up the replacement. After an exit with status 0 it may have work of its own left.
  if (parts_.admissions.replaces_ranks() && parts_.admissions.in_job(rank) && process.member_failure())
    process.kill_soon();
  // With no failure timeout the wrapper may be a debugger, at which someone is working.
  if (!parts_.admissions.replaces_ranks() && process.member_failure() && self_.settings.failure_timeout != 0s)
    process.limit_wait_for_wrapper();
  parts_.missing_ranks.review();
  parts_.placement.review();
}

// The wrapper still has HALYARD_GRACE, as the other ranks do.
void Supervisor::on_lingering_wrapper(RankProcess& process) {
  const std::optional<RankProcess::MemberFailure>& hidden = process.member_failure();
  if (process.dismissed() || !hidden) return;
  on_failure(process,
             {.account = describe_member_failure(*hidden) + " inside its wrapper",
              .location = location_of(process.member_pid(), self_.host),
              .exit_status = hidden->exit_status.value_or(1),
              .cut_off = process.cut_off},
             false);
}

// The process will never run again, so the job is told now. Its replacement starts when the dump is complete.
void Supervisor::on_core_dump(RankProcess& process, pid_t pid, int signal) {
  const std::string what = fmt::format("rank {} was killed by {}", process.rank(), signal_name(signal));
  const std::string where = location_of(pid, self_.host);
  parts_.output.say(fmt::format("{}, and is writing a core dump{}", what, where));
  if (process.dismissed()) return;
  if (!parts_.admissions.replaces_ranks())
    parts_.shutdown.end({.rank = process.rank(), .exit_status = 128 + signal, .text = what + where}, Tell::kEveryHost);
  on_member_exit(process);
}

void Supervisor::on_exit(RankProcess& process, int wait_status, PmiServer::Use pmi) {
  const Rank rank = process.rank();
  Admissions& admissions = parts_.admissions;
  if (admissions.owns(rank)) admissions.note_end(rank, false);
  if (process.dismissed()) return;
  if (parts_.output.saw_open_mpi())
    return parts_.shutdown.end({.kind = Ending::Kind::kAbort, .text = fmt::format("the program {}", kOpenMpiAdvice)},
                               Tell::kEveryHost);
  if (parts_.drains.note_exit(process)) return;

  Failure failure = explain_exit(process, wait_status, pmi, self_.options.ranks);
  admissions.note_end(rank, failure.account.empty());
  const bool needed = admissions.replaces_ranks() && admissions.in_job(rank);
  if (process.dependency_lost() && needed && !failure.evicted && WIFEXITED(wait_status) &&
      parts_.missing_ranks.any_given_up())
    return parts_.missing_ranks.note_dependency_lost(rank);
  if (failure.account.empty() && !needed) {
    parts_.rendezvous.excuse(rank);
    return review_waits();
  }
  if (failure.account.empty()) failure = {.account = "exited without finalizing", .only_if_awaited = true};
  failure.location = location_of(process.member_pid(), self_.host);
  failure.counts = !needed || process.was_member || process.fault == describe(HALYARD_CAUSE_PAUSED) ||
                   failure.only_if_awaited || !admissions.rank_table();
  if (needed && could_not_reach_group(process, self_.settings.startup_timeout))
    failure.unreachable_since = process.started_at();
  // MPI has no way to take a replacement.
  on_failure(
      process, failure,
      admissions.replaces_ranks() && pmi == PmiServer::Use::kNone && !admissions.over() && !parts_.shutdown.ending());
}

void Supervisor::on_failure(RankProcess& process, const Failure& failure, bool replaceable) {
  const Rank rank = process.rank();
  if (!failure.only_if_awaited) parts_.trace.on_failure();
  if (replaceable) return replace(rank, failure);
  const Tell tell = failure.cut_off && !parts_.admissions.over() ? Tell::kNobody : Tell::kEveryHost;
  if (process.heard && !parts_.admissions.replaces_ranks()) {
    if (process.heard->cause == HALYARD_CAUSE_EXITED && !parts_.admissions.owns(process.heard->process.rank))
      parts_.shutdown.expect_exit_status();
    parts_.shutdown.end(ending_from_verdict(*process.heard, parts_.admissions.rank_table(), failure.exit_status), tell);
  }
  parts_.shutdown.end({.rank = rank,
                       .exit_status = failure.exit_status,
                       .text = fmt::format("rank {} {}{}", rank, failure.account, failure.location)},
                      tell);
}

// A replacement that cannot be started is an attempt that has failed before joining, for which the host may be to
// blame. A spare that cannot start the program leaves the job to another one.
void Supervisor::on_start_failed(Rank rank, std::string reason) {
  const Admissions& admissions = parts_.admissions;
  const bool is_founder = parts_.takeover.is_founder();
  if (is_founder && admissions.in_job(rank) && !admissions.over() && !parts_.shutdown.ending())
    return replace(
        rank, {.account = fmt::format("could not be started ({})", reason), .counts = false, .reached_init = false});
  parts_.shutdown.end({.kind = Ending::Kind::kAbort, .rank = rank, .text = fmt::format("rank {}: {}", rank, reason)},
                      is_founder ? Tell::kEveryHost : Tell::kNobody);
}

void Supervisor::replace(Rank rank, const Failure& failure) {
  parts_.restarts.replace(rank, failure);
  const Restarts::History* history = parts_.restarts.history_of(rank);
  if (!history || history->attempts < kAttemptsBeforeYielding) return;
  const bool may_be_at_fault = !failure.reached_init || !parts_.drains.has_had_member();
  const bool is_unfit = self_.came_as_spare && may_be_at_fault && !parts_.admissions.any_member() &&
                        now() - history->began > self_.settings.startup_timeout / kPartsOfStartUpForUnfitSpare;
  is_unfit ? parts_.drains.leave_as_unfit() : parts_.drains.yield_to_spare();
}

// After a cut, this news can come before that of a takeover. What became of the ranks here would then not matter.
void Supervisor::on_finalized(JobId job) {
  const RankTable* table = parts_.admissions.rank_table();
  if (table && table->job() == job && !index_in_doubt_.pending())
    end_job_once_index_is_certain(job, now() + kTimeToHearOfTakeover);
}

// An index is taken only from a host that has no rank left in the job.
bool Supervisor::may_have_been_replaced() const {
  const RankTable* table = parts_.admissions.rank_table();
  if (!self_.placement || !table || !parts_.admissions.replaces_ranks() || parts_.admissions.any_member()) return false;
  return parts_.restarts.pending() || std::ranges::any_of(parts_.admissions.ranks(), [&](Rank rank) {
           return parts_.ranks.find(rank) && table->is_missing(rank);
         });
}

void Supervisor::end_job_once_index_is_certain(JobId job, Time limit) {
  if (now() >= limit || !(may_have_been_replaced() || parts_.rendezvous.is_behind())) return end_job(job);
  // A holder that has a later placement answers this.
  parts_.rendezvous.send_to(placement::kAnyHolder,
                            placement::Envelope{self_.placement->version(), placement::Status{}});
  index_in_doubt_.set(kRoundInterval, [this, job, limit] { end_job_once_index_is_certain(job, limit); });
}

// A replacement that has not joined by now never will. It may have joined without its report having been read, though.
void Supervisor::end_job(JobId job) {
  const RankTable* table = parts_.admissions.rank_table();
  if (!table || table->job() != job || parts_.admissions.over()) return;
  parts_.admissions.set_over(true);
  parts_.restarts.note_job_over();
  parts_.drains.review();
  late_joiners_.set(kTimeToReportError, [this] {
    for (auto& [rank, process] : parts_.ranks.processes()) {
      if (!parts_.admissions.over() || !parts_.admissions.awaits_replacement(rank)) continue;
      const Restarts::History* history = parts_.restarts.history_of(rank);
      parts_.shutdown.end({.rank = rank,
                           .exit_status = history ? history->first.exit_status : 1,
                           .text = fmt::format("rank {} {} as the job finalized, too late to be replaced", rank,
                                               history ? history->first.account : "failed")},
                          Tell::kEveryHost);
      process.dismiss();
    }
  });
}

void Supervisor::on_input_unavailable() {
  const std::string fault =
      "needs the job's standard input, which cannot be had here or has changed; have the program open a file instead";
  RankProcess* process = parts_.ranks.find(0);
  if (!process) return parts_.shutdown.end({.rank = 0, .text = "rank 0 " + fault}, Tell::kEveryHost);
  kill_for_good(*process, fault);
}

void Supervisor::on_abort(Rank rank, int exit_status) {
  // Only the low byte reaches the shell, and a failure must not look like success there.
  const int visible = exit_status != 0 && exit_status % 256 == 0 ? 1 : exit_status & 255;
  parts_.shutdown.end({.kind = Ending::Kind::kAbort,
                       .rank = rank,
                       .exit_status = visible,
                       .text = fmt::format("rank {} aborted the job with status {}", rank, exit_status)},
                      Tell::kEveryHost);
}

// A process that the job has given up cannot end it. A launcher with no ranks would not know.
void Supervisor::on_abort_notice(const AbortNotice& notice) {
  const RankTable* table = parts_.admissions.rank_table();
  const auto [rank, incarnation] = notice.caller;
  if (!table || parts_.admissions.empty() || table->job() != notice.job || !is_rank(rank)) return;
  const auto absence = table->missing().find(rank);
  const bool has_just_exited = absence != table->missing().end() && absence->second.cause == HALYARD_CAUSE_EXITED &&
                               table->endpoints()[rank].incarnation == incarnation;
  if (!table->failed(notice.caller) || has_just_exited) on_abort(rank, notice.exit_status);
}

// A rank that aborts is held until now, or the news of its exit would get to the other hosts first.
void Supervisor::on_all_heard() {
  for (auto& [rank, process] : parts_.ranks.processes())
    if (std::exchange(process.aborting, false))
      send_refusal(process.control(), Error(HALYARD_LAUNCH_FAILED, "the job has been aborted"));
}

void Supervisor::review_waits() {
  using rendezvous::Topic;
  Admissions& admissions = parts_.admissions;
  for (const auto& [topic, waits] : {std::pair(Topic::kEndpoints, admissions.anyone_waits()),
                                     std::pair(Topic::kPmi, parts_.pmi.barrier_in_progress())}) {
    const std::optional<Rank> absent = parts_.rendezvous.absent(topic);
    if (!waits || !absent || parts_.shutdown.ending()) continue;
    parts_.shutdown.end({.firsthand = false,
                         .rank = *absent,
                         .text = fmt::format("rank {} exited while others waited for it", *absent)},
                        Tell::kEveryHost);
  }
  const std::optional<Ending>& ending = parts_.shutdown.ending();
  if (!ending || !admissions.anyone_waits()) return;
  admissions.refuse(ending->rank == kNoRank ? Error(HALYARD_LAUNCH_FAILED, ending->text)
                                            : Error(Verdict{{ending->rank, 0}, HALYARD_CAUSE_EXITED}));
}

}  // namespace halyard::launcher
