#include "launcher/rank_process.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "launcher/descriptors.h"

namespace halyard::launcher {
namespace {

constexpr Duration kTimeToReportError = 500ms;
constexpr Duration kVerdictsHeadStart = 1500ms;

}  // namespace

RankProcess::RankProcess(Loop& loop, Rank rank, pid_t pid, Fd control, Listener& listener)
    : loop_(loop), rank_(rank), pid_(pid), listener_(listener), control_(std::move(control)) {
  reports_.emplace(loop_, control_.get(), [this] { hear(); });
}

void RankProcess::hear() {
  while (reports_) {
    Report report;
    Fd attachment;
    errno = 0;
    if (!receive_packet(control_, writable_bytes_of(report), attachment)) {
      // A process that exits with an answer unread causes one reset, ahead of the reports that it left.
      if (errno == ECONNRESET) continue;
      if (errno != EAGAIN) reports_.reset();
      return;
    }
    if (report.kind == Report::Kind::kEndpoint) adopt(attachment);
    listener_.on_report(*this, report, attachment);
  }
}

// Where descriptors are short it goes unwatched, and still dies with its process group.
void RankProcess::adopt(const Fd& member) {
  member_exit_.reset();
  member_ = member ? Fd(fcntl(member.get(), F_DUPFD_CLOEXEC, kFirstKeptDescriptor)) : Fd();
  if (member_ && member_.get() + size_t{kFirstKeptDescriptor} > descriptor_limit()) member_ = {};
  if (member_) member_exit_.emplace(loop_, member_.get(), [this] { member_exited(); });
}

void RankProcess::member_exited() {
  member_exit_.reset();
  member_ = {};
  hear();
  if (member_) return;  // the wrapper has started another
  listener_.on_member_exit(*this);
  if (wait_status_) listener_.on_exit(*this, *wait_status_);
}

// The two steps give a launcher that was itself stopped a turn in which to learn that the child has gone on.
void RankProcess::time_stop(Duration limit) {
  if (limit == 0s) return stop_.cancel();
  stop_.set(limit, [this] { stop_.set(kVerdictsHeadStart, [this] { listener_.on_long_stop(*this); }); });
}

void RankProcess::exited(int wait_status) {
  stop_.cancel();
  hear();
  signal(SIGKILL);  // whatever it left behind
  wait_status_ = wait_status;
  if (!member_) member_exited();
}

void RankProcess::signal(int number) const {
  if (!wait_status_) ::kill(-pid_, number);
  // The member may have left the group. If it has not, it must not get a signal that it can count twice.
  if (member_ && number == SIGKILL) syscall(SYS_pidfd_send_signal, member_.get(), SIGKILL, nullptr, 0);
}

void RankProcess::kill() {
  killed_ = true;
  signal(SIGKILL);
}

void RankProcess::kill_soon() {
  if (!execution_.pending()) execution_.set(kTimeToReportError, [this] { kill(); });
}

}  // namespace halyard::launcher
