#include "launcher/launcher.h"

#include <system_error>

namespace halyard::launcher {

using rendezvous::Topic;

// The supervisor is made last, since it uses all the rest. `ranks_` only keeps a reference to it until then.
Launcher::Launcher(const JobOptions& options, const Settings& settings, const std::vector<std::string>& command,
                   const LaunchHooks& hooks)
    : self_{options, settings, random_word() | Token{1} << 63, options.spare ? kNoHost : options.host_index},
      spawner_(options, settings, command),
      orphan_killer_(options.ranks),
      output_(loop_, hooks, options, [this] { on_reader_left(); }),
      signals_(loop_, [this](int signal) { on_signal(signal); }),
      input_(loop_, options,
             {.on_copied = [this] { rendezvous_.send_to(placement::kEveryone, input_.copy()); },
              .on_unavailable = [this] { supervisor_.on_input_unavailable(); }}),
      pmi_(loop_, options, *this),
      trace_(self_),
      admissions_(self_),
      rendezvous_(loop_, self_, *this),
      placement_(loop_, self_, rendezvous_, *this, [this] { on_placement_changed(); }),
      ranks_(loop_, {spawner_, orphan_killer_, input_, output_, pmi_, hooks}, settings, supervisor_),
      shutdown_(loop_, self_, ranks_, output_, rendezvous_, [this](const Ending& ending) { on_shutdown(ending); }),
      restarts_(loop_, self_,
                {ranks_, output_, admissions_, placement_, rendezvous_, shutdown_,
                 [this](Rank rank, std::string reason) { missing_ranks_.note_abandoned(rank, std::move(reason)); }}),
      missing_ranks_(loop_, self_, {ranks_, output_, admissions_, restarts_, shutdown_, rendezvous_}),
      files_(loop_, self_, rendezvous_),
      takeover_(loop_, self_,
                {spawner_, input_, ranks_, output_, admissions_, rendezvous_, placement_, shutdown_, restarts_,
                 missing_ranks_, files_, [this](const AbortNotice& notice) { supervisor_.on_abort_notice(notice); }}),
      drains_(loop_, self_,
              {ranks_, output_, pmi_, admissions_, rendezvous_, placement_, shutdown_, restarts_, files_}),
      slow_hosts_(loop_, self_, {ranks_, output_, admissions_, rendezvous_, placement_, drains_}),
      supervisor_(loop_, self_,
                  {ranks_, output_, pmi_, admissions_, rendezvous_, placement_, shutdown_, restarts_, missing_ranks_,
                   takeover_, drains_, files_, trace_}) {
  rendezvous_.subscribe<rendezvous::Awaited>([this](Token, rendezvous::Awaited&) { restarts_.note_awaited(); });
}

int Launcher::run() {
  output_.events().record("launched {}", self_.name());
  run_until_the_end();
  drains_.finish_leaving();
  let_finished_job_outrun_signal();
  while (now() < shutdown_.better_account_due()) loop_.run_once(shutdown_.better_account_due());
  if (shutdown_.ending() && shutdown_.ending()->exit_status == 0) flush_output();
  const Ending ending = final_ending();
  placement_.retire();
  rendezvous_.leave();
  if (const std::optional<std::string> remark = trace_.finish()) output_.say(*remark);
  if (ending.exit_status != 0) output_.say(ending.text);
  if (ending.exit_status == 0 && !is_drained()) output_.events().record("succeeded");
  output_.events().record("ended {}", ending.exit_status);
  flush_output();
  return ending.exit_status;
}

// A host whose ranks have ended waits for the others. That gives them all one exit status, and keeps this host's hubs
// and its vote for as long as they are needed. A spare simply waits until the hosts are done.
void Launcher::run_until_the_end() {
  for (;; loop_.run_once()) {
    check_output();
    rendezvous_.set_starting(starting_phase());
    rendezvous_.set_cut_off(restarts_.is_confirming() && !admissions_.any_member());
    if (!shutdown_.ending() && !admissions_.empty() && rendezvous_.all_done_without_it()) takeover_.drop_job();
    if (rendezvous_.has_reported_done() && !local_work_done()) rendezvous_.rejoin();
    if (!shutdown_.ending() && !rendezvous_.has_reported_done() && local_work_done()) {
      while (!shutdown_.ending() && !output_.flushed()) loop_.run_once(now() + 1ms);
      check_output();
      if (!shutdown_.ending() && output_.error() == EPIPE) on_reader_left();  // with no more output to show it
      if (!shutdown_.ending() && local_work_done()) rendezvous_.report_done(missing_ranks_.describe_end());
      if (admissions_.over()) placement_.retire();
    }
    if (!ranks_.empty()) continue;
    if (shutdown_.ending()) return;
    if ((admissions_.empty() || local_work_done()) && rendezvous_.finished()) return;
  }
}

// A signal to some launcher can cross the last host's report. A host that hears of the signal first never reports, so
// if they all have, the job had finished. Every launcher then goes by that, in whichever order the news reaches it.
void Launcher::let_finished_job_outrun_signal() {
  const std::optional<Ending>& ending = shutdown_.ending();
  if (!ending || !ending->is_signal()) return;
  if (!rendezvous_.has_reported_done() && !(admissions_.empty() && shutdown_.is_following())) return;
  for (const Time limit = now() + kForLastReports; !rendezvous_.all_done() && now() < limit;) loop_.run_once(limit);
  has_outrun_signal_ = rendezvous_.all_done();
}

// Zero is the status only of a launcher that was drained, or that knows that every rank has done its work.
Ending Launcher::final_ending() const {
  const std::optional<Ending> early = has_outrun_signal_ ? std::nullopt : shutdown_.ending();
  if (early && early->exit_status != 0) return *early;
  std::string loss = output_loss_;
  if (loss.empty() && !is_drained()) loss = takeover_.describe_duplicate();
  if (loss.empty() && !early) loss = rendezvous_.loss();
  if (loss.empty() && !early) loss = missing_ranks_.describe_end().loss;
  return {.exit_status = loss.empty() ? 0 : 1, .text = loss};
}

// The only other early ending with status 0 is an abort, which names its rank.
bool Launcher::is_drained() const {
  const std::optional<Ending>& ending = shutdown_.ending();
  return ending && ending->exit_status == 0 && ending->rank == kNoRank;
}

// The other hosts are told at once, since this one may have left by the time that the job ends.
void Launcher::check_output() {
  if (const int error = output_.error(); error != 0 && error != EPIPE)
    note_output_lost(std::generic_category().message(error));
}

void Launcher::note_output_lost(std::string_view reason) {
  if (output_loss_.empty()) output_loss_ = fmt::format("some output was lost: {}", reason);
  rendezvous_.announce_loss(output_loss_);
}

// A slow reader is waited for, but a launcher that has been signalled gives it no more time than it gave the ranks.
void Launcher::flush_output() {
  const Time earliest = now() + kTimeForLastOutput;
  while (!output_.flushed()) {
    if (now() >= std::max(earliest, shutdown_.exit_deadline())) return note_output_lost("nothing was reading it");
    loop_.run_once(now() + 1ms);
  }
  check_output();
}

// A job that replaces no ranks gains nothing by knowing early of a host that is lost before they have met.
rendezvous::Starting::Phase Launcher::starting_phase() const {
  using Phase = rendezvous::Starting::Phase;
  if (admissions_.any_joining()) return Phase::kJoining;
  const bool is_starting = admissions_.awaits_first_job() || admissions_.any_starting();
  return is_starting && admissions_.replaces_ranks() ? Phase::kGathering : Phase::kOver;
}

bool Launcher::local_work_done() const {
  return !admissions_.empty() && ranks_.empty() && !restarts_.pending() && !drains_.in_progress();
}

void Launcher::on_begin(const IpAddress& address, bool founder) {
  output_.events().record("met");
  self_.came_as_spare = !founder;
  drains_.begin();
  founder ? files_.expect_early_spares() : files_.ask_for_runs();
  takeover_.begin(address, founder);
}

void Launcher::on_gathered(Topic topic, ByteView bytes) {
  if (topic == Topic::kLaunchers) return takeover_.on_launchers_gathered(bytes);
  if (topic == Topic::kPmi) return pmi_.release(bytes);
  output_.events().record("endpoints");
  admissions_.admit(bytes);
  takeover_.on_ranks_met();
  missing_ranks_.review();
  placement_.allow_backup_hubs();
}

void Launcher::on_placement_changed() {
  output_.events().record("placement {}", self_.placement->version());
  rendezvous_.note_placement();
  takeover_.on_placement_changed();
  // Another launcher may already have taken the table that this one will now refuse.
  if (admissions_.awaits_first_table() && rendezvous_.renew_endpoints()) takeover_.ask_for_missed_table();
  supervisor_.on_hosts_lost();
  drains_.on_placement_changed();
  slow_hosts_.on_placement_changed();
}

void Launcher::on_barrier_entered() {
  supervisor_.review_waits();
  if (self_.placement && self_.placement->version() > placement::kFirstVersion) supervisor_.on_hosts_lost();
}

void Launcher::on_shutdown(const Ending& ending) {
  if (ending.exit_status != 0) trace_.on_failure();
  placement_.retire();
  supervisor_.review_waits();
}

void Launcher::on_signal(int signal) {
  switch (signal) {
    case SIGCHLD:
      return ranks_.reap();
    case SIGPIPE:
      return;
    case SIGTSTP:
      return suspend();
    case SIGUSR1:
    case SIGUSR2:
      return ranks_.signal_all(signal);
    default:
      return on_interrupt(signal);
  }
}

// On one host this stops the whole job, so its ranks are told that the pause is no failure. On several, the other hosts
// run on, and rightly give these ranks up.
void Launcher::suspend() {
  const Rank ranks_told = self_.options.hosts == 1 ? self_.options.ranks : 0;
  for (Rank rank = 0; rank < ranks_told; ++rank) admissions_.flags().set(rank, kJobSuspended);
  ranks_.signal_all(SIGSTOP);
  raise(SIGSTOP);
  ranks_.signal_all(SIGCONT);
  suspension_over_.set(self_.settings.failure_timeout, [this, ranks_told] {
    for (Rank rank = 0; rank < ranks_told; ++rank) admissions_.flags().clear(rank, kJobSuspended);
  });
}

// Ctrl-C means the whole job, except on a spare. The other signals mean this host, whose ranks another can take if the
// job replaces ranks.
void Launcher::on_interrupt(int signal) {
  if (shutdown_.is_repeated_signal() || (signal != SIGINT && drains_.leave_on(signal))) return;
  const bool whole_job = !admissions_.empty() && (signal == SIGINT || !admissions_.replaces_ranks());
  shutdown_.end_by_signal(signal, whole_job ? Tell::kEveryHost : Tell::kNobody);
}

// The reader is often an ssh or a scheduler's daemon that is dying with this machine, so a job that can replace the
// host goes on without it.
void Launcher::on_reader_left() {
  const bool whole_job = !admissions_.empty() && !admissions_.replaces_ranks();
  shutdown_.end({.kind = Ending::Kind::kAbort, .exit_status = 128 + SIGPIPE, .text = "nothing reads the output"},
                whole_job ? Tell::kEveryHost : Tell::kNobody);
}

}  // namespace halyard::launcher
