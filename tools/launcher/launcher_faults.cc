// What the launcher does about a failure: replace the rank if it may, and otherwise end the job.
#include "launcher/launcher.h"
#include "launcher/open_mpi.h"
#include "launcher/wording.h"

namespace halyard::launcher {
namespace {

constexpr Duration kAfterInterrupt = 3s;
constexpr Duration kSameSignal = 300ms;  // as when one is sent to the launcher and then to its group
constexpr Duration kAfterAbort = 1s;
constexpr Duration kForAnAccount = 2s;
constexpr Duration kBeforeExplaining = 1s;  // most jobs have ended by then, and the last line says why

Ending hearsay(const Verdict& verdict, int exit_status = 1) {
  const Rank rank = verdict.process.rank;
  const std::string_view what = verdict.cause == HALYARD_CAUSE_EXITED ? "exited early" : describe(verdict.cause);
  return {.firsthand = false, .rank = rank, .exit_status = exit_status, .text = fmt::format("rank {} {}", rank, what)};
}

}  // namespace

void Launcher::on_verdict(const Verdict& verdict, Rank witness) {
  const RankTable* rank_table = admissions_.rank_table();
  if (!rank_table || rank_table->failed(verdict.process)) return;
  const Rank rank = verdict.process.rank;
  admissions_.note_verdict(verdict.process);
  rendezvous_.note_verdict(rank_table->job(), verdict, {witness, rank_table->endpoints()[witness].incarnation});
  trace_.on_failure();

  // Whether an exit is a failure is for that rank's launcher to say, since it has the exit status.
  const bool exited = verdict.cause == HALYARD_CAUSE_EXITED;
  if (const auto found = processes_.find(rank); found != processes_.end() && admissions_.joined(rank)) {
    if (!exited) found->second.fault = describe(verdict.cause);
    if (admissions_.replaces_ranks()) found->second.kill_soon();
  }
  if (!admissions_.replaces_ranks() && !exited) end(hearsay(verdict), Tell::kNobody);
  on_hosts_lost();
  review_vacancies();
}

// Everyone hears who was evicted, but only here is it known which two hosts the network has failed.
void Launcher::on_eviction(Rank witness, const Eviction& eviction) {
  if (!RankRange{0, options_.ranks}.holds(eviction.peer)) return;
  output_.say(fmt::format("{} between rank {} on host {} and rank {} on host {}, so rank {} is evicted",
                          eviction.heartbeats_passed ? "heartbeats pass but data does not" : "heartbeats do not pass",
                          witness, options_.host_index, eviction.peer, options_.host_of(eviction.peer),
                          eviction.loser));
}

// A relay can wait behind a cut until it heals. If the ranks here have outlived its witness, the job never heard it.
void Launcher::on_relayed(JobId job, const Verdict& verdict, Identity witness) {
  const RankTable* rank_table = admissions_.rank_table();
  if (rank_table && rank_table->job() == job && RankRange{0, options_.ranks}.holds(witness.rank) &&
      !rank_table->failed(witness))
    on_verdict(verdict, witness.rank);
}

// A member would find itself out on waking, but its verdict may never get here: this host may have no other rank and no
// hub, or all who could judge it may have exited. On a replacement that has not joined there is no verdict at all.
void Launcher::on_long_stop(RankProcess& process) {
  const RankTable* rank_table = admissions_.rank_table();
  const Rank rank = process.rank();
  if (!rank_table || !admissions_.in_job(rank)) return;
  const bool joined = admissions_.joined(rank);
  if (admissions_.replaces_ranks() ? joined || rank_table->vacant(rank) : joined && options_.hosts > 1)
    on_out(process, {{rank, 0}, HALYARD_CAUSE_PAUSED});
}

void Launcher::on_out(RankProcess& process, const Verdict& reason) {
  if (reason.cause == HALYARD_CAUSE_EXITED) return;  // of its own accord, so its exit status will tell
  process.cut_off = reason.cause != HALYARD_CAUSE_PAUSED;
  someone_cut_off_ |= process.cut_off;
  if (process.fault.empty())
    process.fault = reason.process.rank == process.rank() ? describe(reason.cause) : "lost touch with the job";
  if (admissions_.replaces_ranks()) return process.kill_soon();
  on_hosts_lost();
  end({.rank = process.rank(), .text = fmt::format("rank {} {}", process.rank(), process.fault)}, Tell::kNobody);
}

// Every launcher keeps this deadline for itself, so it holds whichever hosts are lost or cut off.
void Launcher::review_vacancies() {
  const RankTable* rank_table = admissions_.rank_table();
  const auto oldest =
      rank_table && admissions_.replaces_ranks() && !admissions_.over() ? rank_table->oldest_vacancy() : std::nullopt;
  if (!oldest) return vacancy_timer_.cancel();
  vacancy_timer_.set(oldest->since + settings_.startup_timeout - now(), [this, rank = oldest->rank] {
    end({.rank = rank,
         .text = fmt::format("rank {} failed, and no replacement joined within {:g}s (HALYARD_STARTUP_TIMEOUT)", rank,
                             in_seconds(settings_.startup_timeout))},
        Tell::kNobody);
  });
}

// Once the ranks watch each other, it is their word that counts: a launcher may be stopped while its ranks run on.
void Launcher::on_hosts_lost() {
  const bool watched = admissions_.rank_table() != nullptr;
  if (outcome_.first() || (watched && admissions_.replaces_ranks())) return;
  std::vector<HostIndex> lost = rendezvous_.hosts_lost();
  std::erase_if(lost, [&](HostIndex host) { return watched && !someone_cut_off_ && !has_vacancy(host); });
  if (lost.empty()) return;
  end({.rank = options_.block_of(lost.front()).first, .text = "lost " + name_some("host", lost, lost.size())},
      Tell::kNobody);
}

bool Launcher::has_vacancy(HostIndex host) const {
  const RankTable* rank_table = admissions_.rank_table();
  const RankRange block = options_.block_of(host);
  for (Rank rank = block.first; rank_table && rank < block.end(); ++rank)
    if (rank_table->vacant(rank)) return true;
  return false;
}

void Launcher::on_member_exit(RankProcess& process) {
  admissions_.note_exit(process.rank());
  if (admissions_.replaces_ranks() && admissions_.in_job(process.rank())) process.kill_soon();  // its wrapper
  review_vacancies();
}

void Launcher::on_exit(RankProcess& process, int wait_status) {
  const Rank rank = process.rank();
  const auto owner = processes_.extract(rank);
  orphan_killer_.set(rank - block_.first, 0);
  output_.close(rank);
  const PmiServer::Use pmi = pmi_.close(rank);
  if (hooks_.on_exit) hooks_.on_exit(rank, process.pid(), wait_status);

  if (output_.saw_open_mpi())
    return end({.kind = Ending::Kind::kAbort, .text = fmt::format("the program {}", kOpenMpiAdvice)}, Tell::kEveryHost);

  std::string account = process.fault;
  if (account.empty() && wait_status != 0) account = describe_exit(wait_status);
  if (account.empty() &&
      (pmi == PmiServer::Use::kUnfinished || (admissions_.replaces_ranks() && admissions_.in_job(rank))))
    account = "exited without finalizing";
  if (account.empty()) {
    rendezvous_.excuse(rank);
    return review_waits();
  }
  trace_.on_failure();

  // MPI has no way to take a replacement.
  const bool replaceable = pmi == PmiServer::Use::kNone && !admissions_.over() && !outcome_.first();
  if (replaceable && restarts_used_ < options_.restarts) {
    const std::string tally = fmt::format(" ({} of {})", ++restarts_used_, options_.restarts);
    const bool endless = options_.restarts == JobOptions::kEndlessRestarts;
    output_.say(fmt::format("rank {} {}; replacing it{}", rank, account, endless ? "" : tally));
    return start({rank, 1});
  }
  if (replaceable && admissions_.replaces_ranks()) account += ", and no restarts are left";
  const int exit_status = process.killed() || wait_status == 0 ? 1 : exit_status_of(wait_status);
  const Tell tell = process.cut_off ? Tell::kNobody : Tell::kEveryHost;
  if (process.heard && !admissions_.replaces_ranks()) {
    // A verdict can outrun the exit status, which only that rank's launcher has.
    if (process.heard->cause == HALYARD_CAUSE_EXITED && !block_.holds(process.heard->process.rank))
      account_due_ = now() + kForAnAccount;
    end(hearsay(*process.heard, exit_status), tell);
  }
  end({.rank = rank, .exit_status = exit_status, .text = fmt::format("rank {} {}", rank, account)}, tell);
}

void Launcher::on_abort(Rank rank, int exit_status) {
  // Only the low byte reaches the shell, and a failure must not look like success there.
  const int visible = exit_status != 0 && exit_status % 256 == 0 ? 1 : exit_status & 255;
  end({.kind = Ending::Kind::kAbort,
       .rank = rank,
       .exit_status = visible,
       .text = fmt::format("rank {} aborted the job with status {}", rank, exit_status)},
      Tell::kEveryHost);
}

// A rank that aborts is held until now, or the news of its exit would get to the other hosts first.
void Launcher::on_all_heard() {
  for (auto& [rank, process] : processes_)
    if (std::exchange(process.aborting, false))
      send_refusal(process.control(), Error(HALYARD_LAUNCH_FAILED, "the job has been aborted"));
}

// Ctrl-C means the whole job. The other signals mean this host, which under --restarts another can replace.
void Launcher::on_interrupt(int signal) {
  if (interrupted_at_ != kNever) {
    if (now() - interrupted_at_ > kSameSignal) kill_after(0s);
    return;
  }
  interrupted_at_ = now();
  signal_all(signal);
  signal_all(SIGCONT);
  const bool started = all_started_ || !processes_.empty();
  const std::string who = options_.hosts > 1 ? fmt::format("host {}", options_.host_index) : "the job";
  end({.kind = signal == SIGINT ? Ending::Kind::kInterrupt : Ending::Kind::kFailure,
       .exit_status = 128 + signal,
       .text = fmt::format("{} was ended by {}", who, signal_name(signal))},
      started && (signal == SIGINT || !admissions_.replaces_ranks()) ? Tell::kEveryHost : Tell::kNobody);
}

void Launcher::on_ending(const Ending& ending) {
  if (ending.kind == Ending::Kind::kInterrupt && interrupted_at_ == kNever) {
    interrupted_at_ = now();
    signal_all(SIGINT);
  }
  end(ending, Tell::kNobody);
}

void Launcher::end(const Ending& ending, Tell tell) {
  if (!outcome_.consider(ending)) return;
  if (ending.exit_status != 0) trace_.on_failure();
  if (tell == Tell::kEveryHost) rendezvous_.announce(ending);
  rendezvous_.stop_redialling();
  if (ending.kind == Ending::Kind::kFailure) kill_after(settings_.grace);
  if (ending.kind == Ending::Kind::kInterrupt) kill_after(kAfterInterrupt);
  if (ending.kind == Ending::Kind::kAbort) kill_after(kAfterAbort);
  review_waits();
}

void Launcher::kill_after(Duration grace) {
  if (now() + grace >= kill_time_) return;
  kill_time_ = now() + grace;
  killer_.set(grace, [this] {
    for (auto& [rank, process] : processes_) process.kill();
  });
  if (grace <= kBeforeExplaining) return explainer_.cancel();
  explainer_.set(kBeforeExplaining, [this, grace] {
    if (const std::optional<Ending>& ending = outcome_.first(); ending && !processes_.empty())
      output_.say(fmt::format("{}; the other ranks have {:g}s to exit", ending->text, in_seconds(grace)));
  });
}

}  // namespace halyard::launcher
