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
      input_(loop_, options),
      pmi_(loop_, options, *this),
      trace_(self_),
      admissions_(self_),
      rendezvous_(loop_, self_, *this),
      placement_(loop_, self_, rendezvous_, *this, [this] { on_placement_changed(); }),
      ranks_(loop_, {spawner_, orphan_killer_, input_, output_, pmi_, hooks}, settings.failure_timeout, supervisor_),
      shutdown_(loop_, self_, ranks_, output_, rendezvous_, [this](const Ending& ending) { on_shutdown(ending); }),
      restarts_(loop_, self_,
                {ranks_, output_, admissions_, placement_, rendezvous_, shutdown_,
                 [this](Rank rank, std::string reason) { missing_ranks_.note_abandoned(rank, std::move(reason)); }}),
      missing_ranks_(loop_, self_, {ranks_, output_, admissions_, restarts_, shutdown_, rendezvous_}),
      takeover_(loop_, self_,
                {spawner_, input_, ranks_, output_, admissions_, rendezvous_, placement_, shutdown_, restarts_,
                 missing_ranks_}),
      drains_(loop_, self_, {ranks_, output_, admissions_, rendezvous_, placement_, shutdown_, restarts_}),
      slow_hosts_(loop_, self_, {ranks_, output_, admissions_, rendezvous_, placement_, drains_}),
      supervisor_(self_, {ranks_, output_, pmi_, admissions_, rendezvous_, placement_, shutdown_, restarts_,
                          missing_ranks_, takeover_, drains_, trace_}) {
  rendezvous_.subscribe<rendezvous::Awaited>([this](Token, rendezvous::Awaited&) { restarts_.note_awaited(); });
}

int Launcher::run() {
  output_.events().record("launched {}", self_.name());
  run_until_the_end();
  while (now() < shutdown_.better_account_due()) loop_.run_once(shutdown_.better_account_due());
  std::string loss = rendezvous_.loss().empty() ? missing_ranks_.describe_loss() : rendezvous_.loss();
  if (loss.empty()) loss = missing_ranks_.describe_unexplained_loss();
  placement_.retire();
  rendezvous_.leave();
  if (const std::optional<std::string> remark = trace_.finish()) output_.say(*remark);
  const Ending ending = shutdown_.ending().value_or(Ending{.exit_status = loss.empty() ? 0 : 1, .text = loss});
  if (ending.exit_status != 0) output_.say(ending.text);
  output_.events().record("ended {}", ending.exit_status);
  return ending.exit_status;
}

// A host whose ranks have ended waits for the others. That gives them all one exit status, and keeps this host's hubs
// and its vote for as long as they are needed. A spare simply waits until the hosts are done.
void Launcher::run_until_the_end() {
  for (bool reported_done = false;; loop_.run_once()) {
    reported_done = reported_done && local_work_done();
    if (!shutdown_.ending() && !reported_done && local_work_done()) {
      while (!shutdown_.ending() && !output_.flushed()) loop_.run_once(now() + 1ms);
      if (const int error = output_.error(); error != 0 && error != EPIPE)
        shutdown_.end({.text = "some output was lost: " + std::generic_category().message(error)}, Tell::kEveryHost);
      if (!shutdown_.ending()) rendezvous_.report_done(missing_ranks_.describe_loss());
      if (admissions_.over()) placement_.retire();
      reported_done = true;
    }
    if (!ranks_.empty()) continue;
    if (shutdown_.ending()) return;
    if ((admissions_.empty() || local_work_done()) && rendezvous_.finished()) return;
  }
}

bool Launcher::local_work_done() const {
  return !admissions_.empty() && ranks_.empty() && !restarts_.pending() && !drains_.in_progress();
}

void Launcher::on_begin(const IpAddress& address, bool founder) {
  output_.events().record("met");
  drains_.begin();
  takeover_.begin(address, founder);
}

void Launcher::on_gathered(Topic topic, ByteView bytes) {
  if (topic == Topic::kLaunchers) return takeover_.on_launchers_gathered(bytes);
  if (topic == Topic::kPmi) return pmi_.release(bytes);
  output_.events().record("endpoints");
  admissions_.admit(bytes);
  missing_ranks_.review();
  placement_.allow_backup_hubs();
}

void Launcher::on_placement_changed() {
  output_.events().record("placement {}", self_.placement->version());
  takeover_.on_placement_changed();
  drains_.on_placement_changed();
  slow_hosts_.on_placement_changed();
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
