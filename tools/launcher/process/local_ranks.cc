#include "launcher/process/local_ranks.h"

#include <csignal>

#include "launcher/process/streams_of_process.h"
#include "launcher/process/tcp_sockets.h"
#include "launcher/process/thresholds.h"

namespace halyard::launcher {

LocalRanks::LocalRanks(Loop& loop, const Parts& parts, const Settings& settings, Listener& listener,
                       std::optional<LocalTask> task)
    : loop_(loop), parts_(parts), settings_(settings), listener_(listener), task_(std::move(task)) {
  look_for_core_dumps(0);
}

// The kernel tells nobody that a dump has begun, and reports the exit only when it has ended, which can take minutes.
void LocalRanks::look_for_core_dumps(Rank from) {
  auto next = processes_.lower_bound(from);
  for (size_t count = 0; count < kRanksPerCoreDumpCheck && next != processes_.end(); ++count) {
    RankProcess& process = next++->second;
    refuse_lone_mpi(process);
    process.check_for_core_dump();
    process.look_for_programs();
    if (is_in_mpi(process.rank()) && process.has_lost_a_program()) listener_.on_mpi_deserted(process.rank());
    const Duration patience = settings_.startup_timeout / kCoreDumpShareOfStartup;
    if (process.dumping_for() > patience)
      set_aside(process);
    else if (process.dying_for() > std::max(patience, kLeastTimeToDie))
      abandon(process);
  }
  from = next == processes_.end() ? 0 : next->first;
  core_dump_check_.set(kCoreDumpCheck, [this, from] { look_for_core_dumps(from); });
}

void LocalRanks::refuse_lone_mpi(const RankProcess& process) {
  if (parts_.output.take_lone_mpi(process.pid())) listener_.on_start_failed(process.rank(), kLoneMpiReason);
}

// The rank counts as having exited, so that the next incarnation can start. The dump goes on.
void LocalRanks::set_aside(RankProcess& process) {
  dumping_.insert(processes_.extract(process.rank()));
  conclude(process, process.core_signal());
  process.kill();
}

// It has been killed inside a call that no signal ends, and will never run another instruction of its own.
void LocalRanks::abandon(RankProcess& process) {
  parts_.output.say(fmt::format(
      "warning: rank {} (pid {}) was killed, but is stuck in the kernel and is left behind; check this host's disks",
      process.rank(), process.member_pid()));
  parts_.children.abandon(process);
  on_exit(process, SIGKILL);
}

void LocalRanks::start(Rank rank) {
  queue_.push_back(rank);
  starter_.set(0s, [this] { start_some(); });
}

void LocalRanks::start_some() {
  const auto end = queue_.begin() + std::min<ptrdiff_t>(std::ssize(queue_), Spawner::kBatch);
  const std::vector<Rank> batch(queue_.begin(), end);
  queue_.erase(queue_.begin(), end);
  if (batch.empty()) return;
  if (!queue_.empty()) starter_.set(0s, [this] { start_some(); });
  try {
    const bool has_reader = !task_ && std::ranges::count(batch, 0) > 0;
    const int input = has_reader ? parts_.input.open_for_rank_0([this] { listener_.on_input_unavailable(); }) : -1;
    if (has_reader && input < 0) return listener_.on_input_unavailable();
    for (Spawned& spawned : parts_.spawner.spawn(batch, input, task_, pmix()))
      adopt(spawned, spawned.rank == 0 && has_reader ? pipe_of(getpid(), input) : 0);
  } catch (const Error& error) {
    for (const Rank rank : batch)
      if (!processes_.contains(rank)) listener_.on_start_failed(rank, error.what());
  }
}

void LocalRanks::adopt(Spawned& spawned, ino_t input) {
  const Rank rank = spawned.rank;
  if (!spawned.failure.empty()) return listener_.on_start_failed(rank, spawned.failure);
  const Leftovers::Terms terms{std::max(settings_.grace, kAfterAbort), settings_.startup_timeout, input};
  const auto on_its_exit = std::bind_front(&LocalRanks::on_exit, this);
  parts_.children.add(processes_
                          .try_emplace(rank, loop_, parts_.children.tree(), rank, Family{spawned.pid, spawned.mark},
                                       terms, std::move(spawned.control), listener_, on_its_exit)
                          .first->second);
  const std::optional<uint32_t> task = task_ ? std::optional(task_->number) : std::nullopt;
  parts_.output.open({rank, Stream::kOut, spawned.pid}, std::move(spawned.out), task);
  parts_.output.open({rank, Stream::kError, spawned.pid}, std::move(spawned.error), task);
  pmi_.open(rank, std::move(spawned.pmi));
  if (parts_.hooks.on_start) parts_.hooks.on_start(rank, spawned.pid);
}

void LocalRanks::on_exit(RankProcess& process, int wait_status) {
  if (std::erase_if(dumping_, [&](const auto& entry) { return &entry.second == &process; }) > 0) return;
  const auto owner = processes_.extract(process.rank());
  conclude(process, wait_status);
}

void LocalRanks::conclude(RankProcess& process, int wait_status) {
  const Rank rank = process.rank();
  parts_.children.release(process);
  parts_.output.close(rank, process.pid());
  if (parts_.output.take_lone_rank(process.pid())) process.note_started_alone();
  if (const std::string name = process.killed_leftover(); !name.empty())
    parts_.output.say_once("leftover", fmt::format("note: rank {} has left '{}' running, which is killed; a script "
                                                   "must wait for any process that is to finish",
                                                   rank, name));
  refuse_lone_mpi(process);
  const PmiServer::Use pmi = std::max(pmi_.close(rank), pmix().close(rank));
  if (parts_.hooks.on_exit) parts_.hooks.on_exit(rank, process.pid(), wait_status);
  listener_.on_exit(process, wait_status, pmi);
}

void LocalRanks::signal_all(int signal) {
  for (auto& [rank, process] : processes_) process.signal(signal);
}

void LocalRanks::cut_core_dumps_short() {
  for (auto& [rank, process] : processes_)
    if (process.core_signal() != 0) process.signal(SIGKILL);
  for (auto& [rank, process] : dumping_) process.signal(SIGKILL);
}

RankProcess* LocalRanks::find(Rank rank) {
  const auto found = processes_.find(rank);
  return found == processes_.end() ? nullptr : &found->second;
}

std::set<ino_t> LocalRanks::sockets() const {
  std::vector<pid_t> pids;
  for (const auto& [rank, process] : processes()) pids.push_back(process.pid());
  return sockets_of(std::move(pids));
}

}  // namespace halyard::launcher
