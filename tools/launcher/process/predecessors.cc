#include "launcher/process/predecessors.h"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "base/process_handle.h"
#include "launcher/process/exit_status.h"
#include "launcher/process/thresholds.h"

namespace halyard::launcher {

// One that has called exec loads the library again.
void Predecessors::on_loaded(pid_t pid, Fd pidfd, bool is_in_a_pipeline) {
  judge_the_ended();
  forget(pid);
  if (pidfd && programs_.size() < kMostPredecessors) programs_.push_back({pid, std::move(pidfd), is_in_a_pipeline});
}

void Predecessors::on_entering_init(pid_t pid) {
  has_any_entered_init_ = true;
  for (Program& each : programs_) each.has_entered_init |= each.pid == pid;
}

void Predecessors::on_exiting(pid_t pid, int exit_status) {
  for (Program& each : programs_)
    if (each.pid == pid) each.exit_status = exit_status;
}

void Predecessors::forget(pid_t pid) {
  std::erase_if(programs_, [&](const Program& each) { return each.pid == pid; });
}

bool Predecessors::was_any_killed_before(pid_t member) {
  has_any_entered_init_ = true;
  forget(member);
  judge_the_ended();
  programs_.clear();
  return was_any_killed_;
}

std::optional<Predecessors::Failure> Predecessors::failure() {
  judge_the_ended();
  if (failure_) return failure_;
  if (latest_status_ != 0 && !has_any_entered_init_) return Failure{latest_status_};
  return std::nullopt;
}

bool Predecessors::is_any_left_running() {
  judge_the_ended();
  return std::ranges::any_of(programs_,
                             [&](const Program& each) { return each.has_entered_init || !has_any_entered_init_; });
}

void Predecessors::judge_the_ended() {
  std::erase_if(programs_, [&](const Program& each) {
    const bool has_ended = has_exited(each.pidfd);
    if (has_ended) judge(each);
    return has_ended;
  });
}

// SIGPIPE only says that the script has read enough.
void Predecessors::judge(const Program& program) {
  const int by_its_word = program.exit_status ? W_EXITCODE(*program.exit_status, 0) : SIGKILL;
  const int status = wait_status_of(program.pidfd).value_or(by_its_word);
  const bool was_killed = WIFSIGNALED(status) && WTERMSIG(status) != SIGPIPE;
  const bool is_ranks_own = program.has_entered_init || program.is_in_a_pipeline;
  const bool may_be_meant = has_any_entered_init_ && !is_ranks_own && WTERMSIG(status) == SIGTERM;
  was_any_killed_ |= was_killed;
  latest_status_ = WIFEXITED(status) ? WEXITSTATUS(status) : 0;
  if (!failure_ && was_killed && !may_be_meant) failure_ = Failure{};
  if (!failure_ && latest_status_ != 0 && is_ranks_own) failure_ = Failure{latest_status_};
}

}  // namespace halyard::launcher
