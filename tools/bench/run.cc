#include "bench/run.h"

#include <unistd.h>

#include <filesystem>
#include <set>

#include "bench/report.h"
#include "bench/side_jobs.h"
#include "bench/worker.h"

namespace halyard::bench {
namespace {

std::vector<std::string> command_of_ranks(std::span<char*> command_line) {
  std::vector<std::string> command(command_line.begin(), command_line.end());
  command[0] = std::filesystem::read_symlink("/proc/self/exe");
  if (command.back() == "--") command.pop_back();
  command.push_back(fmt::format("--launched-at={:.6f}", unix_now()));
  if (isatty(STDOUT_FILENO)) command.emplace_back("--terminal");
  return command;
}

int launch_ranks(const JobOptions& job, const std::vector<std::string>& command) {
  bool wrong = false;  // a rank that is killed loses its count of wrong bytes, so the launcher watches the output too
  std::set<std::string> failures;
  const auto on_line = [&](Rank, Stream, std::string_view line) {
    wrong |= line.starts_with(kWrongMark);
    return line.starts_with(kFailureMark) && !failures.emplace(line.substr(line.find(':') + 1)).second;
  };
  const int status = launch(job, command, {.on_line = on_line});
  return status == 0 && wrong ? 1 : status;
}

int run_as_rank(const CommonOptions& common, FunctionRef<Json()> benchmark) {
  const halyard_init_options options{.size = sizeof options, .will_rejoin = common.job.restarts > 0};
  const halyard_status joined = halyard_init(&options);
  must(joined == HALYARD_PEER_FAILED && options.will_rejoin ? halyard_rejoin() : joined);
  try {
    const Json result = benchmark();
    if (common.json && !common.side.served && my_rank() == 0) say(result.dump());
    // Every rank has the result by now, so a peer's failure during finalize does not invalidate it.
    if (const halyard_status left = halyard_finalize(); left != HALYARD_PEER_FAILED) must(left);
    return result.number("wrong") == 0 ? 0 : 1;
  } catch (const Failure& failure) {
    if (failure.status != HALYARD_PEER_FAILED) throw;
    announce(failure);
    return 1;
  }
}

}  // namespace

int run(const CommonOptions& options, std::span<char*> command_line, FunctionRef<Json()> benchmark) {
  if (options.launched_unix != 0) return run_as_rank(options, benchmark);
  const auto launch_main = [&](const std::vector<std::string>& command) { return launch_ranks(options.job, command); };
  if (std::ranges::none_of(options.variants, &Variant::needs_side_job))
    return launch_main(command_of_ranks(command_line));
  return launch_with_side_jobs(options.job, command_of_ranks(command_line), options.variants, launch_main);
}

}  // namespace halyard::bench
