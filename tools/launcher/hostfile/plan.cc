#include "launcher/hostfile/plan.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <filesystem>

#include "launcher/launch.h"
#include "launcher/mesh/hub_address.h"
#include "path/secret.h"

namespace halyard::launcher::hostfile {
namespace {

// Nobody could answer a prompt, and a terminal would change the orders.
constexpr const char* kDefaultSsh = "ssh -T -o BatchMode=yes";

bool is_passed_on(std::string_view name) {
  const auto setting = std::ranges::find(setting_table(), name, &SettingInfo::name);
  if (setting != setting_table().end()) return !setting->help.starts_with("set by the launcher");
  return name == "PATH" || name == "LD_LIBRARY_PATH" || name == "PYTHONPATH" || name.starts_with("OMP_") ||
         name.starts_with("OMPI_MCA_") || name.starts_with("MPIR_CVAR_") || name.starts_with("DEVITO_");
}

std::map<std::string, std::string> variables_to_pass(const std::vector<std::string>& named) {
  std::map<std::string, std::string> variables;
  for (char** entry = environ; *entry; ++entry) {
    const std::string_view variable = *entry, name = variable.substr(0, variable.find('='));
    if (name != variable && is_passed_on(name)) variables.emplace(name, variable.substr(name.size() + 1));
  }
  for (const std::string& word : named) {
    const std::string name = word.substr(0, word.find('='));
    const char* value = name == word ? std::getenv(name.c_str()) : word.c_str() + name.size() + 1;
    if (name.empty() || !value) fail(HALYARD_INVALID_ARGUMENT, "--env: there is no variable {:?}", name);
    if (name.starts_with("HALYARD_") && name != word)
      fail(HALYARD_INVALID_ARGUMENT, "--env: set {} in this command's environment, from which it is passed on", name);
    variables[name] = value;
  }
  return variables;
}

// ssh gives its words to a shell, while `docker exec` does not. Both take a word that needs no quotes.
std::string quoted_if_needed(const std::string& word) {
  const auto is_safe = [](unsigned char each) {
    return std::isalnum(each) || std::string_view("/._-+@:,").find(static_cast<char>(each)) != std::string_view::npos;
  };
  if (std::ranges::all_of(word, is_safe)) return word;
  std::string quoted = "'";
  for (const char each : word) quoted += each == '\'' ? "'\\''" : std::string(1, each);
  return quoted + "'";
}

// A spare may be given any host's ranks, and host 0 has the most.
void check_slots(const Plan& plan) {
  for (HostIndex index = 0; index < plan.machines.size(); ++index) {
    const Machine& machine = plan.machines[index];
    const uint64_t share = plan.options.block_of(index < plan.options.hosts ? index : 0).count;
    if (machine.slots && share > *machine.slots)
      fail(HALYARD_INVALID_ARGUMENT,
           "{}, line {}: {} has slots={}, but would run {} ranks, since they are spread evenly; lower -n, or raise its "
           "slots",
           plan.request.file, machine.line, machine.name, *machine.slots, share);
  }
}

}  // namespace

Plan::Plan(const Request& request, JobOptions its_options)
    : request(request),
      options(std::move(its_options)),
      settings(Settings::from_environment()),
      machines(read_host_file(request.file)),
      common{std::filesystem::current_path(), variables_to_pass(request.variables), request.arguments} {
  if (!request.hosts_given) options.hosts = std::min<size_t>(machines.size(), std::max(options.ranks, 1));
  if (options.hosts > machines.size())
    fail(HALYARD_INVALID_ARGUMENT, "--hosts is {}, but {} names only {}; a name that is repeated counts once",
         options.hosts, request.file, machines.size());
  if (!settings.advertise.empty() && machines.size() > 1)
    fail(HALYARD_BAD_SETTING, "HALYARD_ADVERTISE would be passed on to every machine; set it in each one's own login");
  if (settings.secret.empty()) settings.secret = random_passphrase();
  common.variables["HALYARD_SECRET"] = settings.secret;
  common.variables["HALYARD_WARNED_OF"] = settings.warn_of_misspellings();
  common.variables["PWD"] = common.directory;

  check_size_of_job(options);
  if (!options.rendezvous.empty()) mesh::parse_hub_addresses(options.rendezvous);
  if (machines.size() > options.hosts && (options.hosts == 1 || (options.restarts == 0 && options.tasks == 0))) {
    fmt::print(stderr, "halyard: using {} of the {} machines in {}, since spares need {}\n", options.hosts,
               machines.size(), request.file, options.hosts == 1 ? "a job on several hosts" : "--restarts");
    machines.resize(options.hosts);
  }
  check_slots(*this);
}

std::vector<std::string> Plan::call(const Machine& machine) const {
  const std::string self = std::filesystem::read_symlink("/proc/self/exe"), argument(kAwaitOrders);
  if (request.ssh.empty() && machine.user.empty() && machine.name == "localhost") return {self, argument};
  const std::string script = fmt::format("exec {} \"$@\"", request.ssh.empty() ? kDefaultSsh : request.ssh);
  return {"/bin/sh", "-c", script, "sh", machine.user + machine.name, quoted_if_needed(self), argument};
}

void Plan::choose_rendezvous(std::span<const Machine* const> founders) {
  if (!options.rendezvous.empty()) return;
  const bool is_all_here = std::ranges::all_of(founders, &Machine::is_loopback);
  // A range with no more than the ranks and their launcher need has no room for it.
  PortRange ports = settings.ports;
  if (ports.first != 0 && ports.last - ports.first < options.block_of(0).count + 2)
    ports.first = ports.last = ports.last == UINT16_MAX ? ports.first - 1 : ports.last + 1;
  std::vector<std::string> entries;
  for (const Machine* machine : founders)
    if (entries.size() < mesh::kChosenHubs && (is_all_here || !machine->is_loopback()))
      entries.push_back(mesh::HubAddress{machine->name, mesh::choose_hub_port(ports, random_word())}.text());
  options.rendezvous = fmt::format("{}", fmt::join(entries, ","));
}

Commission Plan::commission(HostIndex index) const {
  Commission commission = common;
  commission.arguments.insert(
      commission.arguments.begin(),
      {"run", isatty(STDOUT_FILENO) ? "--tether=terminal" : "--tether=pipe", fmt::format("--hosts={}", options.hosts),
       index == kNoHost ? "--spare" : fmt::format("--host-index={}", index), "--rendezvous=" + options.rendezvous});
  return commission;
}

}  // namespace halyard::launcher::hostfile
