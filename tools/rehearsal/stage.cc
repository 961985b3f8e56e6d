#include "rehearsal/stage.h"

#include <csignal>
#include <cstdlib>
#include <utility>

#include "base/error.h"
#include "base/file_names.h"
#include "bootstrap/launcher_page.h"
#include "common/temporary_folder.h"
#include "launcher/launch.h"

namespace halyard::rehearsal {
namespace {

// For a program that kills a rank by itself, as the manual's examples do.
constexpr unsigned kLeastRestarts = 3;

// Takes one process's lines into a run, and the marks out of them. A mark may come in the middle of a line.
class Transcript {
 public:
  void take(Run& run, Rank rank, std::string_view line) {
    for (const std::string_view mark : {archive::kMarkOfSteps, archive::kMarkOfResults}) {
      if (!line.ends_with(mark)) continue;
      begun_ += line.substr(0, line.size() - mark.size());
      is_at_results_ = mark == archive::kMarkOfResults;
      return;
    }
    if (is_at_results_ && begun_.empty()) run.results.insert(run.lines.size());
    run.lines.emplace_back(rank, std::exchange(begun_, {}).append(line));
  }

  void end(Run& run, Rank rank) {
    if (!begun_.empty()) take(run, rank, "");
    is_at_results_ = false;
  }

 private:
  std::string begun_;
  bool is_at_results_ = false;
};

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
    run.folder.set_stop(object, {moment, disturbance.kind, disturbance.pause});
  for (const auto& [object, moment] : disturbance.last_steps) run.folder.set_last_step(object, moment.step);
  JobOptions options = options_;
  options.restarts = std::max<unsigned>(options.restarts, kLeastRestarts + disturbance.stops.size());
  if (!options.checkpoint_dir.empty()) options.checkpoint_dir = run.folder.checkpoints() / "store";
  std::filesystem::create_directories(run.folder.checkpoints());
  setenv("HALYARD_REHEARSAL", run.folder.path().c_str(), 1);
  input_.rewind();

  Rank started = 0;
  std::map<Rank, Transcript> transcripts;
  const auto begin = [&](Rank rank, pid_t) { transcripts[rank].end(run, rank), ++started; };
  const auto keep = [&](Rank rank, Stream stream, std::string_view line) {
    if (stream == Stream::kOut) transcripts[rank].take(run, rank, line);
    if (started <= 2 * options.ranks) run.early_lines = run.lines.size();
    return stream == Stream::kOut && runs_ > 1;
  };
  WrittenFiles written(scratch_, changed_by_ranks_);
  const Time began = now();
  const int status = launch(options, command_, {.on_start = begin, .on_line = keep});
  for (auto& [rank, transcript] : transcripts) transcript.end(run, rank);
  run.took = now() - began;
  run.has_restarted = started > options.ranks;
  if (status == 128 + SIGINT || status == 128 + SIGTERM) throw Failure{kInterrupted, status};
  run.has_file_in_doubt = status == kFileInDoubtStatus && disturbance.kills();
  if (status != 0 && !run.has_file_in_doubt)
    throw Failure{fmt::format("the program fails when it is run {}{}", disturbance.name,
                              input_.is_cut_short() ? "; if it reads its standard input, give it a file" : ""),
                  status};
  std::filesystem::remove_all(run.folder.checkpoints());
  for (const auto& [path, length] : runs_ == 1 ? run.folder.changed_files() : archive::ChangedFiles())
    written.add(*changed_by_ranks_.insert(name_of_resolved_file(path)).first, length);
  run.written = written.read();
  return run;
}

}  // namespace halyard::rehearsal
