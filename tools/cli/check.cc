// `halyard check`.
#include <fmt/format.h>

#include <memory>

#include "base/text.h"
#include "check/run.h"
#include "cli/commands.h"
#include "cli/options.h"

namespace halyard {
namespace {

using namespace check;

void add_load_options(CLI::App& command, Options& options) {
  Workload& workload = options.workload;
  const char* group = "The load";
  command
      .add_option("--groups", workload.groups, "Split the ranks into G groups, which fail apart [2 from 8 ranks on]")
      ->type_name("G")
      ->check(CLI::PositiveNumber.description(""))
      ->group(group);
  command.add_option("--rate", workload.rate, "Batches of about 30 puts a second from each rank; 0 for no limit")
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

}  // namespace

void add_check_command(CLI::App& app, int& exit_status) {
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
      fmt::format("Which to inject: {}; none; or outside, if they come from there", fmt::join(kinds, ", "));
  kinds.insert(kinds.end(), {"none", "outside"});
  command.add_option("--faults", options->faults, help)
      ->type_name("KIND,...")
      ->delimiter(',')
      ->check(CLI::IsMember(kinds).description(""));
  command.add_flag("--json", options->json, "End on one line of JSON");
  command.add_option("--records", options->workload.records, "Keep this host's records in an empty folder")
      ->type_name("DIR");
  command.add_option("--judge", options->records_to_judge, "Run nothing, and judge these records and *.faults files")
      ->type_name("PATH")
      ->check(CLI::ExistingPath.description(""));
  command.add_option("--skew", options->terms.skew, "How many seconds the hosts' clocks may differ by")->type_name("S");
  add_load_options(command, *options);
  command.add_option("--worker", options->worker)->group("");
  command.footer("Example:\n  halyard check -n 8 --seconds 60 --seed 7\ndocs/testing.md says more.");
  command.callback([options, &command, &exit_status] {
    options->job.work = describe_work(command, {"--json", "--records", "--seconds", "--skew"});
    exit_status = run(*options);
  });
}

}  // namespace halyard
