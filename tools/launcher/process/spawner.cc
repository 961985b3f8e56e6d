#include "launcher/process/spawner.h"

#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <system_error>

#include "base/text.h"
#include "bootstrap/control.h"
#include "bootstrap/lone_ranks.h"
#include "launcher/core/descriptors.h"
#include "launcher/core/pipes.h"
#include "launcher/process/binding.h"
#include "launcher/process/exec.h"
#include "launcher/process/family.h"
#include "path/sockets.h"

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

// What one rank is handed, which the launcher holds only until the rank has execed.
struct ChildResources {
  SocketPair control{SOCK_SEQPACKET};
  SocketPair pmi{SOCK_STREAM};
  Pipe out;
  Pipe error;
  std::vector<std::string> variables;
  std::vector<char*> environment;

  ChildResources(Rank rank, bool terminal, std::vector<std::string>& common, const std::optional<LocalTask>& task,
                 const PmixServer& pmix, uint16_t port)
      : out(terminal ? Pipe::terminal() : Pipe()),
        variables{fmt::format("HALYARD_RANK={}", rank), fmt::format("HALYARD_LAUNCHER_FD={}", control.theirs.get()),
                  fmt::format("PMI_RANK={}", rank), fmt::format("PMI_FD={}", pmi.theirs.get())},
        environment(pointers_to(common)) {
    for (const SocketPair* pair : {&control, &pmi}) set_option(pair->ours, SOL_SOCKET, SO_PASSCRED, 1);
    if (task) variables.push_back(fmt::format("HALYARD_TASK={}", task->number));
    if (task && task->redone_at != 0) variables.push_back(fmt::format("HALYARD_REDONE_AT={}", task->redone_at));
    if (task && task->redone_at != 0) variables.push_back("HALYARD_DONE_BEFORE=" + task->done_before);
    if (port != 0) variables.push_back(fmt::format("HALYARD_RESERVED_PORT={}", port));
    std::ranges::copy(pmix.variables(rank), std::back_inserter(variables));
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

void set_mpi_variables(Spawner& spawner) {
  // MPICH 5 refuses to choose when it sees the variables of both PMI-1 and PMIx.
  spawner.set_variable("MPIR_CVAR_PMI_VERSION", "1");
  // Open MPI 4's other components of this kind look for the launchers that they know. Finding none, they would start
  // each process as a job of one.
  spawner.set_variable("OMPI_MCA_schizo", "ompi");
  spawner.set_variable("OMPI_MCA_orte_externally_bound", "1");
  // System V's shared memory has no names. Files would be left behind by killed ranks, and two launchers on one machine
  // would use the same ones. A user's OMPI_MCA_shmem overrules this.
  spawner.set_variable("OMPI_MCA_shmem_sysv_priority", "100");
}

}  // namespace

Spawner::Spawner(const JobOptions& options, const Settings& settings, std::vector<std::string> command)
    : bind_(options.bind),
      command_(std::move(command)),
      program_(find_program(command_.at(0))),
      ranks_limit_(raise_descriptor_limit(descriptors_for(options.block_of(options.host_index).count),
                                          fmt::format("start {} ranks", options.block_of(options.host_index).count))),
      nothing_(Fd::checked(open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null")) {
  terminals_ = (isatty(STDOUT_FILENO) || options.front_has_terminal) &&
               options.block_of(options.host_index).count <= kMostTerminals;
  for (char** entry = environ; *entry; ++entry) {
    const std::string_view variable = *entry;
    const bool outer_launcher =
        variable.starts_with("PMI_") || variable.starts_with("PMIX_") || variable.starts_with("HALYARD_RANK=") ||
        variable.starts_with("HALYARD_LAUNCHER_FD=") || variable.starts_with("HALYARD_RESERVED_PORT=") ||
        variable.starts_with("HALYARD_REDONE_AT=") || variable.starts_with("HALYARD_DONE_BEFORE=");
    if (!outer_launcher && !(options.tasks > 0 && variable.starts_with("HALYARD_TASK=")))
      environment_.emplace_back(variable);
  }
  set_variable("HALYARD_SECRET", settings.secret);
  set_mpi_variables(*this);
  if (options.tasks > 0) set_variable("HALYARD_TASKS", std::to_string(options.tasks));
  if (options.command != 0) set_variable("HALYARD_MIXED_PROGRAMS", "on");
}

void Spawner::set_size(Rank ranks) {
  has_several_ranks_ = ranks > 1;
  set_variable("PMI_SIZE", std::to_string(ranks));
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

void Spawner::reserve_ports(std::span<const Rank> ranks, PortRange ports) {
  std::map<Rank, BoundSocket> earlier = std::exchange(reserved_, {});
  if (2 * descriptors_for(static_cast<Rank>(ranks.size())) > descriptor_limit()) return;
  for (const Rank rank : ranks) {
    if (reserved_.insert(earlier.extract(rank)).inserted) continue;
    const BoundSocket fresh = reserve_port(ports);
    if (Fd kept(fcntl(fresh.socket.get(), F_DUPFD_CLOEXEC, kFirstKeptDescriptor)); kept)
      reserved_[rank] = {std::move(kept), fresh.port};
  }
}

std::vector<Spawned> Spawner::spawn(std::span<const Rank> ranks, int input, const std::optional<LocalTask>& task,
                                    const PmixServer& pmix) {
  const std::vector<char*> arguments = pointers_to(command_);
  std::deque<ChildResources> resources;
  std::vector<ExecRequest> requests;
  std::vector<Spawned> spawned;
  for (const Rank rank : ranks) {
    const uint16_t port = reserved_.contains(rank) ? reserved_[rank].port : 0;
    const ChildResources& its = resources.emplace_back(rank, terminals_, environment_, task, pmix, port);
    const Rank seat = task ? task->slots.at(rank) : rank;
    name_control_socket(its.control.ours, has_several_ranks_);
    for (const Pipe* stream : {&its.out, &its.error}) LoneRanks::mark_stream(stream->read, has_several_ranks_);
    spawned.push_back(
        {rank, 0, keep(its.out.read), keep(its.error.read), keep(its.control.ours), keep(its.pmi.ours), new_mark()});
    ExecRequest& request = requests.emplace_back(ExecRequest{
        .program = program_.c_str(),
        .arguments = arguments.data(),
        .environment = its.environment.data(),
        .standard = {rank == 0 && !task ? input : nothing_.get(), its.out.write.get(), its.error.write.get()},
        .inherited = {its.control.theirs.get(), its.pmi.theirs.get()},
        .cores = bound_.holds(seat) ? &cores_[seat - bound_.first] : nullptr,
        .descriptor_limit = &ranks_limit_,
        .mark = spawned.back().mark});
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
