#include "launcher/process/rank_process.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <map>

#include "base/proc.h"
#include "base/process_handle.h"
#include "bootstrap/sources.h"
#include "launcher/core/descriptors.h"
#include "launcher/process/exit_status.h"
#include "launcher/process/streams_of_process.h"
#include "launcher/process/thresholds.h"
#include "path/sockets.h"

namespace halyard::launcher {
namespace {

// For how long each thread of the process has waited for a core, in all.
std::map<pid_t, Duration> core_waits_of(pid_t process) {
  std::map<pid_t, Duration> waits;
  for (const pid_t thread : threads_of(process))
    if (const std::optional<ThreadTimes> times = times_of(thread)) waits[thread] = times->waited;
  return waits;
}

bool is_of_loading(const Report& report) {
  using enum Report::Kind;
  return report.kind == kLoaded || report.kind == kEnteringInit || report.kind == kUnloaded;
}

}  // namespace

RankProcess::RankProcess(Loop& loop, ProcessTree& tree, Rank rank, const Family& family, const Leftovers::Terms& terms,
                         Fd control, Listener& listener, ExitHandler on_exit)
    : loop_(loop),
      tree_(tree),
      rank_(rank),
      family_(family),
      terms_(terms),
      listener_(listener),
      on_exit_(std::move(on_exit)),
      control_(std::move(control)) {
  reports_.emplace(loop_, control_.get(), [this] { read_reports(); });
}

void RankProcess::read_reports() {
  while (reports_) {
    Report report;
    Fd attachment;
    pid_t sender = 0;  // its own idea of that is the same in every container
    errno = 0;
    if (receive_with_sender(control_, writable_bytes_of(report), attachment, sender, MSG_TRUNC) != sizeof report) {
      // A process that exits with an answer unread causes one reset, ahead of the reports that it left.
      if (errno == ECONNRESET) continue;
      if (errno == EAGAIN) return;
      if (errno == 0)  // it was of the wrong size, or else nobody is left to read this
        send_refusal(control_, Error(HALYARD_LAUNCH_FAILED, "halyard run belongs to another version of Halyard"));
      reports_.reset();
      return;
    }
    if (leftovers_ && !is_of_loading(report)) continue;  // nothing joins for a rank that has exited
    if (report.kind == Report::Kind::kEndpoint || report.kind == Report::Kind::kLoaded)
      attachment = received_process(std::move(attachment), sender);
    if (report.kind == Report::Kind::kEndpoint) adopt(attachment);
    if (report.kind == Report::Kind::kLoaded && stage_ == Stage::kOutside)
      predecessors_.on_loaded(sender, kept_copy(attachment), report.step != 0);
    note(report, sender);
    listener_.on_report(*this, report, std::move(attachment), now());
  }
}

void RankProcess::note(const Report& report, pid_t sender) {
  switch (report.kind) {
    case Report::Kind::kStarting:
      return note_start(sender);
    case Report::Kind::kEndpoint:
      application_ = report;
      stage_ = Stage::kWaiting;
      return;
    case Report::Kind::kInitialized:
      stage_ = Stage::kWorking;
      if (will_rejoin_) rejoin_ = Rejoin::kPromised;
      if (stop_poller_.pending()) stop_.cancel();
      return stop_poller_.cancel();
    case Report::Kind::kFinalized:
      stage_ = Stage::kOutside;
      rejoin_ = Rejoin::kNever;
      finalized_pid_ = member_pid_;
      return;
    case Report::Kind::kRejoining:
      stage_ = Stage::kOutside;
      rejoin_ = Rejoin::kBetween;
      keeps_checkpoints_ = false;
      open_loops_ = 0;
      return;
    case Report::Kind::kExiting:
      for (WrappedMember& earlier : overtaken_)
        if (earlier.pid == sender) earlier.exit_status = report.exit_status;
      if (sender != member_pid_) return;
      member_exit_status_ = report.exit_status;
      if (wrapped_) wrapped_->exit_status = report.exit_status;
      return;
    case Report::Kind::kUnloaded:
      return predecessors_.on_exiting(sender, report.exit_status);
    case Report::Kind::kEnteringInit:
      return predecessors_.on_entering_init(sender);
    case Report::Kind::kAbort:
      if (report.exit_status == 0) note_quitter(sender);
      return;
    case Report::Kind::kExitingUnfinalized:
      has_deserted_a_loop_ |= open_loops_ > 0;
      return;
    case Report::Kind::kLoopBegun:
      ++open_loops_;
      return;
    case Report::Kind::kLoopEnded:
      open_loops_ -= open_loops_ > 0;
      return;
    case Report::Kind::kCheckpointing:
      keeps_checkpoints_ = true;
      loop_threads_.insert(report.step);
      return;
    case Report::Kind::kHeldUp:
      held_up_by_ = report.step;
      return;
    case Report::Kind::kStanding:
      stands_for_ = report.step;
      return;
    default:
      has_started_alone_ |= report.kind == Report::Kind::kAlone;
      is_resilient_ |= report.kind == Report::Kind::kResilient;
      will_rejoin_ |= report.kind == Report::Kind::kWillRejoin;
  }
}

void RankProcess::note_start(pid_t member) {
  if (wrapped_ && wrapped_->pid != member) {  // the wrapper has gone on to another program
    if (member_has_finalized() && member_ && !has_exited(member_)) {
      member_exit_.reset();
      overtaken_.push_back({.pid = member_pid_, .exit_status = member_exit_status_, .pidfd = std::move(member_)});
      wrapped_.reset();
    }
    ask_kernel_about_member();  // only now, since it may end at any moment
    conclude_wrapped_member();
  }
  conclude_overtaken_members(false);
  if (member != pid_) wrapped_ = {.pid = member};
  if (std::exchange(member_pid_, member) != member) {
    is_resilient_ = false;
    member_exit_status_.reset();
  }
  reached_init_ = true;
  will_rejoin_ = false;
  const bool has_lost_a_run = unannounced_.was_earlier_run_killed(member);
  if (!predecessors_.was_any_killed_before(member) && !has_lost_a_run) return;
  conclude({member}, false);
  kill();
}

void RankProcess::welcome(const Welcome& welcome, const Fd& table, const Fd& page) {
  if (welcome.kind == Welcome::Kind::kAdmission) {
    send_packet(control_, bytes_of(welcome));
  } else {
    send_packet(control_, bytes_of(welcome), &table);
    send_packet(control_, bytes_of(welcome), &page);
  }
  if (welcome.kind == Welcome::Kind::kEarly) return;
  stage_ = Stage::kWelcomed;
  if (rejoin_ == Rejoin::kEntering) rejoin_ = Rejoin::kPromised;
  has_deserted_a_loop_ |= std::exchange(open_loops_, 0) > 0 && !has_finalized();
  finalized_pid_ = 0;
  keeps_checkpoints_ = has_outlived_program_ = false;
  if (is_in_long_stop_) stop_.set(0s, [this] { listener_.on_long_stop(*this); });  // only now do others wait for it
}

void RankProcess::refuse(const Error& error) {
  if (stage_ == Stage::kWaiting) stage_ = Stage::kOutside;
  send_refusal(control_, error);
}

// A member that the launcher has killed did not fail by itself. One that has aborted with 0 has given its status.
void RankProcess::conclude(const WrappedMember& member, bool had_finalized) {
  std::optional<int> status = member.exit_status;
  if (const std::optional<int> known = member.wait_status)
    status = WIFEXITED(*known) ? std::optional(WEXITSTATUS(*known)) : std::nullopt;
  if (member.pid == quitter_ && (status || !member.wait_status || was_aborter_killed_)) status = 0;
  if (status != 0 && !member_failure_ && !killed()) member_failure_ = {status, had_finalized};
  has_outlived_program_ |= status == 0 && member.pid == member_pid_;
}

void RankProcess::conclude_wrapped_member() {
  if (wrapped_) conclude(*wrapped_, member_has_finalized());
  wrapped_.reset();
}

// One that still runs when the rank is over is killed with it.
void RankProcess::conclude_overtaken_members(bool is_rank_over) {
  std::erase_if(overtaken_, [&](const WrappedMember& each) {
    const bool is_gone = has_exited(each.pidfd);
    if (is_gone) conclude({each.pid, each.exit_status, wait_status_of(each.pidfd)}, true);
    if (!is_gone && is_rank_over) conclude({each.pid}, true);
    return is_gone || is_rank_over;
  });
}

// One that calls _exit does not say so, and one that has called exit may yet be killed while it flushes its files.
void RankProcess::ask_kernel_about_member() {
  if (member_ && wrapped_ && wrapped_->pid == watched_pid_) wrapped_->wait_status = wait_status_of(member_);
}

// Where descriptors are short the member goes unwatched. It still dies with its process group.
void RankProcess::adopt(const Fd& member) {
  watched_pid_ = member_pid_;
  member_exit_.reset();
  member_ = kept_copy(member);
  if (member_ && signals_its_exit(member_))
    member_exit_.emplace(loop_, member_.get(), [this] { member_exited(); });
  else if (member_)
    member_poller_.set(kGroupCheck, [this] { poll_for_member_exit(); });
}

// Where the kernel has no pidfd.
void RankProcess::poll_for_member_exit() {
  if (!member_ || member_exit_) return;
  if (has_exited(member_)) return member_exited();
  member_poller_.set(kGroupCheck, [this] { poll_for_member_exit(); });
}

void RankProcess::member_exited() {
  member_exit_.reset();
  ask_kernel_about_member();
  member_ = {};
  const pid_t ended = watched_pid_;
  read_reports();
  // The wrapper may have started another, which says so some time before it can be watched, or have become one by exec.
  if (member_ || (member_pid_ != ended && !wait_status_)) return;
  conclude_wrapped_member();
  conclude_overtaken_members(wait_status_.has_value());
  listener_.on_member_exit(*this);
  stage_ = Stage::kOutside;
  rejoin_ = Rejoin::kNever;
  if (!wait_status_) return;
  // Whatever the rank has left is in its group, or else has most likely inherited its socket.
  if (!has_succeeded_so_far() || family_.group == 0 || (!reports_ && ::kill(-family_.group, 0) != 0)) return finish();
  leftovers_.emplace(family_, terms_, !reached_init_, now());
  look_at_leftovers();
}

bool RankProcess::has_succeeded_so_far() {
  if (wait_status_ != 0 || member_failure_) return false;
  if (const std::optional<Predecessors::Failure> failure = predecessors_.failure(); failure && !killed())
    member_failure_ = {failure->exit_status, false};
  return !member_failure_;
}

void RankProcess::look_at_leftovers() {
  const Leftovers::State state = leftovers_.value().look(tree_, now());
  if (state == Leftovers::State::kAwaited && !killed())
    return group_poller_.set(leftovers_->time_to_next_look(), [this] { look_at_leftovers(); });
  read_reports();
  if (state == Leftovers::State::kUnfinished)
    unfinished_work_ = fmt::format(
        "has exited, but its filter '{}' has not finished within HALYARD_STARTUP_TIMEOUT; have the script wait for it",
        leftovers_->name());
  if (state == Leftovers::State::kAwaited && leftovers_->is_any_in_group())
    unfinished_work_ = "was killed while processes that it had started were still running";
  if (predecessors_.is_any_left_running())
    unfinished_work_ = "has exited while its program was still running; have its wrapper wait for that";
  has_succeeded_so_far();
  finish();
}

void RankProcess::finish() {
  kill_leftovers(wait_status_.value());
  const ExitHandler on_exit = on_exit_;  // a copy, since it may destroy this object
  on_exit(*this, wait_status_.value());
}

void RankProcess::note_quitter(pid_t pid) {
  quitter_ = pid;
  predecessors_.forget(pid);
}

// MPI does not say which process has called, and that one never exits by itself.
void RankProcess::note_mpi_abort_with_0() {
  if (uses_mpi_library(pid_)) return;
  tree_.forget();
  const std::vector<pid_t>& all = tree_.processes_of(family_);
  const auto caller = std::ranges::find_if(all, uses_mpi_library);
  if (caller == all.end()) return;
  note_quitter(*caller);
  is_aborter_inside_mpi_ = true;
}

void RankProcess::kill_aborter_at(Time deadline) {
  aborter_killer_.set(deadline - now(), [this] {
    if (!is_aborter_running()) return;
    was_aborter_killed_ = true;
    ::kill(quitter_, SIGKILL);
  });
}

bool RankProcess::is_aborter_running() const {
  return quitter_ != 0 && kernel_status_of(quitter_).value_or(KernelStatus{.state = 'Z'}).state != 'Z';
}

// The two steps give a launcher that was itself stopped one pass of its loop, in which to learn that the child
// has been continued.
void RankProcess::time_stop(Duration limit) {
  short_stop_until_ = now() + limit;
  is_in_long_stop_ = false;
  if (limit == 0s) return stop_.cancel();
  stop_.set(limit, [this] {
    const bool is_in_init = stage_ == Stage::kWaiting || stage_ == Stage::kWelcomed;
    stop_.set(is_in_init ? kVerdictHeadStartInInit : kVerdictHeadStart, [this] {
      is_in_long_stop_ = true;
      listener_.on_long_stop(*this);
    });
  });
}

void RankProcess::time_stops_until_joined(Duration limit) {
  if (member_pid_ != pid_) poll_for_stop(limit, false);
}

bool RankProcess::is_stopped() const { return kernel_status_of(member_pid_).value_or(KernelStatus{}).state == 'T'; }

void RankProcess::poll_for_stop(Duration limit, bool was_stopped) {
  const bool stopped = is_stopped();
  if (stopped != was_stopped) time_stop(stopped ? limit : 0s);
  stop_poller_.set(kStopCheck, [=, this] { poll_for_stop(limit, stopped); });
}

void RankProcess::limit_wait_for_wrapper() {
  if (!wrapper_deadline_.pending())
    wrapper_deadline_.set(kForWrapperToExit, [this] { listener_.on_lingering_wrapper(*this); });
}

void RankProcess::exited(int wait_status) {
  stop_.cancel();
  read_reports();
  poll_for_member_exit();
  // A program that has not joined has its grace too, when the launcher's signal has ended only its wrapper.
  const bool is_member = reached_init_ && member_pid_ == pid_;
  if (was_asked_to_end_ && WIFSIGNALED(wait_status) && !is_member && !member_ && !killed() &&
      tree_.is_group_running(family_))
    return group_poller_.set(kGroupCheck, [=, this] { exited(wait_status); });
  if (member_ && is_resilient_ && WIFSIGNALED(wait_status) && WTERMSIG(wait_status) == SIGTERM) {
    wrapper_deadline_.set(kForSignalToLauncher, [this] {
      if (!expects_sigterm_) signal(SIGKILL);
    });
  } else if (wait_status != 0 || (member_ && !has_exited(member_))) {
    if (!member_ || !was_asked_to_end_) kill_leftovers(wait_status);  // or else it has its grace, as with no wrapper
  }
  wait_status_ = wait_status;
  if (!member_) member_exited();
}

// A rank that succeeds may mean to leave a daemon in another group.
void RankProcess::kill_leftovers(int wait_status) {
  if (family_.group == 0) return;
  if (wait_status == 0 && !member_ && !member_failure_ && unfinished_work_.empty())
    ::kill(-family_.group, SIGKILL);
  else
    signal(SIGKILL);
  family_.group = 0;
}

void RankProcess::signal(int number) {
  if (number == SIGKILL || number == SIGSTOP || number == SIGCONT) {
    tree_.signal(family_, number);
    if (member_) signal_process(member_, number);
    return;
  }
  const pid_t member = member_ ? pid_of(member_) : 0;
  const bool is_news = number == SIGUSR1 || number == SIGUSR2;
  if (is_news && !(reached_init_ && member_pid_ == pid_) && tree_.notify(member, family_, number)) return;
  was_asked_to_end_ |= number != 0 && !is_news;
  if (family_.group != 0) ::kill(-family_.group, number);
  // A wrapper that has made that group, as `timeout` does, would pass the signal on once more.
  if (member > 0 && getpgid(member) != pid_) tree_.signal_from(member, family_, number);
}

void RankProcess::look_for_programs() {
  if (stage_ == Stage::kOutside && !wait_status_ && !(reached_init_ && member_pid_ == pid_)) unannounced_.look(pid_);
}

void RankProcess::check_for_core_dump() {
  if (core_signal_ != 0 || wait_status_) return;
  dump_seen_at_ = now();
  core_signal_ = signal_being_dumped(member_pid());
  if (core_signal_ != 0) listener_.on_core_dump(*this);
}

void RankProcess::kill() {
  if (const int signal = wait_status_ ? 0 : signal_being_dumped(member_pid()); signal != 0) {
    core_signal_ = signal;
    return killer_.set(kCoreDumpCheck, [this] { kill(); });  // a wrapper may outlive the dump
  }
  killed_at_ = std::min(killed_at_, now());
  if (!leftovers_) return signal(SIGKILL);
  group_poller_.set(0s, [this] { look_at_leftovers(); });
}

void RankProcess::kill_at(Time deadline) {
  if (std::exchange(deadline_, deadline) == deadline) return;
  if (deadline == kNever) return deadline_timer_.cancel();
  deadline_timer_.set(deadline - now(), [this] { kill(); });
}

// On an overloaded machine the process may hardly have run since its verdict, and so has not seen the error yet.
void RankProcess::kill_soon() {
  if (killer_.pending()) return;
  killer_.set(kTimeToReportError, [this, before = core_waits_of(member_pid())]() mutable {
    Duration waited{};
    for (const auto& [thread, total] : core_waits_of(member_pid())) waited += total - before[thread];
    if (wait_status_ || waited < kStarvedFor) return kill();
    killer_.set(kMoreTimeToReportError, [this] { kill(); });
  });
}

}  // namespace halyard::launcher
