// A rank of `halyard run`.
#include <fcntl.h>
#include <poll.h>
#include <stdio_ext.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstdlib>

#include "base/proc.h"
#include "bootstrap/abort_notice.h"
#include "bootstrap/control.h"
#include "bootstrap/report_queue.h"
#include "bootstrap/sources.h"
#include "path/interfaces.h"
#include "path/sockets.h"

namespace halyard {
namespace {

constexpr Duration kLauncherTimeout = 1s;         // for one that is busy or stopped
constexpr Duration kForAnAbortToSpread = 500ms;   // half of what the launcher then leaves this process
constexpr Duration kBeforeTellingOthers = 100ms;  // of an abort; the launchers need about a millisecond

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
      : secret_(settings.secret),
        control_(borrow(control)),
        failure_timeout_(settings.failure_timeout),
        job_key_(job_key_of_caller(settings)) {
    if (settings.secret.empty())
      fail(HALYARD_BAD_SETTING,
           "HALYARD_SECRET was lost between the launcher and this rank; its wrapper must pass it on");
    report_reliably({.kind = Report::Kind::kStarting, .endpoint = {.pid = static_cast<uint32_t>(getpid())}});
    if (settings.set_up_despite_failure) report_reliably({.kind = Report::Kind::kResilient});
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
                     .failure_timeout_ms = static_cast<uint32_t>(failure_timeout_ / 1ms),
                     .job_key = job_key_},
                    self ? &self : nullptr);
    const Welcome welcome = await_welcome(deadline);
    Job job{.id = welcome.job, .rank = welcome.rank, .secret = secret_, .replacement = welcome.replacement != 0};
    job.endpoints = endpoints();
    job_ = job.id;
    if (welcome.saw_exit) job.seen_exit = welcome.seen_exit;
    if (welcome.launcher_id != 0) job.machine = {welcome.host, welcome.launcher_id};
    job.was_suspended = [this] { return has_flag(rank_, kJobSuspended); };
    replaces_ranks_ = welcome.replaces_ranks != 0;
    is_on_spare_ = welcome.is_on_spare != 0;
    check_ip_version(job, mine);
    return job;
  }

  bool replaces_ranks() const override { return replaces_ranks_; }

  // These are queued, since the failure detector must not wait for a stopped launcher.
  void report_joined(Rank rank, const Endpoint& endpoint) override {
    if (rank == rank_) incarnation_ = endpoint.incarnation;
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
    is_evicted_ = true;
    report_reliably({.kind = Report::Kind::kEvicted, .verdict = reason});
  }
  void report_finalized() override { report_reliably({.kind = Report::Kind::kFinalized}); }

  // A launcher that heard of this process's exit first would replace the ranks that fail because of it.
  void abort(int exit_status) override {
    report_reliably({.kind = Report::Kind::kAbort, .exit_status = exit_status});
    const Time deadline = now() + kForAnAbortToSpread;
    if (!replaces_ranks_ || await_socket(control_.get(), POLLIN, now() + kBeforeTellingOthers)) return;
    // Only this host's launcher can say that the job has succeeded, since it has this process's output.
    if (exit_status != 0 && !is_evicted_)
      send_abort_notice({job_, {rank_, incarnation_}, exit_status}, secret_, endpoints(), deadline);
    await_socket(control_.get(), POLLIN, deadline);
  }

  void report_checkpointing(bool keeps_checkpoints) override {
    report_reliably({.kind = keeps_checkpoints ? Report::Kind::kCheckpointing : Report::Kind::kNotCheckpointing});
  }
  bool move_requested() const override { return has_flag(rank_, kAskedToMove); }
  bool left_before_checkpoints() const override { return has_flag(rank_, kLeftBeforeCheckpoints); }
  MoveQuestion move_question() const override {
    if (flags_.size() == 0) return {};
    const auto& id = *reinterpret_cast<const MoveQuestionId*>(flags_.data());
    for (;;) {
      MoveQuestion question{.id = id.load(std::memory_order_acquire)};
      if (question.id == kNoMove || !has_flag(rank_, kListedToMove)) return {};
      question.launcher_stays = has_flag(rank_, kLauncherStays);
      for (Rank rank = 0; kRankFlagsOffset + rank < flags_.size(); ++rank)
        if (has_flag(rank, kListedToMove)) question.leavers.push_back(rank);
      if (id.load(std::memory_order_acquire) == question.id) return question;
    }
  }
  void report_move_answer(const MoveAnswer& answer) override {
    queue_.send({.kind = Report::Kind::kMoveAnswer, .move_answer = answer});
  }

  bool is_on_spare() const override { return is_on_spare_; }
  bool serves_files() const override { return true; }
  Fd query_files(ByteView query) override {
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) fail_errno("make a pair of sockets");
    Fd ours(ends[0]);
    const Fd theirs(ends[1]);
    if (!send_packet(ours, query)) fail_errno("ask the launcher for checkpoint files");
    send_with({.kind = Report::Kind::kFileQuery}, theirs);
    return ours;
  }

  void report_packing_shards() override { send_with({.kind = Report::Kind::kPackingShards}, {}); }
  void leave_shards(const LeftPart& part, const Fd& file) override {
    send_with({.kind = Report::Kind::kLeftShards, .part = part}, file);
  }
  bool hand_over_requested() const override { return has_flag(rank_, kToHandOver); }
  void report_handed_over() override { send_with({.kind = Report::Kind::kHandedOver}, {}); }
  void report_taken_over(const LeftPart& part) override {
    queue_.send({.kind = Report::Kind::kTakenOver, .part = part});
  }
  void report_finalizing() override { queue_.send({.kind = Report::Kind::kFinalizing}); }
  void report_files_still_needed() override { queue_.send({.kind = Report::Kind::kFilesStillNeeded}); }

  void report_awaiting_replacement() override { queue_.send({.kind = Report::Kind::kAwaitingReplacement}); }
  bool given_up(Rank rank) const override { return has_flag(rank, kGivenUp); }
  bool job_finalized() const override { return has_flag(0, kJobFinalized); }
  void report_dependency_lost() override { report_reliably({.kind = Report::Kind::kDependencyLost}); }
  void report_subgroup() override { report_reliably({.kind = Report::Kind::kInSubgroup}); }
  void report_recovered() override { report_reliably({.kind = Report::Kind::kRecovered}); }
  void report_group_unreachable() override { report_reliably({.kind = Report::Kind::kGroupUnreachable}); }

 private:
  std::span<const Endpoint> endpoints() const {
    return {reinterpret_cast<const Endpoint*>(table_.data()), table_.size() / sizeof(Endpoint)};
  }

  // Passes the queue, which cannot hold a descriptor.
  void send_with(const Report& report, const Fd& attachment) const {
    const Time deadline = now() + kLauncherTimeout;
    while (!send_packet(control_, bytes_of(report), attachment ? &attachment : nullptr) && errno == EAGAIN &&
           await_socket(control_.get(), POLLOUT, deadline))
      continue;
  }

  // The load pairs with the launcher's stores, so a rank that is asked to move sees the whole list.
  bool has_flag(Rank rank, uint8_t flag) const {
    return rank >= 0 && kRankFlagsOffset + rank < flags_.size() &&
           (reinterpret_cast<const RankFlags*>(flags_.data() + kRankFlagsOffset)[rank].load(std::memory_order_acquire) &
            flag) != 0;
  }

  void report_reliably(const Report& report, const Fd* attachment = nullptr) {
    if (attachment && send_packet(control_, bytes_of(report), attachment)) return;
    const Time deadline = now() + kLauncherTimeout;
    while (!send_packet(control_, bytes_of(report)) && errno == EAGAIN &&
           await_socket(control_.get(), POLLOUT, deadline))
      continue;
  }

  Welcome await_welcome(Time deadline) {
    if (!await_answer_in_start_up(control_.get(), deadline)) {
      report_reliably({.kind = Report::Kind::kOverdue});
      if (!await_socket(control_.get(), POLLIN, now() + kLauncherTimeout))
        fail(HALYARD_TIMED_OUT,
             "the launcher did not answer within HALYARD_STARTUP_TIMEOUT; it may be stopped, or of another version");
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
  JobKey job_key_;
  Mapping table_;
  Mapping flags_;
  JobId job_ = 0;
  Rank rank_ = kNoRank;
  std::atomic<Incarnation> incarnation_ = 0;
  std::atomic<bool> is_evicted_ = false;
  bool replaces_ranks_ = false;
  bool is_on_spare_ = false;
};

}  // namespace

std::unique_ptr<Bootstrap> open_launched(const Settings& settings, int control) {
  return std::make_unique<Launched>(settings, control);
}

}  // namespace halyard
