#include "rehearsal/stage.h"

#include <csignal>
#include <cstdlib>

#include "base/error.h"
#include "common/temporary_folder.h"
#include "launcher/launch.h"

namespace halyard::rehearsal {
namespace {

// For a program that kills a rank by itself, as the manual's examples do.
constexpr unsigned kLeastRestarts = 3;

}  // namespace

Stage::Stage(JobOptions options, std::vector<std::string> command)
    : options_(std::move(options)),
      command_(std::move(command)),
      scratch_(make_temporary_folder("halyard-rehearsal")) {}

Stage::~Stage() {
  std::error_code ignored;
  std::filesystem::remove_all(scratch_, ignored);
}

Run Stage::run(const Disturbance& disturbance) {
  fmt::print(stderr, "halyard: rehearsal: running the program {}\n", disturbance.name);
  Run run{archive::RehearsalFolder(scratch_ / std::to_string(++runs_))};
  for (const auto& [object, moment] : disturbance.stops)
    run.folder.set_stop(object, {moment, disturbance.kills, disturbance.pause});
  JobOptions options = options_;
  options.restarts = std::max<unsigned>(options.restarts, kLeastRestarts + disturbance.stops.size());
  if (!options.checkpoint_dir.empty()) options.checkpoint_dir = run.folder.checkpoints() / "store";
  std::filesystem::create_directories(run.folder.checkpoints());
  setenv("HALYARD_REHEARSAL", run.folder.path().c_str(), 1);
  input_.rewind();

  Rank started = 0;
  const auto keep = [&](Rank rank, Stream stream, std::string_view line) {
    if (stream == Stream::kOut) run.lines.emplace_back(rank, line);
    if (started <= 2 * options.ranks) run.early_lines = run.lines.size();
    return stream == Stream::kOut && runs_ > 1;
  };
  const WrittenFiles written(scratch_);
  const Time began = now();
  const int status = launch(options, command_, {.on_start = [&](Rank, pid_t) { ++started; }, .on_line = keep});
  run.took = now() - began;
  run.has_restarted = started > options.ranks;
  if (status == 128 + SIGINT || status == 128 + SIGTERM) throw Failure{"interrupted", status};
  if (status != 0)
    throw Failure{fmt::format("the program fails when it is run {}{}", disturbance.name,
                              input_.is_cut_short() ? "; if it reads its standard input, give it a file" : ""),
                  status};
  std::filesystem::remove_all(run.folder.checkpoints());
  run.files = written.digests();
  return run;
}

}  // namespace halyard::rehearsal
