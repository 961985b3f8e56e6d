#include "bootstrap/bootstrap.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstdlib>

#include "base/start_up.h"
#include "base/text.h"
#include "bootstrap/control.h"
#include "bootstrap/lone_mpi.h"
#include "bootstrap/lone_ranks.h"
#include "bootstrap/sources.h"
#include "path/sockets.h"

namespace halyard {
namespace {

// A job of one.
class Alone final : public Allgather {
 public:
  Rank rank() const override { return 0; }
  Rank size() const override { return 1; }
  void gather(ByteView mine, ByteSpan all, Time /*deadline*/) override { std::ranges::copy(mine, all.begin()); }
};

// Our own launcher serves PMIx only for the sake of MPI.
bool has_foreign_pmix() {
  const char* name = std::getenv("PMIX_NAMESPACE");
  return std::getenv("PMIX_RANK") && !(name && std::string_view(name).starts_with(kOwnPmixPrefix));
}

// The allgather that the caller gave to halyard_init. No deadline can be imposed on it.
class Callback final : public Allgather {
 public:
  explicit Callback(const halyard_init_options& options) : options_(options) {
    if (options.ranks < 1 || options.rank < 0 || options.rank >= options.ranks)
      fail(HALYARD_INVALID_ARGUMENT, "halyard_init_options: rank {} is not one of {} ranks", options.rank,
           options.ranks);
  }

  Rank rank() const override { return options_.rank; }
  Rank size() const override { return options_.ranks; }
  void gather(ByteView mine, ByteSpan all, Time /*deadline*/) override {
    if (const int result = options_.allgather(mine.data(), all.data(), mine.size(), options_.allgather_argument))
      fail(HALYARD_LAUNCH_FAILED, "the allgather callback returned {}", result);
  }

  // As with MPI_Abort, the launcher ends the processes outside the communicator too.
  void abort(int exit_status) override try {
    if (pmi_socket_) return abort_through_pmi(pmi_socket_, exit_status);
    if (has_foreign_pmix()) pmix_session()->abort(exit_status);
  } catch (const Error&) {
    return;  // the others see the caller's exit
  }

