// A rank of `halyard run`.
#include <fcntl.h>
#include <poll.h>
#include <stdio_ext.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstdlib>

#include "base/proc.h"
#include "base/process_handle.h"
#include "base/program_threads.h"
#include "bootstrap/abort_notice.h"
#include "bootstrap/contact_log.h"
#include "bootstrap/control.h"
#include "bootstrap/lifeline.h"
#include "bootstrap/lone_abort.h"
#include "bootstrap/lone_ranks.h"
#include "bootstrap/report_queue.h"
#include "bootstrap/sources.h"
#include "path/interfaces.h"
#include "path/sockets.h"

namespace halyard {
namespace {

constexpr Duration kLauncherTimeout = 1s;         // for one that is busy or stopped
constexpr Duration kForAnAbortToSpread = 500ms;   // half of what the launcher then leaves this process
constexpr Duration kBeforeTellingOthers = 100ms;  // of an abort; the launchers need about a millisecond

bool is_packet_socket(int descriptor) {
  int type = 0;
  socklen_t size = sizeof type;
  return getsockopt(descriptor, SOL_SOCKET, SO_TYPE, &type, &size) == 0 && type == SOCK_SEQPACKET;
}

// The inherited descriptor stays open, so that a start-up that failed can be tried again.
Fd borrow(int control) {
  if (!is_packet_socket(control))
    fail(HALYARD_LAUNCH_FAILED,
         "descriptor {}, which leads to halyard run, was closed before this program started; a wrapper must pass it "
         "on, and a program that is not a rank must not inherit HALYARD_LAUNCHER_FD",
         control);
  fcntl(control, F_SETFD, FD_CLOEXEC);
  return Fd::checked(fcntl(control, F_DUPFD_CLOEXEC, 0), "keep the socket to the launcher");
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
        is_rejoining_(settings.is_rejoining),
        encrypts_(settings.sealing == Sealing::kEncrypted),
        early_set_up_(settings.early_set_up),
        program_(program_of(settings)),
        mark_(ProgramMark::of_this_process(settings)) {
    if (settings.secret.empty())
      fail(HALYARD_BAD_SETTING,
           "HALYARD_SECRET was lost between the launcher and this rank; its wrapper must pass it on");
    // A machine's shutdown signals every process, and the ranks must outlive that until they have saved.
    if (settings.leaves_sigterm) disregard_sigterm();
    if (settings.is_rejoining) report({.kind = Kind::kRejoining}, {});
    report({.kind = Kind::kStarting, .endpoint = {.pid = static_cast<uint32_t>(getpid())}}, {});
    if (settings.leaves_sigterm) report({.kind = Kind::kResilient}, {});
    if (settings.will_rejoin) report({.kind = Kind::kWillRejoin}, {});
    report_exit_status_later(control);
    flush_output_at_each_line();
    addresses_ = select_addresses(settings);
  }

  // The launcher has put its choice in HALYARD_INTERFACES.
  AddressList addresses() override { return addresses_; }

  Job exchange(const Endpoint& mine, Time deadline) override {
    const auto timeout_ms = static_cast<uint32_t>(failure_timeout_ / 1ms);
    const Fd pidfd = pidfd_if_wrapped(control_);
    report({.kind = Kind::kEndpoint,
            .endpoint = mine,
            .failure_timeout_ms = timeout_ms,
            .encrypts = encrypts_,
            .early_set_up = early_set_up_,
            .program = mark_},
           pidfd);
    // Only the launcher knows when the next incarnation begins, and it counts the timeout from then.
    const Welcome welcome = await_welcome(is_rejoining_ ? kNever : deadline);
    if (welcome.kind == Welcome::Kind::kEarly) admission_due_ = deadline;
    if (pidfd) lifeline_.emplace(control_);
    launch_ = {.job = welcome.lasting_job,
               .page = reinterpret_cast<const LauncherPage*>(page_.data()),
               .restarts = welcome.restarts != 0,
               .failures = welcome.failures,
               .restarts_in_a_row = welcome.restarts_in_a_row,
               .hosts = std::max(welcome.hosts, 1U),
               .began = now() - Duration(welcome.time_run),
               .folder = welcome.folder,
               .folder_around_disk = welcome.folder_around_disk,
               .disk = welcome.disk,
               .choices = welcome.choices,
               .cuts = cuts_in_words({reinterpret_cast<const int64_t*>(page_.data() + sizeof(LauncherPage)),
                                      (page_.size() - sizeof(LauncherPage)) / sizeof(int64_t)})};
    world_incarnation = welcome.incarnation;
    job_ = welcome.job;
    rank_ = welcome.rank;
    Job job{.id = job_, .rank = rank_, .secret = secret_, .endpoints = endpoints()};
    if (welcome.launcher_id != 0) job.machine = {welcome.host, welcome.launcher_id};
    job.was_suspended = [page = launch_.page] { return page->suspended != 0; };
    job.is_restart = welcome.failures > 0 || welcome.spans_a_cut != 0;
    if (launch_.restarts && launch_.hosts > 1) job.contacts = &open_contact_log();
    check_ip_version(job, mine);
    if (job.endpoints.size() == 1) take_exit_inside_mpi_abort_for_abort();
    return job;
  }

  void await_admission() override {
    if (Fd nothing; admission_due_) await_answer(*std::exchange(admission_due_, std::nullopt), nothing);
  }

  // The failure detector must not wait for a stopped launcher. Only a report that an exit may follow is waited for.
  void report(const Report& report, const Fd& attachment) override {
    const Kind kind = report.kind;
    if (report.tells_of_failure()) has_heard_of_failure_ = true;
    if (kind == Kind::kFinalized && contacts_) contacts_->note_finalized(now());
    queue_.send(report, attachment);
    if (kind == Kind::kEvicted || kind == Kind::kFinalized || kind == Kind::kAbort || kind == Kind::kExiting)
      queue_.flush(now() + kLauncherTimeout);
  }

  // A launcher that heard of this process's exit first would start the ranks again.
  void abort(int exit_status) override {
    report({.kind = Kind::kAbort, .exit_status = exit_status}, {});
    const Time deadline = now() + kForAnAbortToSpread;
    if (!launch_.restarts || await_socket(control_.get(), POLLIN, now() + kBeforeTellingOthers)) return;
    // Only this host's launcher can say that the job has succeeded, since it has this process's output. And only it
    // knows that an abort has followed from a failure.
    if (exit_status != 0 && !has_heard_of_failure_ && !launch_.is_closed())
      send_abort_notice({job_, {rank_, 0}, exit_status}, secret_, endpoints(), deadline);
    await_socket(control_.get(), POLLIN, deadline);
  }

 private:
  std::span<const Endpoint> endpoints() const {
    return {reinterpret_cast<const Endpoint*>(table_.data()), table_.size() / sizeof(Endpoint)};
  }

  ContactLog& open_contact_log() {
    const Fd file = ContactLog::make_file(std::ranges::max(endpoints(), {}, &Endpoint::host).host + 1);
    ContactLog& log = contacts_.emplace(file, Mapping::Access::kReadWrite);
    log.note_start(now());
    report({.kind = Kind::kContactLog}, file);
    return log;
  }

  // Throws if it is a refusal.
  Welcome await_answer(Time deadline, Fd& attachment) {
    if (!await_answer_in_start_up(control_.get(), deadline)) {
      report({.kind = Kind::kOverdue}, {});
      if (!await_socket(control_.get(), POLLIN, now() + kLauncherTimeout))
        fail(HALYARD_TIMED_OUT,
             "the launcher did not answer within HALYARD_STARTUP_TIMEOUT; it may be stopped, or of another version");
    }
    Welcome welcome;
    if (!receive_packet(control_, writable_bytes_of(welcome), attachment))
      fail(HALYARD_LAUNCH_FAILED, "the launcher has gone, or belongs to another version of Halyard");
    welcome.reason.back() = 0;
    if (welcome.status == HALYARD_PEER_FAILED) throw Error(welcome.verdict);
    if (welcome.status == HALYARD_MISMATCH)
      fail_for_other_program(Error(welcome.status, welcome.reason.data()), program_);
    if (welcome.status != HALYARD_OK) throw Error(welcome.status, welcome.reason.data());
    return welcome;
  }

  Welcome await_welcome(Time deadline) {
    Fd table;
    Welcome welcome = await_answer(deadline, table);
    // That is for an earlier halyard_init, which has failed meanwhile.
    if (welcome.kind == Welcome::Kind::kAdmission) welcome = await_answer(deadline, table);
    if (!table) fail(HALYARD_NO_RESOURCES, "no descriptor is free for the table of ranks; raise ulimit -n");
    table_ = Mapping(table, Mapping::Access::kRead);
    table = {};
    Fd page;
    if (!await_socket(control_.get(), POLLIN, std::max(deadline, now() + kLauncherTimeout)) ||
        !receive_packet(control_, writable_bytes_of(welcome), page) || !page)
      fail(HALYARD_LAUNCH_FAILED, "the launcher has gone, or belongs to another version of Halyard");
    page_ = Mapping(page, Mapping::Access::kRead);
    return welcome;
  }

  Secret secret_;
  AddressList addresses_;
  Fd control_;
  ReportQueue queue_{control_};
  std::optional<Lifeline> lifeline_;
  Duration failure_timeout_;
  bool is_rejoining_;
  bool encrypts_;
  bool early_set_up_;
  std::string program_;
  ProgramMark mark_;
  Mapping table_;
  Mapping page_;
  std::optional<ContactLog> contacts_;
  std::optional<Time> admission_due_;
  JobId job_ = 0;
  Rank rank_ = kNoRank;
  std::atomic<bool> has_heard_of_failure_ = false;
};

}  // namespace

Fd pidfd_if_wrapped(const Fd& control) {
  if (is_under_valgrind()) return {};
  if (const pid_t launcher = peer_pid(control); launcher != 0 && launcher == getppid()) return {};
  return open_this_process();
}

Fd report_to_own_launcher(const Report& report, const Fd* attachment) try {
  Fd control = borrow(launcher_variable("HALYARD_LAUNCHER_FD"));
  if (std::getenv("OMPI_COMM_WORLD_SIZE") || std::getenv("MPI_LOCALNRANKS")) return {};  // a rank has run mpirun
  return send_packet(control, bytes_of(report), attachment) ? std::move(control) : Fd();
} catch (const Error&) {
  return {};
}

// By PMI it would be held back, as if MPI had lost a peer, and the caller's exit would be heard of first.
bool abort_through_own_launcher(int exit_status) {
  const Fd control = report_to_own_launcher({.kind = Report::Kind::kAbort, .exit_status = exit_status});
  if (control) await_socket(control.get(), POLLIN, now() + kForAnAbortToSpread);
  return static_cast<bool>(control);
}

std::unique_ptr<Bootstrap> open_launched(const Settings& settings, int control) {
  if (!is_packet_socket(control)) LoneRanks::note_self(LoneRanks::Note::kRefused);
  return std::make_unique<Launched>(settings, control);
}

}  // namespace halyard
