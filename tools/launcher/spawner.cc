#include "launcher/spawner.h"

#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <system_error>

#include "base/text.h"
#include "bootstrap/control.h"
#include "launcher/binding.h"
#include "launcher/descriptors.h"
#include "launcher/exec.h"
#include "launcher/open_mpi.h"
#include "launcher/pipes.h"

namespace halyard::launcher {
namespace {

// The C library flushes each line only to a terminal, so when a person is watching, each rank gets a
// pseudo-terminal. The system has only a few thousand, so a host with more ranks than this uses pipes.
constexpr Rank kMostTerminals = 256;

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

// What one rank is handed, which the launcher holds only until the rank has execed.
struct ChildResources {
  SocketPair control{SOCK_SEQPACKET};
  SocketPair pmi{SOCK_STREAM};
  Pipe out;
  Pipe error;
  std::vector<std::string> variables;
  std::vector<char*> environment;

  ChildResources(Rank rank, bool terminal, std::vector<std::string>& common)
      : out(terminal ? Pipe::terminal() : Pipe()),
        variables{fmt::format("HALYARD_RANK={}", rank), fmt::format("HALYARD_LAUNCHER_FD={}", control.theirs.get()),
                  fmt::format("PMI_RANK={}", rank), fmt::format("PMI_FD={}", pmi.theirs.get())},
        environment(pointers_to(common)) {
    for (std::string& variable : variables) environment.insert(environment.end() - 1, variable.data());
  }
};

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
  const std::string advice = is_program(name)        ? "; try ./" + name
                             : name.ends_with(".py") ? "; try python3 " + name
                                                     : "";
  fail(HALYARD_LAUNCH_FAILED, "cannot find {} in PATH{}", name, advice);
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
    : bind_(options.bind),
      has_several_ranks_(options.ranks > 1),
      command_(std::move(command)),
      program_(find_program(command_.at(0))),
      ranks_limit_(raise_descriptor_limit(options.block_of(options.host_index).count)),
      nothing_(Fd::checked(open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null")) {
  terminals_ = isatty(STDOUT_FILENO) && options.block_of(options.host_index).count <= kMostTerminals;
  for (char** entry = environ; *entry; ++entry) {
    const std::string_view variable = *entry;
    const bool outer_launcher = variable.starts_with("PMI_") || variable.starts_with("PMIX_") ||
                                variable.starts_with("HALYARD_RANK=") || variable.starts_with("HALYARD_LAUNCHER_FD=");
    if (!outer_launcher) environment_.emplace_back(variable);
  }
  set_variable("HALYARD_SECRET", settings.secret);
  if (options.ranks > 1) set_variable(kOpenMpiTrapVariable, kOpenMpiTrap);
  set_variable("PMI_SIZE", std::to_string(options.ranks));
}

void Spawner::set_variable(std::string_view name, std::string_view value) {
  const std::string prefix = fmt::format("{}=", name);
  std::erase_if(environment_, [&](const std::string& variable) { return variable.starts_with(prefix); });
  environment_.push_back(prefix + std::string(value));
}

void Spawner::bind_cores(RankRange ranks) {
  if (!bind_) return;
  cores_ = share_cores(ranks.count);
  bound_ = ranks;
}

std::vector<Spawned> Spawner::spawn(std::span<const Rank> ranks, int input) {
  const std::vector<char*> arguments = pointers_to(command_);
  std::deque<ChildResources> resources;
  std::vector<ExecRequest> requests;
  std::vector<Spawned> spawned;
  for (const Rank rank : ranks) {
    const ChildResources& its = resources.emplace_back(rank, terminals_, environment_);
    if (has_several_ranks_) name_control_socket(its.control.ours);
    spawned.push_back({rank, 0, keep(its.out.read), keep(its.error.read), keep(its.control.ours), keep(its.pmi.ours)});
    ExecRequest& request = requests.emplace_back(
        ExecRequest{.program = program_.c_str(),
                    .arguments = arguments.data(),
                    .environment = its.environment.data(),
                    .standard = {rank == 0 ? input : nothing_.get(), its.out.write.get(), its.error.write.get()},
                    .inherited = {its.control.theirs.get(), its.pmi.theirs.get()},
                    .cores = bound_.holds(rank) ? &cores_[rank - bound_.first] : nullptr,
                    .descriptor_limit = &ranks_limit_});
    request.first_unwanted =
        std::max({kFirstKeptDescriptor - 1, std::ranges::max(request.standard), std::ranges::max(request.inherited)}) +
        1;
  }
  exec_all(requests);
  for (size_t i = 0; i < requests.size(); ++i) {
    spawned[i].pid = requests[i].pid;
    if (requests[i].error == 0) continue;
    spawned[i].failure =
        fmt::format("cannot start {}: {}", program_, std::generic_category().message(requests[i].error));
  }
  return spawned;
}

}  // namespace halyard::launcher
