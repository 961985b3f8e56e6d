// `halyard run`, and the options that it shares with the other subcommands that launch a job.
#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "commands.h"

namespace halyard {
namespace {

constexpr const char* kManyHosts = "On several hosts (start the command once on each, with the same HALYARD_SECRET)";

}  // namespace

void add_job_options(CLI::App& command, JobOptions& options) {
  command.add_option("-n,--ranks", options.ranks, "How many ranks the whole job has")
      ->type_name("N")
      ->required(options.ranks == 0);
  command.add_option("--restarts", options.restarts, "Replace failed ranks, up to K times on each host")
      ->type_name("K");
  command.add_flag("--bind", options.bind, "Give each rank its own share of this host's cores");

  CLI::Option* hosts = command.add_option("--hosts", options.hosts, "How many hosts there are");
  hosts->type_name("H")->group(kManyHosts);
  CLI::Option* index = command.add_option("--host-index", options.host_index, "Which host this is, from 0");
  index->type_name("I")->group(kManyHosts)->needs(hosts);
  command.add_option("--rendezvous", options.rendezvous, "Where the hosts meet: an address of one, or of several")
      ->type_name("ADDR:PORT[,...]")
      ->group(kManyHosts)
      ->needs(hosts)
      ->needs(index);
}

std::string describe_work(const CLI::App& command, std::vector<std::string> each_hosts_own) {
  each_hosts_own.insert(each_hosts_own.end(), {"--host-index", "--rendezvous", "--restarts", "--bind"});
  std::string work = command.get_name();
  for (const CLI::Option* option : command.get_options())
    if (std::ranges::count(each_hosts_own, option->get_name()) == 0)
      work += fmt::format("\n{}", fmt::join(option->results(), "\t"));
  return work;
}

void add_run_command(CLI::App& app, int& exit_status, std::span<char*> command_line) {
  const auto options = std::make_shared<JobOptions>();
  CLI::App* run = app.add_subcommand("run", "Run a program as a job");
  add_job_options(*run, *options);
  const CLI::Option* mixed =
      run->add_flag("--mixed")->description("Let the hosts run different programs or arguments")->group(kManyHosts);
  CLI::Option* program = run->add_option("PROGRAM", "The program and its arguments");
  program->expected(1, -1)->allow_extra_args()->required();
  run->positionals_at_end();
  run->footer(
      "Examples:\n"
      "  halyard run -n 8 -- ./wave --steps 1000\n"
      "  halyard run -n 64 --hosts 16 --host-index 3 --rendezvous 10.0.0.1:7000 --restarts 2 -- ./wave");
  run->callback([=, &exit_status] {
    // CLI11's own copy of the words will not do, since it takes one such as "[a,b]" for a list.
    const std::span<char*> words = command_line.last(std::ranges::count(run->parse_order(), program));
    if (!*mixed) options->work = describe_work(*run, {});
    exit_status = launch(*options, {words.begin(), words.end()});
  });
}

}  // namespace halyard
