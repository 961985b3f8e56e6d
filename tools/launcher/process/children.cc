#include "launcher/process/children.h"

#include <sys/ptrace.h>
#include <sys/wait.h>

#include "base/proc.h"
#include "launcher/process/pmix_protocol.h"

namespace halyard::launcher {

void Children::add(RankProcess& process) {
  unreaped_[process.pid()] = &process;
  if (freed_slots_.empty()) freed_slots_.push_back(slots_.size());
  slots_[&process] = freed_slots_.back();
  orphan_killer_.set(freed_slots_.back(), process.family());
  freed_slots_.pop_back();
}

void Children::add_member(const RankProcess& process, const Fd& pidfd) {
  if (const auto slot = slots_.find(&process); slot != slots_.end()) orphan_killer_.set_member(slot->second, pidfd);
}

void Children::show_log(const RankProcess& process, const Fd& file) {
  if (const auto slot = slots_.find(&process); slot != slots_.end()) orphan_killer_.set_log(slot->second, file);
}

void Children::release(const RankProcess& process) {
  freed_slots_.push_back(slots_.extract(&process).mapped());
  orphan_killer_.set(freed_slots_.back(), {});
}

void Children::abandon(const RankProcess& process) {
  std::erase_if(unreaped_, [&](const auto& each) { return each.second == &process; });
  if (const auto status = kernel_status_of(process.member_pid()))
    abandoned_[process.member_pid()] = status->start_ticks;
}

// A wrapped one is not this process's child. A zombie's other threads may be the ones that are stuck.
size_t Children::count_abandoned() {
  std::erase_if(abandoned_, [](const auto& each) {
    const std::optional<KernelStatus> status = kernel_status_of(each.first);
    return !status || status->start_ticks != each.second || (status->state == 'Z' && threads_of(each.first).size() < 2);
  });
  return abandoned_.size();
}

// Only this thread's children, so that the caller's other threads can have their own.
void Children::reap() {
  std::vector<std::pair<RankProcess*, int>> ended;
  int status = 0;
  for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG | WUNTRACED | WCONTINUED | __WNOTHREAD)) > 0;) {
    // No detector watches that server, and MPI would wait for it for ever.
    if (WIFSTOPPED(status) && kernel_status_of(pid).value_or(KernelStatus{}).name == pmix::kServerName)
      kill(pid, SIGCONT);
    const auto child = unreaped_.find(pid);
    const bool is_frozen = WIFSTOPPED(status) && status >> 16 == PTRACE_EVENT_STOP;
    if (child == unreaped_.end() || is_frozen) continue;
    RankProcess& process = *child->second;
    if (WIFSTOPPED(status) || WIFCONTINUED(status)) {
      process.time_stop(WIFSTOPPED(status) ? process.longest_stop(settings_.failure_timeout) : 0s);
    } else {
      unreaped_.erase(child);
      if (lone_ranks_.take(pid)) process.note_started_alone();
      if (lone_ranks_.take(pid, LoneRanks::Note::kRefused)) process.note_refused_program();
      if (const auto slot = slots_.find(&process); slot != slots_.end() && orphan_killer_.has_killed(slot->second))
        process.note_killed_by_guard();
      ended.emplace_back(&process, status);
    }
  }
  tree_.forget();  // they may have left orphans
  for (const auto& [process, wait_status] : ended) process->exited(wait_status);
}

}  // namespace halyard::launcher
