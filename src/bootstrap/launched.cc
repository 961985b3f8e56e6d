// A rank of `halyard run`.
#include <fcntl.h>
#include <poll.h>
#include <stdio_ext.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>

#include "base/proc.h"
#include "bootstrap/control.h"
#include "bootstrap/report_queue.h"
#include "bootstrap/sources.h"
#include "path/interfaces.h"
#include "path/sockets.h"

namespace halyard {
namespace {

constexpr Duration kLauncherTimeout = 1s;        // for one that is busy or stopped
constexpr Duration kForAnAbortToSpread = 500ms;  // half of what the launcher then leaves this process

// The inherited descriptor stays open, so that a start-up that failed can be tried again.
Fd borrow(int control) {
  int type = 0;
  socklen_t size = sizeof type;
  if (getsockopt(control, SOL_SOCKET, SO_TYPE, &type, &size) != 0 || type != SOCK_SEQPACKET)
    fail(HALYARD_LAUNCH_FAILED,
         "descriptor {}, which leads to halyard run, was closed before this program started; a wrapper must pass it "
         "on, and a program that is not a rank must not inherit HALYARD_LAUNCHER_FD",
         control);
  fcntl(control, F_SETFD, FD_CLOEXEC);
  return Fd::checked(fcntl(control, F_DUPFD_CLOEXEC, 0), "keep the socket to the launcher");
}

// The launcher sees only its own children exit. For a process inside a wrapper it needs a pidfd.
Fd pidfd_if_wrapped(const Fd& control) {
  if (is_under_valgrind()) return {};
  if (const pid_t launcher = peer_pid(control); launcher != 0 && launcher == getppid()) return {};
  return Fd(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
}

// The launcher cannot learn the exit status of a process that is not its child, so such a process sends it. One that
// ends without doing so has died. The socket is the inherited one, since the Bootstrap may be gone by then.
void report_exit_status_later(int control) {
  struct Reporter {
    pid_t owner = 0;
    int control = -1;
    ino_t socket = 0;
  };
  static Reporter reporter;
  struct stat facts {};
  fstat(control, &facts);
  if (std::exchange(reporter, {getpid(), control, facts.st_ino}).owner != 0) return;
  on_exit(
      [](int status, void*) {
        const Report report{.kind = Report::Kind::kExiting, .exit_status = status & 255};
        struct stat facts {};
        if (getpid() == reporter.owner && fstat(reporter.control, &facts) == 0 && facts.st_ino == reporter.socket)
          send(reporter.control, &report, sizeof report, MSG_DONTWAIT | MSG_NOSIGNAL);
      },
      nullptr);
}

// The C library flushes each line only to a terminal. A rank's output is a pipe to the launcher, so without this, what
// it has printed would be lost when it is killed. A program can still choose other buffering after halyard_init.
void flush_output_at_each_line() {
  static char* buffer = nullptr;  // never freed, since the stream uses it until the process has exited
  struct stat facts {};
  const bool is_pipe = fstat(STDOUT_FILENO, &facts) == 0 && S_ISFIFO(facts.st_mode);
  const bool flushes_already = __flbf(stdout) != 0 || __fbufsize(stdout) == 1;
  if (!is_pipe || flushes_already || buffer) return;
  buffer = new char[BUFSIZ];
  std::fflush(stdout);
  std::setvbuf(stdout, buffer, _IOLBF, BUFSIZ);
}

class Launched final : public Bootstrap {
 public:
  Launched(const Settings& settings, int control)
      : secret_(settings.secret), control_(borrow(control)), failure_timeout_(settings.failure_timeout) {
    report_reliably({.kind = Report::Kind::kStarting, .endpoint = {.pid = static_cast<uint32_t>(getpid())}});
    report_exit_status_later(control);
    flush_output_at_each_line();
    addresses_ = select_addresses(settings);
  }

  // The launcher has put its choice in HALYARD_INTERFACES.
  AddressList addresses() override { return addresses_; }

  Job exchange(const Endpoint& mine, Time deadline) override {
    const Fd self = pidfd_if_wrapped(control_);
    report_reliably({.kind = Report::Kind::kEndpoint,
                     .endpoint = mine,
                     .failure_timeout_ms = static_cast<uint32_t>(failure_timeout_ / 1ms)},
                    self ? &self : nullptr);
    const Welcome welcome = await_welcome(deadline);
    Job job{.id = welcome.job, .rank = welcome.rank, .secret = secret_, .replacement = welcome.replacement != 0};
    job.endpoints = {reinterpret_cast<const Endpoint*>(table_.data()), table_.size() / sizeof(Endpoint)};
    if (welcome.saw_exit) job.seen_exit = welcome.seen_exit;
    if (welcome.launcher_id != 0) job.machine = {welcome.host, welcome.launcher_id};
    job.was_suspended = [this] { return has_flag(rank_, kJobSuspended); };
    replaces_ranks_ = welcome.replaces_ranks != 0;
    check_ip_version(job, mine);
    return job;
  }

  bool replaces_ranks() const override { return replaces_ranks_; }

  // These are queued, since the failure detector must not wait for a stopped launcher.
  void report_joined(Rank rank, const Endpoint& endpoint) override {
    queue_.send({.kind = Report::Kind::kJoined, .rank = rank, .endpoint = endpoint});
  }
  void report_verdict(const Verdict& verdict) override {
    if (verdict.cause != HALYARD_CAUSE_LEFT) queue_.send({.kind = Report::Kind::kVerdict, .verdict = verdict});
  }
  void report_eviction(const Eviction& eviction) override {
    queue_.send({.kind = Report::Kind::kEviction, .eviction = eviction});
  }
  void report_milestone(Milestone milestone, uint64_t step) override {
    queue_.send({.kind = Report::Kind::kMilestone, .milestone = milestone, .step = step});
  }

  void report_page(const Fd& page) override { report_reliably({.kind = Report::Kind::kPage}, &page); }
  void report_evicted(const Verdict& reason) override {
    report_reliably({.kind = Report::Kind::kEvicted, .verdict = reason});
  }
  void report_finalized() override { report_reliably({.kind = Report::Kind::kFinalized}); }

  // A launcher that heard of this process's exit first would replace the ranks that fail because of it.
  void abort(int exit_status) override {
    report_reliably({.kind = Report::Kind::kAbort, .exit_status = exit_status});
    if (replaces_ranks_) await_socket(control_.get(), POLLIN, now() + kForAnAbortToSpread);
  }

  void report_checkpointing(bool saves_checkpoints) override {
    report_reliably({.kind = saves_checkpoints ? Report::Kind::kCheckpointing : Report::Kind::kNotCheckpointing});
  }
  bool move_requested() const override { return has_flag(rank_, kAskedToMove); }
  std::vector<Rank> ranks_to_move() const override {
    std::vector<Rank> ranks;
    if (!move_requested()) return ranks;
    for (Rank rank = 0; rank < static_cast<Rank>(flags_.size()); ++rank)
      if (has_flag(rank, kListedToMove)) ranks.push_back(rank);
    return ranks;
  }
  void report_ready_to_move() override { report_reliably({.kind = Report::Kind::kReadyToMove}); }

  void report_awaiting_replacement() override { queue_.send({.kind = Report::Kind::kAwaitingReplacement}); }
  bool given_up(Rank rank) const override { return has_flag(rank, kGivenUp); }
  void report_dependency_lost() override { report_reliably({.kind = Report::Kind::kDependencyLost}); }
  void report_subgroup() override { report_reliably({.kind = Report::Kind::kInSubgroup}); }
  void report_recovered() override { report_reliably({.kind = Report::Kind::kRecovered}); }
  void report_group_unreachable() override { report_reliably({.kind = Report::Kind::kGroupUnreachable}); }

 private:
  // The load pairs with the launcher's stores, so a rank that is asked to move sees the whole list.
  bool has_flag(Rank rank, uint8_t flag) const {
    return static_cast<size_t>(rank) < flags_.size() &&
           (reinterpret_cast<const RankFlags*>(flags_.data())[rank].load(std::memory_order_acquire) & flag) != 0;
  }

  void report_reliably(const Report& report, const Fd* attachment = nullptr) {
    if (attachment && send_packet(control_, bytes_of(report), attachment)) return;
    const Time deadline = now() + kLauncherTimeout;
    while (!send_packet(control_, bytes_of(report)) && errno == EAGAIN &&
           await_socket(control_.get(), POLLOUT, deadline))
      continue;
  }

  Welcome await_welcome(Time deadline) {
    if (!await_socket(control_.get(), POLLIN, deadline)) {
      report_reliably({.kind = Report::Kind::kOverdue});
      if (!await_socket(control_.get(), POLLIN, now() + kLauncherTimeout))
        fail(HALYARD_TIMED_OUT, "the launcher did not answer within HALYARD_STARTUP_TIMEOUT");
    }
    Welcome welcome;
    Fd table;
    if (!receive_packet(control_, writable_bytes_of(welcome), table))
      fail(HALYARD_LAUNCH_FAILED, "the launcher has gone, or belongs to another version of Halyard");
    welcome.reason.back() = 0;
    if (welcome.status == HALYARD_PEER_FAILED) throw Error(welcome.verdict);
    if (welcome.status != HALYARD_OK) throw Error(welcome.status, welcome.reason.data());
    if (!table) fail(HALYARD_NO_RESOURCES, "no descriptor is free for the table of ranks; raise ulimit -n");
    table_ = Mapping(table, Mapping::Access::kRead);
    table = {};
    Fd flags;
    if (!await_socket(control_.get(), POLLIN, std::max(deadline, now() + kLauncherTimeout)) ||
        !receive_packet(control_, writable_bytes_of(welcome), flags) || !flags)
      fail(HALYARD_LAUNCH_FAILED, "the launcher has gone, or belongs to another version of Halyard");
    flags_ = Mapping(flags, Mapping::Access::kRead);
    rank_ = welcome.rank;
    return welcome;
  }

  Secret secret_;
  AddressList addresses_;
  Fd control_;
  ReportQueue queue_{control_};
  Duration failure_timeout_;
  Mapping table_;
  Mapping flags_;
  Rank rank_ = kNoRank;
  bool replaces_ranks_ = false;
};

}  // namespace

std::unique_ptr<Bootstrap> open_launched(const Settings& settings, int control) {
  return std::make_unique<Launched>(settings, control);
}

}  // namespace halyard
