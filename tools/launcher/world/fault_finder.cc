#include "launcher/world/fault_finder.h"

#include <sys/wait.h>

#include "bootstrap/abort_notice.h"
#include "launcher/core/wording.h"
#include "launcher/process/thresholds.h"

namespace halyard::launcher {
namespace {

std::string describe_member_failure(const RankProcess::MemberFailure& failure, bool is_denied) {
  const std::string end = failure.exit_status ? fmt::format("exited with status {}", *failure.exit_status) : "died";
  if (!is_denied) return end + " inside its wrapper";
  return fmt::format("{} {} finalizing, though its wrapper exited with status 0", end,
                     failure.had_finalized ? "after" : "without");
}

// A shell passes on the death of its command as a status.
bool died_of_signal(const RankProcess& process, int wait_status) {
  const int status = WEXITSTATUS(wait_status);
  return WIFSIGNALED(wait_status) || (process.member_pid() != process.pid() && process.member_exit_status() != status &&
                                      status > 128 && status < 128 + NSIG);
}

// MPICH aborts with its own error code. Its low seven bits are the class, which for a lost connection is MPI_ERR_OTHER,
// or MPIX_ERR_PROC_FAILED with the ch3 device. Bits 19 to 29 say where its messages are. A program's mistakes have
// other classes.
bool is_mpichs_own_failure(int code) {
  constexpr int kOther = 15, kProcessFailed = 101;
  return code >= 1 << 19 && code < 1 << 30 && (code % 128 == kOther || code % 128 == kProcessFailed);
}

}  // namespace

Cause FaultFinder::blame(Cause::Kind kind, Rank rank, const Account& account, std::string_view location) const {
  return {.kind = kind,
          .rank = rank,
          .host = start_.world.share_of(rank).host,
          .exit_status = account.exit_status,
          .text = fmt::format("rank {} {}{}", rank, account.words, location)};
}

Cause FaultFinder::blame(Cause::Kind kind, const RankProcess& process, const Account& account) const {
  return blame(kind, process.rank(), account, location_of(process.member_pid(), start_.index));
}

std::string FaultFinder::locate(Rank rank) const {
  Endpoint endpoint = admission_.endpoint(rank);
  endpoint.host = start_.world.share_of(rank).index;
  return location_of(endpoint);
}

void FaultFinder::write_trace() {
  host_.trace.on_failure(host_.options.hosts > 1 ? std::optional(start_.index) : std::nullopt);
}

void FaultFinder::find(const Cause& cause) {
  if (cause.exit_status != 0 && cause.kind != Cause::Kind::kMove && !is_closed_) write_trace();
  duties_.note_failure(cause);
}

void FaultFinder::find_later(Duration delay, const Cause& cause) {
  if (held_back_) return;
  held_back_ = cause;
  hold_.set(delay, [this, cause] { find(cause); });
}

void FaultFinder::on_report(RankProcess& process, const Report& report) {
  switch (report.kind) {
    case Report::Kind::kVerdict:
      return on_verdict(process, report.verdict);
    case Report::Kind::kEviction:
      return on_eviction(process.rank(), report.eviction);
    case Report::Kind::kEvicted:
      return on_evicted(process, report.verdict);
    case Report::Kind::kFinalized:
      if (!is_at_fault(process.rank())) witnesses_.erase(process.rank());
      return;
    case Report::Kind::kUnwatched:
      unwatched_.insert(process.rank());
      return process.time_stops_until_joined(host_.settings.failure_timeout);
    case Report::Kind::kWatchedAgain:
      unwatched_.erase(process.rank());
      return;
    case Report::Kind::kRejoining:
      return judge(blame(Cause::Kind::kConsequence, process, {"called halyard_rejoin"}), false);
    case Report::Kind::kWrongLevels:  // at once, since another member may exit before it does
      return find(blame(Cause::Kind::kFatal, process, {"has found that a restart gives it wrong time levels"}));
    case Report::Kind::kLoneMpi:
      return on_start_failed(process.rank(), kLoneMpiReason);
    case Report::Kind::kMustNotRestart:
      refused_.insert(process.rank());
      return;
    case Report::Kind::kDirectoryStalled:  // a cut from the storage moves a host as any other does
      return find({.kind = Cause::Kind::kCut,
                   .host = host_.token,
                   .text = name_of_host(start_.index) +
                           " has had no answer from the shared directory within HALYARD_STARTUP_TIMEOUT"});
    case Report::Kind::kAbort:
      return on_abort(process.rank(), report.exit_status);
    default:
      return;
  }
}

// Whether an exit is a failure is for that rank's launcher to say, since it has the exit status.
void FaultFinder::on_verdict(RankProcess& witness, const Verdict& verdict) {
  const Rank rank = verdict.process.rank;
  if (!start_.is_rank(rank) || !admission_.has_table()) return;
  const bool is_news = std::ranges::none_of(witnesses_, [&](const auto& each) { return each.second.heard == verdict; });
  if (rank != witness.rank())
    if (auto& heard = witnesses_[witness.rank()].heard; !heard || heard->process == verdict.process) heard = verdict;
  if (is_closed_) return;
  if (verdict.cause == HALYARD_CAUSE_UNCONFIRMED) {
    // One of the two is out, so the incarnation is over. Other groups' saves may be waiting for either's host.
    if (start_.can_restart)
      find(blame(Cause::Kind::kConsequence, rank, {std::string(describe(verdict.cause))}, locate(rank)));
    return;
  }

  const record::Share& share = start_.world.share_of(rank);
  if (is_news)
    host_.output.events().record("verdict {} {} {} {}", rank, start_.world.shown, share.index, describe(verdict.cause));
  write_trace();
  if (verdict.cause == HALYARD_CAUSE_EXITED || verdict.cause == HALYARD_CAUSE_NO_MAJORITY) return;
  if (verdict.cause == HALYARD_CAUSE_SILENT) duties_.note_silence();
  const Cause cause = blame(Cause::Kind::kVerdict, rank, {std::string(describe(verdict.cause))}, locate(rank));
  RankProcess* culprit = ranks_.find(rank);
  culprit ? put_out(*culprit, cause) : find(cause);
}

// Everyone hears who was evicted, but only here is it known between which two hosts the network has failed. It is
// said at once, since that very cut may keep the report from the keepers.
void FaultFinder::on_eviction(Rank witness, const Eviction& eviction) {
  if (!start_.is_rank(eviction.peer) || !start_.is_rank(eviction.loser)) return;
  const record::Share& peers = start_.world.share_of(eviction.peer);
  const bool peer_loses = eviction.loser == eviction.peer;
  const Cause cut{
      .kind = Cause::Kind::kCut,
      .rank = eviction.loser,
      .host = peer_loses ? peers.host : host_.token,
      .other_host = peer_loses ? host_.token : peers.host,
      .text = fmt::format("{} between rank {} on host {} and rank {} on host {}, so rank {} is evicted",
                          eviction.heartbeats_passed ? "heartbeats pass but data does not" : "heartbeats do not pass",
                          witness, start_.index, eviction.peer, peers.index, eviction.loser)};
  if (!std::exchange(has_named_a_cut_, true)) host_.output.say(cut.text);
  find(cut);
}

void FaultFinder::on_evicted(RankProcess& process, const Verdict& reason) {
  if (is_closed_) return;
  if (reason.cause == HALYARD_CAUSE_EXITED) return on_resigned(process);
  host_.output.events().record("evicted {} rank {} {}", process.rank(), reason.process.rank, describe(reason.cause));
  put_out(process, reason.process.rank == process.rank()
                       ? blame(Cause::Kind::kVerdict, process, {std::string(describe(reason.cause))})
                       : blame(Cause::Kind::kConsequence, process, {"lost touch with the job"}));
}

// Its exit status will explain why, unless it never exits. Nor may the rank for want of which it has failed.
// Ranks that wait for it inside MPI never fail in their turn.
void FaultFinder::on_resigned(const RankProcess& process) {
  if (host_.settings.failure_timeout == 0s) return;
  Timer& timer = resigned_.try_emplace(process.rank(), host_.loop).first->second;
  timer.set(std::max(host_.settings.grace, kForExitStatus), [this, rank = process.rank(), pid = process.member_pid()] {
    const RankProcess* same = ranks_.find(rank);
    if (same && same->member_pid() == pid && same->stage() != RankProcess::Stage::kOutside &&
        (heard_by(rank) || ranks_.use_mpi()) && !is_closed_)
      judge(blame(Cause::Kind::kConsequence, *same, {"has resigned"}), false);
  });
}

void FaultFinder::put_out(RankProcess& process, const Cause& fault) {
  if (std::optional<Cause>& known = witnesses_[process.rank()].fault; !known || fault.kind > known->kind) known = fault;
  if (start_.can_restart && must_go(process)) process.is_stopped() ? process.kill() : process.kill_soon();
  find(fault);
}

bool FaultFinder::must_go(const RankProcess& process) const {
  if (!witnesses_.contains(process.rank())) return false;
  const std::optional<Cause>& fault = witnesses_.at(process.rank()).fault;
  return fault && (fault->kind != Cause::Kind::kConsequence || process.rejoin() == RankProcess::Rejoin::kNever);
}

// A stopped rank would find itself evicted on waking, but the verdict may never get here: this host may have no other
// rank, or all who could judge it may have exited. One that has not joined gets no verdict at all.
void FaultFinder::on_long_stop(RankProcess& process) {
  if (is_closed_ && start_.can_restart) return process.kill();
  const bool is_in_job = process.stage() >= RankProcess::Stage::kWelcomed;
  if (start_.can_restart || (is_in_job && (host_.options.hosts > 1 || unwatched_.contains(process.rank()))))
    on_evicted(process, {{process.rank(), 0}, HALYARD_CAUSE_PAUSED});
}

void FaultFinder::on_member_exit(RankProcess& process) {
  const std::optional<RankProcess::MemberFailure>& failure = process.member_failure();
  if (!failure || failure->is_final()) return;
  // A wrapper must not hold up a restart. With no failure timeout it may be a debugger, at which someone is working.
  if (start_.can_restart)
    process.kill_soon();
  else if (host_.settings.failure_timeout != 0s)
    process.limit_wait_for_wrapper();
}

// The wrapper still has HALYARD_GRACE, as the other ranks do.
void FaultFinder::on_lingering_wrapper(RankProcess& process) {
  if (const std::optional<RankProcess::MemberFailure>& hidden = process.member_failure())
    judge(
        blame(Cause::Kind::kExit, process, {describe_member_failure(*hidden, false), hidden->exit_status.value_or(1)}),
        false);
}

// The process will never run again, so the job is told now.
void FaultFinder::on_core_dump(RankProcess& process) {
  const Account account{"was killed by " + signal_name(process.core_signal()), 128 + process.core_signal()};
  host_.output.say(blame({}, process, {account.words + ", and is writing a core dump"}).text);
  judge(blame(Cause::Kind::kExit, process, account), true);
}

FaultFinder::Account FaultFinder::explain_exit(const RankProcess& process, int wait_status) {
  if (const int signal = process.core_signal(); signal != 0)
    return {"was killed by " + signal_name(signal), 128 + signal};
  // The launcher kills a wrapper that outlives its member, and the wrapper's own status then says nothing.
  if (const auto& hidden = process.member_failure(); hidden && (wait_status == 0 || process.killed()))
    return {describe_member_failure(*hidden, wait_status == 0), hidden->exit_status.value_or(1)};
  if (wait_status != 0) return {describe_exit(wait_status), process.killed() ? 1 : exit_status_of(wait_status)};
  if (!process.unfinished_work().empty()) return {process.unfinished_work()};
  return {"exited without finalizing"};
}

RankFacts FaultFinder::facts_of(const RankProcess& process) const {
  return {.has_hidden_failure = process.member_failure() || process.core_signal() != 0,
          .was_cut_short = !process.unfinished_work().empty(),
          .is_out_of_job = is_at_fault(process.rank()) || process.rank() == mpi_aborter_,
          .ran_alone = (process.ran_alone() && start_.world.ranks > 1) || process.was_program_refused(),
          .keeps_checkpoints = process.keeps_checkpoints(),
          .has_open_loop = process.has_open_loop() || process.has_deserted_a_loop(),
          .has_finalized = process.has_finalized() && !process.has_deserted_a_loop(),
          .has_aborted_with_0 = process.has_aborted_with_0(),
          .is_wrapped = process.is_wrapped(),
          .has_outlived_program = process.has_outlived_program()};
}

bool FaultFinder::on_exit(RankProcess& process, int wait_status, PmiServer::Use pmi) {
  using enum RankFacts::Status;
  const Rank rank = process.rank();
  RankFacts facts = facts_of(process);
  facts.status = wait_status == 0 ? kZero : WIFSIGNALED(wait_status) ? kSignal : kError;
  facts.is_mpi_unfinished = pmi == PmiServer::Use::kUnfinished;
  const Shortfall shortfall = tally_.on_exit(rank, facts);
  if (tally_.spoiler() == rank) {
    Account account = explain_exit(process, wait_status);
    if (process.killed() && !facts.has_hidden_failure) account.words = "did not exit in time";
    account.words += " after the abort with status 0";
    spoilt_abort_ = shortfall == Shortfall::kNotice ? notice_ : blame(Cause::Kind::kFatal, process, account);
  }
  switch (shortfall) {
    case Shortfall::kNone:
      if (held_back_ && held_back_->rank == rank) find(*held_back_);
      break;
    case Shortfall::kNotice:
      yield_to_notice(rank);
      break;
    case Shortfall::kOutOfJob:
      break;
    case Shortfall::kStatus:
    case Shortfall::kMpiUnfinished:
      on_bad_exit(process, wait_status, pmi);
      break;
    case Shortfall::kCutShort:
      judge(blame(process.killed() ? Cause::Kind::kConsequence : Cause::Kind::kFatal, process,
                  {process.unfinished_work()}),
            false);
      break;
    case Shortfall::kOpenLoop:
      judge(blame(Cause::Kind::kExit, process, {"exited without finalizing, in the middle of a checkpoint loop"}),
            false);
      break;
    case Shortfall::kRanAlone:
      find(blame(
          Cause::Kind::kFatal, process,
          {process.was_program_refused() ? "could not join, since its wrapper had closed the socket to halyard run"
                                         : "ran as a job of one, since its wrapper did not pass the environment on"}));
      break;
  }
  return shortfall == Shortfall::kNone;
}

void FaultFinder::on_bad_exit(RankProcess& process, int wait_status, PmiServer::Use pmi) {
  const Account account = explain_exit(process, wait_status);
  const bool was_killed = died_of_signal(process, wait_status);
  if (process.was_killed_by_guard() && WIFSIGNALED(wait_status) && WTERMSIG(wait_status) == SIGKILL)
    return find({.kind = Cause::Kind::kConsequence,
                 .host = host_.token,
                 .text = name_of_host(start_.index) + " lost touch with the job"});
  if (start_.can_restart && refused_.contains(process.rank()) && (!was_killed || process.killed()) &&
      account.exit_status != kRestartExitStatus)
    return find(
        blame(Cause::Kind::kAbort, process,
              {account.words + ", after a mistake with a checkpoint that a restart could hide", account.exit_status}));
  // A restart would only repeat work that was finished, and end in the same way.
  const std::optional<RankProcess::MemberFailure>& hidden = process.member_failure();
  // A PE that has called shmem_finalize, and then exec, never comes to halyard_finalize.
  const bool has_finalized = process.member_has_finalized() || unwatched_.contains(process.rank());
  const bool is_fatal =
      (hidden ? hidden->is_final() : has_finalized && !was_killed) && pmi != PmiServer::Use::kUnfinished;
  judge(blame(is_fatal ? Cause::Kind::kFatal : Cause::Kind::kExit, process, account), was_killed && !process.killed());
}

void FaultFinder::on_notice(const Cause& notice) {
  notice_ = notice;
  tally_.on_notice();
}

void FaultFinder::yield_to_notice(Rank rank) {
  find({Cause::Kind::kMove, rank, host_.token, kNoToken, notice_.exit_status, notice_.text});
}

// A consequence is held back while the rank that it blames may still turn out to have a bad status of its own.
void FaultFinder::judge(Cause own, bool was_killed) {
  const std::optional<Verdict> heard = heard_by(own.rank);
  if (heard) {
    const Rank rank = heard->process.rank;
    const std::string_view early = start_.can_restart ? "exited without finalizing" : "exited early";
    const std::string words(heard->cause == HALYARD_CAUSE_EXITED ? early : describe(heard->cause));
    const int status = own.exit_status == kRestartExitStatus || own.exit_status == 0 ? 1 : own.exit_status;
    own = blame(Cause::Kind::kConsequence, rank, {words, status}, locate(rank));
  } else if ((is_closed_ && !was_killed) || (start_.can_restart && own.exit_status == kRestartExitStatus)) {
    own.kind = Cause::Kind::kConsequence;
  }
  const bool is_settled = !heard || (own.host == host_.token && !ranks_.find(own.rank));
  is_settled ? find(own) : find_later(kForExitStatus, own);
}

// At the first start it is a mistake in the command. Later this host may be to blame, and another may do better.
void FaultFinder::on_start_failed(Rank rank, std::string_view reason) {
  find({.kind = start_.world.incarnation == 0 && host_.options.tasks == 0 ? Cause::Kind::kAbort : Cause::Kind::kExit,
        .rank = rank,
        .host = host_.token,
        .text = fmt::format("rank {}: {}", rank, reason)});
}

void FaultFinder::on_pmix_lost(Rank rank, std::string_view reason) {
  find(blame(Cause::Kind::kExit, rank, {fmt::format("lost its PMIx server: {}", reason)}));
}

void FaultFinder::on_input_unavailable() {
  const Cause fault =
      blame(Cause::Kind::kFatal, 0,
            {"needs the job's standard input, which cannot be read again here; give a file of up to 1 GiB as the "
             "input, or have the program open one"});
  witnesses_[0].fault = fault;
  if (RankProcess* process = ranks_.find(0)) process->kill();
  find(fault);
}

void FaultFinder::on_task_timeout() {
  find({.kind = Cause::Kind::kFatal,
        .text = fmt::format("it has run for longer than its --task-timeout of {:g} s",
                            in_seconds(host_.options.task_timeout))});
}

void FaultFinder::on_abort(Rank rank, int exit_status) {
  const int visible = visible_status(exit_status);
  const RankProcess* caller = ranks_.find(rank);
  if (visible == 0 && tally_.may_yield_to_notice(caller ? facts_of(*caller) : RankFacts()))
    return yield_to_notice(rank);
  was_aborted_ = true;
  if (is_at_fault(rank)) return;
  judge(blame(Cause::Kind::kAbort, rank, {fmt::format("aborted the job with status {}", exit_status), visible}), false);
}

void FaultFinder::on_mpi_abort(Rank rank, int exit_status) {
  if (RankProcess* caller = ranks_.find(rank); caller && exit_status == 0) caller->note_mpi_abort_with_0();
  if (!start_.can_restart) return on_abort(rank, exit_status);
  if (mpi_aborter_ != kNoRank) return;
  mpi_aborter_ = rank;
  const record::Periods periods({host_.settings.failure_timeout}, host_.options.hosts);
  // The other hosts would take a silent caller for a failure, and restart the job.
  const bool has_other_hosts = std::ssize(start_.ranks) < start_.world.ranks;
  const bool can_await_hosts = has_other_hosts && !ranks_.pmi().is_silenced(rank);
  const bool is_failure = has_other_hosts && ranks_.pmi().is_used() && is_mpichs_own_failure(exit_status);
  mpi_abort_.set(can_await_hosts ? periods.silence + kForNewsOfLostHost : kForNewsOfLocalLoss, [=, this] {
    if (!is_failure || is_closed_) return on_abort(rank, exit_status);
    const Account account{fmt::format("was ended by error {} inside MPI", exit_status), visible_status(exit_status)};
    judge(blame(Cause::Kind::kConsequence, rank, account), false);
  });
}

// A wrapper that is about to pass on its program's status gives the better account.
void FaultFinder::on_mpi_deserted(Rank rank) {
  if (is_closed_ || was_aborted_ || rank == mpi_aborter_ || deserted_.pending()) return;
  deserted_.set(kForWrapperToExit, [this, rank] {
    if (RankProcess* process = ranks_.find(rank); process && !is_closed_)
      judge(
          blame(Cause::Kind::kExit, *process, {"has gone on in its script, though its MPI program had not finalized"}),
          false);
  });
}

// Both ends may find it, and they blame the same one.
void FaultFinder::on_mpi_cut(Token other_host) {
  if (!is_calm() || std::exchange(has_named_a_cut_, true)) return;
  const record::Share& other = *std::ranges::find(start_.world.placement, other_host, &record::Share::host);
  const bool other_loses = other.index > start_.index;
  const Cause cut{.kind = Cause::Kind::kCut,
                  .rank = other_loses ? other.ranks.first : start_.ranks.front(),
                  .host = other_loses ? other_host : host_.token,
                  .other_host = other_loses ? host_.token : other_host,
                  .text = fmt::format("MPI's data does not pass from host {} to host {}", start_.index, other.index)};
  host_.output.say(cut.text);
  find(cut);
}

void FaultFinder::on_reused_identity(const RankProcess& process) {
  find(blame(Cause::Kind::kAbort, process,
             {"has made a checkpoint object like one of an earlier job of its script, so a restart could not tell "
              "the two apart; give each its own name or description, or its own halyard run"}));
}

void FaultFinder::on_mtu_mismatch(Rank peer, bool is_hopeless) {
  if (!start_.is_rank(peer)) return;
  const std::string text = fmt::format(
      "small packets pass from host {} to host {}, but large packets vanish; lower the interfaces' MTU to what the "
      "network between them carries",
      start_.index, start_.world.share_of(peer).index);
  is_hopeless ? find({.kind = Cause::Kind::kFatal, .text = text}) : host_.output.say(text);
}

void FaultFinder::on_awaited_in_vain(Rank rank) {
  if (!admission_.may_have_mixed_runs())
    return find(blame(Cause::Kind::kExit, rank, {"exited while others waited for it"}));
  find(blame(Cause::Kind::kFatal, rank,
             {"exited while others waited for it; its script may have skipped a run and brought the next to the "
              "others', so trust none of this job's output or checkpoints, and write && between the runs"}));
}

// A rank that is stopped is the likely cause of a failure that the others know only as a loss of touch.
void FaultFinder::on_closed(const Cause& cause) {
  if (cause.exit_status != 0 && cause.kind != Cause::Kind::kMove) write_trace();
  is_closed_ = true;
  tally_.on_closed(cause.is_abort_with_0());
  const bool is_explained = cause.kind > Cause::Kind::kConsequence && cause.kind <= Cause::Kind::kExit;
  const auto is_waited_for = [&](const RankProcess& process) {  // until its stop is a long one
    return (is_explained || process.is_in_short_stop() || process.rejoin() != RankProcess::Rejoin::kNever) &&
           (cause.kind != Cause::Kind::kVerdict || cause.rank != process.rank());
  };
  for (auto& [rank, process] : ranks_.processes())
    if (process.stage() >= RankProcess::Stage::kWelcomed && !is_waited_for(process) && process.is_stopped())
      put_out(process, blame(Cause::Kind::kVerdict, process, {std::string(describe(HALYARD_CAUSE_PAUSED))}));
}

}  // namespace halyard::launcher