 private:
  halyard_init_options options_;
  Fd pmi_socket_ = copy_pmi_socket();
};

// Under a launcher that we cannot talk to, N processes must not become N jobs of one.
void refuse_other_launchers(bool only_if_they_count = false) {
  struct Sign {
    const char* variable;
    std::string_view if_alone;  // its value when there is provably one process
    std::string_view cure;
  };
  constexpr std::string_view kAnyCure = "use halyard run, a launcher with PMIx or PMI-1, or an allgather callback";
  constexpr Sign kSigns[] = {
      {"HALYARD_RANK", "", "HALYARD_LAUNCHER_FD must be passed on with it"},
      {"PMI_PORT", "", "run mpiexec without -pmi-port"},
      {"PMI_SIZE", "1", kAnyCure},
      {"OMPI_COMM_WORLD_SIZE", "1", kAnyCure},
      {"SLURM_STEP_NUM_TASKS", "1", "give srun --mpi=pmix or --mpi=pmi2"},
      {"MV2_COMM_WORLD_SIZE", "1", kAnyCure},
      {"FLUX_JOB_SIZE", "1", kAnyCure},
      {"JSM_NAMESPACE_SIZE", "1", kAnyCure},
      {"LOCAL_WORLD_SIZE", "", kAnyCure},
      {"ALPS_APP_PE", "", kAnyCure},
      {"PALS_RANKID", "", kAnyCure},
  };
  for (const Sign& sign : kSigns)
    if (const char* value = std::getenv(sign.variable);
        value && value != sign.if_alone && !(only_if_they_count && sign.if_alone.empty()))
      fail(HALYARD_LAUNCH_FAILED, "{} is set, so this process has a launcher, but Halyard cannot talk to it; {}",
           sign.variable, sign.cure);
}

// Nor under our own, if a wrapper has cleared the environment. Its child is a rank for certain. A later descendant may
// be a helper, which the launcher can tell only when the rank ends. A wrapper that has removed just some variables
// meant it.
void refuse_cleared_environment() {
  if (std::getenv("HALYARD_STATUS_PORT")) return;
  const Fd control = find_control_socket();
  if (!control) return LoneRanks::note_self();
  if (const pid_t launcher = peer_pid(control); launcher != 0 && launcher == getppid())
    fail(HALYARD_LAUNCH_FAILED,
         "halyard run started this process as a rank, but its environment was cleared; a wrapper must pass it on");
  send_packet(control, bytes_of(Report{.kind = Report::Kind::kAlone}));
}

// Open MPI's mpirun passes on the variables of a launcher that started it, but closes their descriptor.
bool has_inherited_pmi_variables() {
  static const bool kIsInherited = std::getenv("PMIX_RANK") && std::getenv("OMPI_COMM_WORLD_SIZE") && [] {
    int domain = 0;
    socklen_t size = sizeof domain;
    return getsockopt(launcher_variable("PMI_FD"), SOL_SOCKET, SO_DOMAIN, &domain, &size) != 0 || domain != AF_UNIX;
  }();
  return kIsInherited;
}

}  // namespace

bool await_socket(int socket, short events, Time deadline) {
  pollfd request{.fd = socket, .events = events};
  while (true) {
    const timespec left = to_timespec(deadline - now());
    const int ready = ppoll(&request, 1, &left, nullptr);
    if (ready >= 0 || errno != EINTR) return ready > 0;
  }
}

bool await_answer_in_start_up(int socket, Time deadline) {
  return wait_in_start_up(deadline, [&](Time until) { return await_socket(socket, POLLIN, until); });
}

int launcher_variable(const char* name) {
  const char* value = std::getenv(name);
  try {
    return static_cast<int>(parse_integer(value ? value : "", 0, INT_MAX));
  } catch (const Error& error) {
    fail(HALYARD_LAUNCH_FAILED, "{}, which the launcher should have set: {}", name, error.what());
  }
}

std::string describe_timeout_mismatch(std::string_view one, Duration its_timeout, std::string_view other,
                                      Duration others_timeout) {
  const auto text = [](Duration timeout) { return timeout == 0s ? "off" : fmt::format("{:g}s", in_seconds(timeout)); };
  return fmt::format("{} has HALYARD_FAILURE_TIMEOUT={}, and {} has {}; it must be the same throughout a job", one,
                     text(its_timeout), other, text(others_timeout));
}

std::string describe_sealing_mismatch(std::string_view one, bool encrypts, std::string_view other) {
  return fmt::format("{} has HALYARD_ENCRYPT={}, and {} has {}; it must be the same throughout a job", one,
                     encrypts ? "on" : "off", other, encrypts ? "off" : "on");
}

void fail_overdue() {
  fail(HALYARD_TIMED_OUT,
       "some rank did not call halyard_init, or the launcher did not answer, within HALYARD_STARTUP_TIMEOUT");
}

std::unique_ptr<Bootstrap> Bootstrap::open(const Settings& settings, const halyard_init_options* options) {
  watch_for_lone_mpi(options);
  if (settings.is_rejoining && (!std::getenv("HALYARD_LAUNCHER_FD") || (options && options->allgather)))
    fail(HALYARD_LAUNCH_FAILED, "{}", kRestartsNeeded);
  if (options && options->allgather) return open_gathered(settings, std::make_shared<Callback>(*options));
  if (std::getenv("HALYARD_LAUNCHER_FD")) return open_launched(settings, launcher_variable("HALYARD_LAUNCHER_FD"));
  if (std::getenv("PMI_FD") && !has_inherited_pmi_variables())
    return open_gathered(settings, pmi_session(now() + settings.startup_timeout));
  if (has_foreign_pmix()) {
    // The variable may be left from a step of one task, inside which another launcher has started several.
    if (pmix_session()->size() == 1 && !std::getenv("OMPI_COMM_WORLD_SIZE")) refuse_other_launchers(true);
    return open_gathered(settings, pmix_session());
  }
  refuse_other_launchers();
  refuse_cleared_environment();
  return open_gathered(settings, std::make_shared<Alone>());
}

void Bootstrap::report_failure(const Report& failure) {
  std::unique_lock lock(held_mutex_);
  if (holds_back_failures_) {
    if (!first_held_back_) first_held_back_ = failure;
    return;
  }
  lock.unlock();
  report(failure, {});
}

void Bootstrap::hold_back_failures(bool holds) {
  std::unique_lock lock(held_mutex_);
  holds_back_failures_ = holds;
  const std::optional<Report> failure = std::exchange(first_held_back_, std::nullopt);
  lock.unlock();
  report({.kind = holds ? Kind::kUnwatched : Kind::kWatchedAgain}, {});
  if (failure) report_failure(*failure);
}

}  // namespace halyard
