// `halyard check`: launches the workers, injects the faults, and judges the records.
#include <fmt/format.h>

#include <cmath>
#include <cstdlib>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/text.h"
#include "check/injector.h"
#include "check/report.h"
#include "cli/commands.h"
#include "cli/options.h"

namespace halyard {
namespace check {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Workload, seed, seconds, groups, rate, round, batch_bytes, recover, share_faults,
                                   records, host)

namespace {

namespace fs = std::filesystem;

struct Arguments {
  JobOptions job{.ranks = 8, .restarts = JobOptions::kEndlessRestarts};
  Workload workload{.groups = 0};
  std::vector<std::string> faults = default_fault_kinds();
  std::vector<fs::path> places;  // to judge
  Terms terms;
  bool json = false;
  std::string worker;
};

struct Outcome {
  bool right;
  std::string report;
};

Outcome pass_judgement(const Arguments& arguments, const std::vector<fs::path>& places) {
  const Records records = load_records(places);
  const Judgement judgement = judge(records, arguments.terms);
  return {judgement.violations.empty() && judgement.false_failures.empty(),
          (arguments.json ? report_as_json : report_as_text)(records, arguments.terms, judgement)};
}

// Records of an earlier run would be judged with this one's.
fs::path prepare_folder(const fs::path& wanted) {
  if (wanted.empty()) {
    std::string name = fs::temp_directory_path() / "halyard-check-XXXXXX";
    if (!mkdtemp(name.data())) fail_errno("make a folder for the records");
    return name;
  }
  fs::create_directories(wanted);
  if (!fs::is_empty(wanted)) fail(HALYARD_INVALID_ARGUMENT, "--records: {} is not empty", wanted.string());
  return fs::absolute(wanted);
}

std::vector<Step> complete_workload(Arguments& arguments) {
  const JobOptions& job = arguments.job;
  Workload& workload = arguments.workload;
  if (workload.groups == 0) workload.groups = job.ranks >= 8 ? 2 : 1;
  if (job.ranks < workload.groups)
    fail(HALYARD_INVALID_ARGUMENT, "-n must be at least {}, for every group to have a rank", workload.groups);
  if (workload.batch_bytes < 64 || workload.batch_bytes > 256 * kMiB)
    fail(HALYARD_INVALID_ARGUMENT, "--bytes must be from 64 to 256MiB");
  workload.recover = job.restarts > 0;
  workload.host = static_cast<int>(job.host_index);

  std::vector<Step> schedule = draw_schedule(workload, job.ranks, arguments.faults);
  const bool chosen = arguments.faults != default_fault_kinds() &&
                      std::ranges::find_first_of(arguments.faults, fault_kinds()) != arguments.faults.end();
  if (chosen && schedule.empty())
    fail(HALYARD_INVALID_ARGUMENT, "none of these --faults fits in the run; give it more --seconds, or more ranks");
  workload.share_faults = job.hosts > 1 && !schedule.empty();
  return schedule;
}

int run_check(Arguments& arguments) {
  if (!arguments.worker.empty()) {
    const char* rank = std::getenv("HALYARD_RANK");
    return run_worker(nlohmann::json::parse(arguments.worker),
                      static_cast<int>(parse_integer(rank ? rank : "", 0, INT_MAX)));
  }
  const Workload& given = arguments.workload;
  if (!std::isfinite(given.seconds + given.rate + given.round + arguments.terms.skew))
    fail(HALYARD_INVALID_ARGUMENT, "--seconds, --rate, --round and --skew must be finite");
  arguments.terms.faults_known = std::ranges::count(arguments.faults, "outside") == 0;
  if (!arguments.places.empty()) {
    const Outcome outcome = pass_judgement(arguments, arguments.places);
    fmt::print("{}", outcome.report);
    return outcome.right ? 0 : 1;
  }

  std::vector<Step> schedule = complete_workload(arguments);
  Workload& workload = arguments.workload;
  if (arguments.job.host_index >= arguments.job.hosts)
    fail(HALYARD_INVALID_ARGUMENT, "--host-index must be below --hosts");
  const bool keep = !workload.records.empty();
  workload.records = prepare_folder(workload.records);
  int status = 0;
  try {
    Injector injector(workload, arguments.job, std::move(schedule));
    status = launch(arguments.job,
                    {fs::read_symlink("/proc/self/exe"), "check", "--worker", nlohmann::json(workload).dump()},
                    injector.hooks());
  } catch (const Error&) {
    if (!keep) fs::remove_all(workload.records);
    throw;
  }
  if (status != 0) fmt::print(stderr, "halyard: the job ended with status {}\n", status);
  const Outcome outcome = pass_judgement(arguments, {workload.records});
  const bool right = outcome.right && status == 0;
  if (keep || !right || !arguments.terms.faults_known)
    fmt::print(stderr, "halyard: the records are in {}\n", workload.records.string());
  else
    fs::remove_all(workload.records);
  fmt::print("{}", outcome.report);
  return right ? 0 : 1;
}

void add_load_options(CLI::App& command, Arguments& arguments) {
  Workload& workload = arguments.workload;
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
}  // namespace check

void add_check_command(CLI::App& app, int& exit_status) {
  using namespace check;
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand("check", "Inject faults under load, and judge the job against the contract");
  add_job_options(command, arguments->job);
  command.add_option("--seconds", arguments->workload.seconds, "How long the job runs")
      ->type_name("S")
      ->check(CLI::PositiveNumber.description(""))
      ->capture_default_str();
  command.add_option("--seed", arguments->workload.seed, "Chooses the load and the faults")
      ->type_name("X")
      ->capture_default_str();

  std::vector<std::string> kinds = fault_kinds();
  const std::string help =
      fmt::format("Which to inject: {}; none; or outside, if they come from there", fmt::join(kinds, ", "));
  kinds.insert(kinds.end(), {"none", "outside"});
  command.add_option("--faults", arguments->faults, help)
      ->type_name("KIND,...")
      ->delimiter(',')
      ->check(CLI::IsMember(kinds).description(""));
  command.add_flag("--json", arguments->json, "End on one line of JSON");
  command.add_option("--records", arguments->workload.records, "Keep this host's records in an empty folder")
      ->type_name("DIR");
  command.add_option("--judge", arguments->places, "Run nothing, and judge these records and *.faults files")
      ->type_name("PATH")
      ->check(CLI::ExistingPath.description(""));
  command.add_option("--skew", arguments->terms.skew, "How many seconds the hosts' clocks may differ by")
      ->type_name("S");
  add_load_options(command, *arguments);
  command.add_option("--worker", arguments->worker)->group("");
  command.footer("Example:\n  halyard check -n 8 --seconds 60 --seed 7\ndocs/testing.md says more.");
  command.callback([arguments, &command, &exit_status] {
    arguments->job.work = describe_work(command, {"--json", "--records", "--seconds", "--skew"});
    exit_status = run_check(*arguments);
  });
}

}  // namespace halyard
