#include "check/run.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cmath>
#include <csignal>
#include <cstdlib>

#include "base/error.h"
#include "base/proc.h"
#include "base/text.h"
#include "check/batch.h"
#include "check/injector.h"
#include "check/report.h"
#include "common/temporary_folder.h"

namespace halyard::check {
namespace {

namespace fs = std::filesystem;

struct Outcome {
  bool right;
  bool ran_out_of_restarts;
  std::string report;
};

Outcome judge_and_report(const Options& options, const std::vector<fs::path>& places) {
  Records records = load_records(places);
  const Judgement judgement = judge_with_and_without_waits(records, options.judging);
  return {judgement.violations.empty() && judgement.false_failures.empty(), judgement.ran_out_of_restarts,
          (options.json ? report_as_json : report_as_text)(records, options.judging, judgement)};
}

// Records of an earlier run would be judged with this one's.
fs::path prepare_folder(const fs::path& wanted) {
  if (wanted.empty()) return make_temporary_folder("halyard-check");
  fs::create_directories(wanted);
  if (!fs::is_empty(wanted)) fail(HALYARD_INVALID_ARGUMENT, "--records: {} is not empty", wanted.string());
  return fs::absolute(wanted);
}

std::vector<Step> complete_workload(Options& options) {
  const JobOptions& job = options.job;
  Workload& workload = options.workload;
  if (workload.groups == 0) workload.groups = job.ranks >= 8 ? 2 : 1;
  if (job.ranks < workload.groups)
    fail(HALYARD_INVALID_ARGUMENT, "-n must be at least {}, for every group to have a rank", workload.groups);
  if (workload.batch_bytes < 64 || workload.batch_bytes > 256 * kMiB)
    fail(HALYARD_INVALID_ARGUMENT, "--bytes must be from 64 to 256MiB");
  workload.recover = job.restarts > 0;
  if (workload.recover && job.restarts != JobOptions::kEndlessRestarts && job.hosts == 1)
    workload.restarts = job.restarts;
  workload.host = job.spare ? -1 : static_cast<int>(job.host_index);

  if (workload.strip_bytes < 64 || workload.strip_bytes > 256 * kMiB || workload.state_bytes < 64)
    fail(HALYARD_INVALID_ARGUMENT, "--strip-bytes must be from 64 to 256MiB, and --state-bytes at least 64");
  workload.launcher_id = Random{static_cast<uint64_t>(unix_now() * 1e6), static_cast<uint64_t>(getpid())}.next();
  if (workload.machine.empty()) workload.machine = host_name();
  if (options.faults.empty()) options.faults = default_fault_kinds(workload.load);

  std::vector<Step> schedule = draw_schedule(workload, job.ranks, options.faults);
  const bool chosen = options.faults != default_fault_kinds(workload.load) &&
                      std::ranges::find_first_of(options.faults, fault_kinds()) != options.faults.end();
  if (chosen && schedule.empty())
    fail(HALYARD_INVALID_ARGUMENT, "none of these --faults fits in the run; give it more --seconds, or more ranks");
  if (std::ranges::count(schedule, Step::Action::kFillDisk, &Step::action) > 0)
    DiskFiller::check_is_small(workload.checkpoint_directory);
  workload.share_faults = job.hosts > 1 && !schedule.empty();
  if (job.spare) schedule.clear();
  return schedule;
}

void impair_the_ranks(double corrupt) {
  if (corrupt == 0) return;
  const char* const given = std::getenv("HALYARD_IMPAIR");
  const std::string others = given && *given ? fmt::format("{},", given) : "";
  setenv("HALYARD_IMPAIR", fmt::format("{}corrupt={:.12f}", others, corrupt).c_str(), 1);
}

void print_report(const std::string& report) {
  if (std::fputs(report.c_str(), stdout) < 0 || std::fflush(stdout) != 0) fail_errno("write the report");
}

}  // namespace

int run(Options options) {
  if (!options.worker.empty()) {
    const char* rank = std::getenv("HALYARD_RANK");
    return run_worker(parse_workload(options.worker), static_cast<int>(parse_integer(rank ? rank : "", 0, INT_MAX)));
  }
  const Workload& given = options.workload;
  if (!std::isfinite(given.seconds + given.rate + given.round + options.judging.skew))
    fail(HALYARD_INVALID_ARGUMENT, "--seconds, --rate, --round and --skew must be finite");
  options.judging.faults_known = std::ranges::count(options.faults, "outside") == 0;
  if (!options.records_to_judge.empty()) {
    const Outcome outcome = judge_and_report(options, options.records_to_judge);
    print_report(outcome.report);
    return outcome.right ? 0 : 1;
  }

  std::vector<Step> schedule = complete_workload(options);
  Workload& workload = options.workload;
  if (options.job.host_index >= options.job.hosts) fail(HALYARD_INVALID_ARGUMENT, "--host-index must be below --hosts");
  impair_the_ranks(options.corrupt);
  const bool keep = !workload.records.empty();
  workload.records = prepare_folder(workload.records);
  int status = 0;
  try {
    const WorkerPages pages(options.job.ranks);
    workload.pages = pages.path();
    Injector injector(workload, options.job, std::move(schedule));
    status = launch(options.job, {fs::read_symlink("/proc/self/exe"), "check", "--worker", to_text(workload)},
                    injector.hooks());
  } catch (const Error&) {
    if (!keep) fs::remove_all(workload.records);
    throw;
  }
  if (status != 0) fmt::print(stderr, "halyard: the job ended with status {}\n", status);
  options.judging.may_be_empty = options.job.hosts > 1;
  options.judging.succeeded = status == 0;
  const Outcome outcome = judge_and_report(options, {workload.records});
  const bool was_ended = status == 128 + SIGINT || status == 128 + SIGTERM;  // as the injector does, if it hangs
  const bool right = outcome.right && (outcome.ran_out_of_restarts ? status != 0 && !was_ended : status == 0);
  if (keep || !right || !options.judging.faults_known)
    fmt::print(stderr, "halyard: the records are in {}\n", workload.records.string());
  else
    fs::remove_all(workload.records);
  print_report(outcome.report);
  return right ? 0 : 1;
}

}  // namespace halyard::check
