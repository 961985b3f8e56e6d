#include "launcher/local_ranks.h"

#include <sys/wait.h>

#include "launcher/thresholds.h"

namespace halyard::launcher {

LocalRanks::LocalRanks(Loop& loop, const Parts& parts, const Settings& settings, Listener& listener)
    : loop_(loop), parts_(parts), settings_(settings), listener_(listener) {
  look_for_core_dumps(0);
}

// The kernel tells nobody that a dump has begun, and reports the exit only when it has ended, which can take minutes.
void LocalRanks::look_for_core_dumps(Rank from) {
  auto next = processes_.lower_bound(from);
  for (size_t count = 0; count < kRanksPerCoreDumpCheck && next != processes_.end(); ++count) {
    RankProcess& process = next++->second;
    process.check_for_core_dump();
    if (process.dumping_for() > settings_.startup_timeout / kCoreDumpShareOfStartup) set_aside(process);
  }
  from = next == processes_.end() ? 0 : next->first;
  core_dump_check_.set(kCoreDumpCheck, [this, from] { look_for_core_dumps(from); });
}

// The rank counts as having exited, so that its replacement can join before the job gives it up. The dump goes on.
void LocalRanks::set_aside(RankProcess& process) {
  dumping_.insert(processes_.extract(process.rank()));
  conclude(process, process.core_signal());
  process.dismiss();
}

void LocalRanks::start(Rank rank) {
  queue_.push_back(rank);
  starter_.set(0s, [this] { start_some(); });
}

void LocalRanks::start_some() {
  std::vector<Rank> batch;
  for (auto rank = queue_.begin(); rank != queue_.end() && batch.size() < Spawner::kBatch;) {
    if (processes_.contains(*rank)) {
      ++rank;
    } else {
      batch.push_back(*rank);
      rank = queue_.erase(rank);
    }
  }
  if (batch.empty()) return;
  if (!queue_.empty()) starter_.set(0s, [this] { start_some(); });
  try {
    const int input = std::ranges::count(batch, 0) > 0 ? parts_.input.open_for_rank_0() : -1;
    for (Spawned& spawned : parts_.spawner.spawn(batch, input)) adopt(spawned);
  } catch (const Error& error) {
    for (const Rank rank : batch)
      if (!processes_.contains(rank)) listener_.on_start_failed(rank, error.what());
  }
}

void LocalRanks::adopt(Spawned& spawned) {
  const Rank rank = spawned.rank;
  if (!spawned.failure.empty()) return listener_.on_start_failed(rank, spawned.failure);
  parts_.orphan_killer.set(rank, spawned.pid);
  children_[spawned.pid] = &processes_
                                .try_emplace(rank, loop_, rank, spawned.pid, std::move(spawned.control),
                                             static_cast<RankProcess::Listener&>(*this))
                                .first->second;
  parts_.output.open(rank, Stream::kOut, std::move(spawned.out));
  parts_.output.open(rank, Stream::kError, std::move(spawned.error));
  parts_.pmi.open(rank, std::move(spawned.pmi));
  if (parts_.hooks.on_start) parts_.hooks.on_start(rank, spawned.pid);
}

// Only this thread's children, so that the caller's other threads can have their own.
void LocalRanks::reap() {
  int status = 0;
  for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG | WUNTRACED | WCONTINUED | __WNOTHREAD)) > 0;) {
    const auto child = children_.find(pid);
    if (child == children_.end()) continue;
    RankProcess& process = *child->second;
    if (WIFSTOPPED(status) || WIFCONTINUED(status)) {
      process.time_stop(WIFSTOPPED(status) ? settings_.failure_timeout : 0s);
    } else {
      children_.erase(child);
      if (lone_ranks_.take(pid)) process.note_started_alone();
      process.exited(status);
    }
  }
}

void LocalRanks::on_report(RankProcess& process, const Report& report, const Fd& attachment) {
  if (report.kind == Report::Kind::kEndpoint && attachment) parts_.orphan_killer.set_member(process.rank(), attachment);
  listener_.on_report(process, report, attachment);
}

void LocalRanks::on_exit(RankProcess& process, int wait_status) {
  if (std::erase_if(dumping_, [&](const auto& entry) { return &entry.second == &process; }) > 0) return;
  const auto owner = processes_.extract(process.rank());
  conclude(process, wait_status);
}

void LocalRanks::conclude(RankProcess& process, int wait_status) {
  const Rank rank = process.rank();
  parts_.orphan_killer.set(rank, 0);
  parts_.output.close(rank);
  const PmiServer::Use pmi = parts_.pmi.close(rank);
  if (parts_.hooks.on_exit) parts_.hooks.on_exit(rank, process.pid(), wait_status);
  if (!queue_.empty()) starter_.set(0s, [this] { start_some(); });
  listener_.on_exit(process, wait_status, pmi);
}

void LocalRanks::signal_all(int signal) const {
  for (const auto& [rank, process] : processes_) process.signal(signal);
}

void LocalRanks::kill_all() {
  for (auto& [rank, process] : processes_) process.kill();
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

}  // namespace halyard::launcher
