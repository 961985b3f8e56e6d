#include "launch/spawner.h"

#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>

#include "base/text.h"
#include "launch/binding.h"
#include "launch/descriptors.h"
#include "launch/pipes.h"

// glibc's clone under its other name. The sanitizers intercept `clone` and `vfork`, and take both for a fork.
extern "C" int __clone(int (*body)(void*), void* stack, int flags, void* argument, ...);

namespace halyard::launcher {
namespace {

// The C library flushes each line only to a terminal, so when a person is watching, each rank gets one. They are
// scarce.
constexpr Rank kMostTerminals = 256;

// Everything that the child needs, worked out beforehand, since it borrows the launcher's memory until it execs.
struct Plan {
  const char* program;
  char* const* arguments;
  char* const* environment;
  std::array<int, 3> standard;
  std::array<int, 2> inherited;
  int first_unwanted;  // no descriptor from here up is the child's business
  const cpu_set_t* cores;
  const rlimit* limit;
  pid_t launcher;
  int error = 0;  // set by the child if it cannot exec
};

// Only raw system calls: the C library's and the sanitizers' state is the launcher's. All signals arrive blocked, and
// stay so until the launcher's handlers are gone.
__attribute__((no_sanitize("address", "thread", "undefined"))) int become_rank(void* argument) {
  Plan& plan = *static_cast<Plan*>(argument);
  if (syscall(SYS_close_range, plan.first_unwanted, ~0U, CLOSE_RANGE_UNSHARE) != 0 &&
      syscall(SYS_unshare, CLONE_FILES) != 0) {
    plan.error = errno;
    return 1;
  }
  syscall(SYS_setpgid, 0, 0);
  syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  if (syscall(SYS_getppid) != plan.launcher) return 1;
  for (int target = 0; target < 3; ++target) syscall(SYS_dup3, plan.standard[target], target, 0);
  for (const int descriptor : plan.inherited) syscall(SYS_fcntl, descriptor, F_SETFD, 0);
  if (plan.cores) syscall(SYS_sched_setaffinity, 0, sizeof(cpu_set_t), plan.cores);
  syscall(SYS_prlimit64, 0, RLIMIT_NOFILE, plan.limit, nullptr);

  static constexpr uint64_t kZeros[4]{};  // both the default action and the empty set
  for (int signal = 1; signal < 32; ++signal) syscall(SYS_rt_sigaction, signal, kZeros, nullptr, sizeof(uint64_t));
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, kZeros, nullptr, sizeof(uint64_t));
  syscall(SYS_execve, plan.program, plan.arguments, plan.environment);
  plan.error = errno;
  return 1;
}

// A vfork that also shares the table of descriptors, so that its cost does not grow with the ranks already started.
pid_t start(Plan& plan) {
  alignas(16) std::array<char, 32 * kKiB> stack;
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const pid_t pid =
      __clone(become_rank, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK | CLONE_FILES | SIGCHLD, &plan);
  const int error = pid < 0 ? errno : plan.error;
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (error == 0) return pid;
  if (pid > 0) waitpid(pid, nullptr, 0);
  errno = error;
  fail_errno(fmt::format("start {}", plan.program));
}

Fd keep(const Fd& end) {
  Fd kept = Fd::checked(fcntl(end.get(), F_DUPFD_CLOEXEC, kFirstKeptDescriptor), "keep a rank's descriptors");
  fcntl(kept.get(), F_SETFL, O_NONBLOCK);
  return kept;
}

std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& string : strings) pointers.push_back(string.data());
  pointers.push_back(nullptr);
  return pointers;
}

bool is_program(const std::string& path) {
  struct stat facts {};
  return stat(path.c_str(), &facts) == 0 && S_ISREG(facts.st_mode) && access(path.c_str(), X_OK) == 0;
}

std::string find_program(const std::string& name) {
  if (name.find('/') != std::string::npos) {
    if (access(name.c_str(), X_OK) != 0) fail_errno("run " + name);
    return name;
  }
  const char* path = std::getenv("PATH");
  for (const std::string_view folder : split(path ? path : "/usr/bin:/bin", ':')) {
    std::string candidate = fmt::format("{}/{}", folder.empty() ? "." : folder, name);
    if (is_program(candidate)) return candidate;
  }
  fail(HALYARD_LAUNCH_FAILED, "cannot find {} in PATH{}", name, is_program(name) ? "; try ./" + name : "");
}

// Returns the limit as it was.
rlimit raise_descriptor_limit(Rank ranks) {
  rlimit before{};
  getrlimit(RLIMIT_NOFILE, &before);
  const rlimit raised{before.rlim_max, before.rlim_max};
  setrlimit(RLIMIT_NOFILE, &raised);
  require_descriptors(descriptors_for(ranks), fmt::format("start {} ranks", ranks));
  return before;
}

}  // namespace

Spawner::Spawner(const JobOptions& options, const Settings& settings, std::vector<std::string> command)
    : block_(options.block_of(options.host_index)),
      command_(std::move(command)),
      program_(find_program(command_.at(0))),
      ranks_limit_(raise_descriptor_limit(block_.count)),
      nothing_(Fd::checked(open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null")) {
  terminals_ = isatty(STDOUT_FILENO) && block_.count <= kMostTerminals;
  if (options.bind) cores_ = share_cores(block_.count);
  for (char** entry = environ; *entry; ++entry) {
    const std::string_view variable = *entry;
    const bool outer_launcher = variable.starts_with("PMI_") || variable.starts_with("PMIX_");
    if (!outer_launcher) environment_.emplace_back(variable);
  }
  set_variable("HALYARD_SECRET", settings.secret);
  set_variable("PMI_SIZE", std::to_string(options.ranks));
}

void Spawner::set_variable(std::string_view name, std::string_view value) {
  const std::string prefix = fmt::format("{}=", name);
  std::erase_if(environment_, [&](const std::string& variable) { return variable.starts_with(prefix); });
  environment_.push_back(prefix + std::string(value));
}

Spawned Spawner::spawn(Rank rank, int input) {
  const SocketPair control(SOCK_SEQPACKET);
  const SocketPair pmi(SOCK_STREAM);
  const Pipe out = terminals_ ? Pipe::terminal() : Pipe();
  const Pipe error;
  set_variable("HALYARD_RANK", std::to_string(rank));
  set_variable("HALYARD_LAUNCHER_FD", std::to_string(control.theirs.get()));
  set_variable("PMI_RANK", std::to_string(rank));
  set_variable("PMI_FD", std::to_string(pmi.theirs.get()));
  const std::vector<char*> arguments = pointers_to(command_);
  const std::vector<char*> environment = pointers_to(environment_);

  Plan plan{.program = program_.c_str(),
            .arguments = arguments.data(),
            .environment = environment.data(),
            .standard = {input < 0 ? nothing_.get() : input, out.write.get(), error.write.get()},
            .inherited = {control.theirs.get(), pmi.theirs.get()},
            .first_unwanted = std::max({kFirstKeptDescriptor - 1, control.theirs.get(), pmi.theirs.get(),
                                        out.write.get(), error.write.get(), input, nothing_.get()}) +
                              1,
            .cores = cores_.empty() ? nullptr : &cores_[rank - block_.first],
            .limit = &ranks_limit_,
            .launcher = getpid()};
  Spawned spawned{
      .out = keep(out.read), .error = keep(error.read), .control = keep(control.ours), .pmi = keep(pmi.ours)};
  spawned.pid = start(plan);
  return spawned;
}

}  // namespace halyard::launcher
