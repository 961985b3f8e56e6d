#include "launch/launcher.h"

#include <sys/wait.h>

#include "bootstrap/control.h"

namespace halyard {

Launcher::Launcher(const JobOptions& options, const Settings& settings, const std::vector<std::string>& command,
                   const LaunchHooks& hooks)
    : options_(options),
      settings_(settings),
      hooks_(hooks),
      spawner_(options, settings, command),
      guard_(options.ranks),
      output_(loop_, hooks, [this] { end(128 + SIGPIPE, 0s); }),
      signals_(loop_, [this](int signal) { on_signal(signal); }) {}

int Launcher::run() {
  spawner_.set_variable("HALYARD_INTERFACES", "127.0.0.1");
  for (Rank rank = 0; rank < options_.ranks; ++rank) start(rank);
  while (!processes_.empty()) loop_.turn();
  return exit_status_.value_or(0);
}

void Launcher::start(Rank rank) {
  Spawned spawned = spawner_.spawn(rank, rank == 0 && !isatty(STDIN_FILENO) ? STDIN_FILENO : -1);
  guard_.set(rank, spawned.pid);
  output_.open(rank, Stream::kOut, std::move(spawned.out));
  output_.open(rank, Stream::kError, std::move(spawned.error));
  Process& process = processes_[spawned.pid];
  process.rank = rank;
  process.control = std::move(spawned.control);
  process.interest.emplace(loop_, process.control.get(), [this, &process] { hear(process); });
  if (hooks_.on_start) hooks_.on_start(rank, spawned.pid);
}

void Launcher::hear(Process& process) {
  Report report;
  Fd nothing;
  if (!receive_packet(process.control, writable_bytes_of(report), nothing)) return process.interest.reset();
  if (report.kind == Report::Kind::kAbort) end(report.exit_status, 1s);
  if (report.kind != Report::Kind::kCard) return;
  process.card = report.card;
  process.card->host = process.card->incarnation = 0;
  if (++waiting_ == options_.ranks) admit_all();
}

void Launcher::admit_all() {
  waiting_ = 0;
  std::vector<Card> cards(options_.ranks);
  for (const auto& [pid, process] : processes_) cards[process.rank] = process.card.value_or(Card{});
  Roster roster(std::move(cards));
  for (const auto& [pid, process] : processes_)
    send_packet(process.control, bytes_of(Admission{.rank = process.rank, .job = roster.job()}), &roster.table());
}

void Launcher::on_signal(int signal) {
  if (signal == SIGCHLD) return reap();
  if (signal != SIGINT && signal != SIGTERM && signal != SIGHUP && signal != SIGQUIT) return;
  signal_all(signal);
  end(128 + signal, 2s);
}

void Launcher::reap() {
  int status = 0;
  for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG | __WNOTHREAD)) > 0;) {
    const auto process = processes_.extract(pid);
    if (!process) continue;
    const Rank rank = process.mapped().rank;
    kill(-pid, SIGKILL);
    guard_.set(rank, 0);
    output_.close(rank);
    if (hooks_.on_exit) hooks_.on_exit(rank, pid, status);
    if (status == 0 || exit_status_) continue;
    const int exit_status = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
    output_.say(fmt::format("rank {} ended with status {}", rank, exit_status));
    end(exit_status, settings_.grace);
  }
}

void Launcher::end(int exit_status, Duration grace) {
  if (exit_status_) return;
  exit_status_ = exit_status;
  grace_.set(grace, [this] { signal_all(SIGKILL); });
}

void Launcher::signal_all(int signal) {
  for (const auto& [pid, process] : processes_) kill(-pid, signal);
}

}  // namespace halyard
