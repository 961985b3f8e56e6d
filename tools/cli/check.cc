// `halyard check`.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <memory>

#include "base/text.h"
#include "check/run.h"
#include "cli/commands.h"
#include "cli/options.h"

namespace halyard::check {
namespace {

void add_load_options(CLI::App& command, Options& options) {
  Workload& workload = options.workload;
  const char* group = "The load";
  const auto choose = [&workload](const std::string& name) {
    workload.load = name == "stencil" ? Workload::kStencil : Workload::kPuts;
  };
  command
      .add_option_function<std::string>("--load", choose,
                                        "Uneven puts, or halo steps with compression and checkpoints [puts]")
      ->check(CLI::IsMember({"puts", "stencil"}))
      ->group(group);
  command
      .add_option("--groups", workload.groups,
                  "Split the ranks into G groups, which exchange no data [2 from 8 ranks on]")
      ->type_name("G")
      ->check(CLI::PositiveNumber.description(""))
      ->group(group);
  command
      .add_option("--rate", workload.rate, "Batches of about 30 puts, or steps, a second at each rank; 0 for no limit")
      ->type_name("HZ")
      ->check(CLI::NonNegativeNumber.description(""))
      ->group(group);
  add_parsed(command, "--bytes", workload.batch_bytes, parse_size,
             "The largest batch; each rank needs up to 35 times this in memory")
      ->type_name("B")
      ->group(group);
  command.add_option("--round", workload.round, "Seconds between a group's collective calls")
      ->type_name("S")
      ->check(CLI::PositiveNumber.description(""))
      ->group(group);
}

void add_stencil_options(CLI::App& command, Workload& workload) {
  const char* group = "With --load stencil";
  add_parsed(command, "--strip-bytes", workload.strip_bytes, parse_size, "The largest of a step's six strips [64KiB]")
      ->type_name("B")
      ->group(group);
  add_parsed(command, "--state-bytes", workload.state_bytes, parse_size, "What each rank saves in a checkpoint [1MiB]")
      ->type_name("B")
      ->group(group);
  command
      .add_option("--checkpoint-every", workload.checkpoint_every,
                  "Steps between checkpoints; 0 lets the library choose")
      ->type_name("N")
      ->capture_default_str()
      ->group(group);
  command
      .add_option("--checkpoint-dir", workload.checkpoint_directory,
                  "Also write them to this directory, which all hosts share")
      ->type_name("DIR")
      ->group(group);
}

}  // namespace
}  // namespace halyard::check

void halyard::add_check_command(CLI::App& app, int& exit_status) {
  using namespace check;
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("check", "Inject faults under load, and judge the job against the contract");
  add_job_options(command, options->job);
  command.add_option("--seconds", options->workload.seconds, "How long the job runs")
      ->type_name("S")
      ->check(CLI::PositiveNumber.description(""))
      ->capture_default_str();
  command.add_option("--seed", options->workload.seed, "Chooses the load and the faults")
      ->type_name("X")
      ->capture_default_str();

  std::vector<std::string> kinds = fault_kinds();
  const std::string help =
      fmt::format("Which to inject: {}; none; or outside, if another program injects them", fmt::join(kinds, ", "));
  kinds.insert(kinds.end(), {"none", "outside"});
  command.add_option("--faults", options->faults, help)
      ->type_name("KIND,...")
      ->delimiter(',')
      ->check(CLI::IsMember(kinds).description(""));
  add_parsed(command, "--corrupt", options->corrupt, parse_probability,
             "Also flip a bit in this share of the ranks' records and datagrams, such as 0.01")
      ->type_name("P");
  add_json_flag(command, options->json, "Print the result as a last line of JSON");
  command.add_option("--records", options->workload.records, "Keep this host's records in an empty folder")
      ->type_name("DIR");
  command.add_option("--judge", options->records_to_judge, "Run nothing, and judge these records and *.faults files")
      ->type_name("PATH")
      ->check(CLI::ExistingPath.description(""));
  command.add_option("--skew", options->judging.skew, "How many seconds the hosts' clocks may differ by")
      ->type_name("S");
  command.add_option("--machine", options->workload.machine, "What *.faults files call this machine [its host name]")
      ->type_name("NAME");
  add_load_options(command, *options);
  add_stencil_options(command, options->workload);
  command.add_option("--worker", options->worker)->group("");
  command.footer("Example:\n  halyard check -n 8 --seconds 60 --seed 7\ndocs/benchmarks.md says more.");
  command.callback([options, &command, &exit_status] {
    options->job.work = describe_work(command, {"--json", "--machine", "--records", "--seconds", "--skew"});
    exit_status = run(*options);
  });
}
