// A rank of `halyard run`.
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include <cerrno>

#include "bootstrap/control.h"
#include "bootstrap/sources.h"
#include "path/interfaces.h"

namespace halyard {
namespace {

constexpr Duration kLauncherPatience = 1s;

// The inherited descriptor stays open, so that the process can join another job after it has finalized.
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

class Launched final : public Bootstrap {
 public:
  Launched(const Settings& settings, int control)
      : secret_(settings.secret), addresses_(select_addresses(settings.interfaces)), control_(borrow(control)) {}

  // The launcher has put its choice in HALYARD_INTERFACES.
  std::vector<Ipv4> addresses() override { return addresses_; }

  Job exchange(const Card& mine, Time deadline) override {
    insist({.kind = Report::Kind::kCard, .card = mine});
    const Admission admission = await_admission(deadline);
    Job job{.id = admission.job, .rank = admission.rank, .secret = secret_, .replacement = admission.replacement != 0};
    job.cards = {reinterpret_cast<const Card*>(table_.data()), table_.size() / sizeof(Card)};
    if (admission.saw_exit) job.seen_exit = admission.seen_exit;
    replaces_ranks_ = admission.replaces_ranks != 0;
    return job;
  }

  bool replaces_ranks() const override { return replaces_ranks_; }

  // Every rank hears every verdict, and the watch must not wait for a launcher that is stopped, so these may be lost.
  void report_joined(Rank rank, const Card& card) override {
    offer({.kind = Report::Kind::kJoined, .rank = rank, .card = card});
  }
  void report_verdict(const Verdict& verdict) override {
    if (verdict.cause != HALYARD_CAUSE_LEFT) offer({.kind = Report::Kind::kVerdict, .verdict = verdict});
  }

  void report_out() override { insist({.kind = Report::Kind::kOut}); }
  void report_finalized() override { insist({.kind = Report::Kind::kFinalized}); }
  void abort(int exit_status) override { insist({.kind = Report::Kind::kAbort, .exit_status = exit_status}); }

 private:
  bool offer(const Report& report) { return send_packet(control_, bytes_of(report)); }

  void insist(const Report& report) {
    const Time deadline = now() + kLauncherPatience;
    while (!offer(report) && errno == EAGAIN && await_socket(control_.get(), POLLOUT, deadline)) continue;
  }

  Admission await_admission(Time deadline) {
    if (!await_socket(control_.get(), POLLIN, deadline)) {
      insist({.kind = Report::Kind::kOverdue});
      if (!await_socket(control_.get(), POLLIN, now() + kLauncherPatience))
        fail(HALYARD_TIMED_OUT, "the launcher did not answer within HALYARD_STARTUP_TIMEOUT");
    }
    Admission admission;
    Fd table;
    if (!receive_packet(control_, writable_bytes_of(admission), table))
      fail(HALYARD_LAUNCH_FAILED, "the launcher has gone, or belongs to another version of Halyard");
    admission.reason.back() = 0;
    if (admission.status == HALYARD_PEER_FAILED) throw Error(admission.verdict);
    if (admission.status != HALYARD_OK) throw Error(admission.status, admission.reason.data());
    if (!table) fail(HALYARD_NO_RESOURCES, "no descriptor is free for the table of ranks; raise ulimit -n");
    table_ = Mapping(table, Mapping::Access::kRead);
    return admission;
  }

  Secret secret_;
  std::vector<Ipv4> addresses_;
  Fd control_;
  Mapping table_;
  bool replaces_ranks_ = false;
};

}  // namespace

std::unique_ptr<Bootstrap> open_launched(const Settings& settings, int control) {
  return std::make_unique<Launched>(settings, control);
}

}  // namespace halyard
