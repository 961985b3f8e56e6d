#include "launcher/slurm.h"

#include <fmt/ranges.h>
#include <netdb.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <memory>

#include "base/digest.h"
#include "base/error.h"
#include "base/proc.h"
#include "base/settings.h"
#include "base/text.h"
#include "launcher/mesh/hub_address.h"

namespace halyard {
namespace {

std::string_view variable(const char* name) {
  const char* value = std::getenv(name);
  return value ? value : "";
}

uint64_t number_in(const char* name) try {
  return variable(name).empty() ? 0 : parse_integer(variable(name), 0, UINT32_MAX);
} catch (const Error& error) {
  fail(HALYARD_BAD_SETTING, "{}: {}", name, error.what());
}

// Appends the names that `pattern` stands for, each after `prefix`.
void expand_name(const std::string& prefix, std::string_view pattern, size_t most, std::vector<std::string>& names) {
  const size_t open = pattern.find('['), close = pattern.find(']');
  if (open == std::string_view::npos) return names.push_back(prefix + std::string(pattern));
  if (close == std::string_view::npos || close < open) fail(HALYARD_BAD_SETTING, "'{}' is not a host list", pattern);
  for (const std::string_view range : split(pattern.substr(open + 1, close - open - 1), ',')) {
    const std::string_view first = range.substr(0, range.find('-')), last = range.substr(range.find('-') + 1);
    const uint64_t end = parse_integer(last, 0, UINT32_MAX) + 1;
    for (uint64_t number = parse_integer(first, 0, UINT32_MAX); number < end && names.size() < most; ++number)
      expand_name(fmt::format("{}{}{:0{}}", prefix, pattern.substr(0, open), number, first.size()),
                  pattern.substr(close + 1), most, names);
  }
}

bool resolves(const std::string& name) {
  addrinfo* found = nullptr;
  if (getaddrinfo(name.c_str(), nullptr, nullptr, &found) != 0) return false;
  freeaddrinfo(found);
  return true;
}

// A node's name is usually its host name. The controller is asked only if it is not, since every launcher would ask.
std::string address_of(const std::string& node) {
  if (resolves(node) || node.find('\'') != std::string::npos) return node;
  const std::string command = fmt::format("scontrol show node '{}' 2>/dev/null", node);
  const std::unique_ptr<FILE, int (*)(FILE*)> answer(popen(command.c_str(), "re"), pclose);
  constexpr std::string_view kKey = "NodeAddr=";
  for (std::array<char, 256> word{}; answer && std::fscanf(answer.get(), "%255s", word.data()) == 1;) {
    if (!std::string_view(word.data()).starts_with(kKey)) continue;
    const std::string address = word.data() + kKey.size();
    return address.find(':') == std::string::npos ? address : "[" + address + "]";
  }
  return node;
}

// The ports depend on the step, so that jobs that share a node seldom collide, and hardly ever on all of their ports.
std::string choose_rendezvous() {
  const PortRange allowed = Settings::from_environment().ports;
  const uint64_t step = mix(number_in("SLURM_JOB_ID"), number_in("SLURM_STEP_ID"), number_in("SLURM_RESTART_COUNT"));
  std::vector<std::string> entries;
  for (const std::string& node : expand_host_list(variable("SLURM_STEP_NODELIST"), launcher::mesh::kChosenHubs))
    entries.push_back(
        fmt::format("{}:{}", address_of(node), launcher::mesh::choose_hub_port(allowed, mix(step, entries.size()))));
  return fmt::format("{}", fmt::join(entries, ","));
}

// Of an interactive step only one task runs the user's commands, and it has a terminal. Whatever is started from there
// inherits the variable: a later step, which has no terminal, and a batch script, which inherits the step's others too.
bool has_variables_of_interactive_step() {
  if (variable("SLURM_PTY_PORT").empty()) return false;
  const auto pid = static_cast<pid_t>(number_in("SLURM_TASK_PID"));
  const std::optional<KernelStatus> task = kernel_status_of(pid);
  if (!task) return kernel_status_of(getpid()).value_or(KernelStatus()).has_terminal;
  const bool is_batch_script =
      task->name == "slurm_script" || read_proc_file(task->parent, "cmdline").find(".batch]") != std::string::npos;
  return is_batch_script || (task->has_terminal && pid != getpid());
}

}  // namespace

std::vector<std::string> expand_host_list(std::string_view list, size_t most) {
  std::vector<std::string> names;
  while (!list.empty() && names.size() < most) {
    size_t end = 0;
    for (bool in_brackets = false; end < list.size() && (in_brackets || list[end] != ','); ++end)
      in_brackets = list[end] == '[' || (in_brackets && list[end] != ']');
    expand_name("", list.substr(0, end), most, names);
    list.remove_prefix(std::min(end + 1, list.size()));
  }
  return names;
}

bool place_in_slurm_step(JobOptions& options, bool hosts_given) {
  // A rank inherits its launcher's variables.
  if (!variable("HALYARD_RANK").empty() || has_variables_of_interactive_step()) return false;
  const auto tasks = static_cast<HostIndex>(number_in("SLURM_STEP_NUM_TASKS"));
  if (tasks == 0 && !hosts_given && number_in("SLURM_JOB_NUM_NODES") > 1)
    fmt::print(stderr,
               "halyard: warning: this runs on one of the allocation's nodes; to use them all, start it with "
               "srun --ntasks-per-node=1\n");
  if (tasks <= 1 || (hosts_given && options.hosts == 1)) return false;

  if (!hosts_given) options.hosts = tasks;
  if (options.hosts > tasks)
    fail(HALYARD_INVALID_ARGUMENT, "--hosts is {}, but srun has started only {} tasks", options.hosts, tasks);
  const auto task = static_cast<HostIndex>(number_in("SLURM_PROCID"));
  options.spare = task >= options.hosts;
  options.host_index = options.spare ? 0 : task;
  if (options.rendezvous.empty()) options.rendezvous = choose_rendezvous();
  return true;
}

}  // namespace halyard
