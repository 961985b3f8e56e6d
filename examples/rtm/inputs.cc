#include "inputs.h"

#include <fmt/ranges.h>
#include <xxhash.h>

#include <set>

#include "positions.h"
#include "ranks.h"
#include "results.h"

namespace seismic {
namespace {

constexpr int kDefaultShots = 12;
constexpr double kMostSteps = 1e7;

// Long enough for a slanting echo from the bottom of the model's middle.
double time_to_listen(const Model& model) {
  double down = 0;
  for (const float speed : model.column(model.size[0] / 2, model.size[1] / 2)) down += model.spacing[2] / speed;
  return 2.5 * down;
}

uint64_t digest_of_text(const std::string& text) { return XXH3_64bits(text.data(), text.size()); }

std::string describe_without_traces(const Survey& survey, const Options& options) {
  std::string text = fmt::format("{} {} {}", digest_of(survey), survey.shots, options.origin);
  for (const Place place : {Place(0, 0), Place(1, 0), Place(0, 1)}) {
    const Place on_map = survey.model.frame.to_map(place);
    text += fmt::format(" {:.6f} {:.6f}", on_map.real(), on_map.imag());
  }
  if (survey.model.top != 0) text += fmt::format(" from {}", survey.model.top);
  return text;
}

// A task cannot afford to read every shot's samples, so a file of traces is known by its path, size and date.
std::vector<std::string> describe_traces(const Options& options) {
  std::vector<std::string> texts;
  std::set<std::filesystem::path> paths;
  for (const std::string& name : options.traces_files) {
    const std::filesystem::path path = std::filesystem::canonical(name);
    if (!paths.insert(path).second) fail("--traces names {} twice", name);
    texts.push_back(
        fmt::format(" {} {} {}", path.string(), file_size(path), last_write_time(path).time_since_epoch().count()));
  }
  return texts;
}

}  // namespace

Inputs::Inputs(const Options& options) : options_(options) {
  at_rank_0([&] { read(); });
  const auto share = [](auto&... values) { (broadcast(values), ...); };
  share(survey_.model.size, survey_.model.spacing, survey_.model.slowest, survey_.model.fastest);
  share(survey_.is_2d, survey_.time_step, survey_.frequency, survey_.steps, survey_.shots, survey_.digest);
}

void Inputs::read() {
  if (!options_.complaint.empty()) fail("{}", options_.complaint);
  for (const std::string& name : options_.traces_files)
    if (!std::filesystem::is_regular_file(name)) fail("--traces names {}, which is not a file", name);
  if (!options_.traces_files.empty()) files_.emplace(options_.traces_files);
  count_shots();

  ModelArguments model = options_.model;
  survey_.model = make_model(model, survey_.warnings);
  survey_.is_2d = survey_.model.size[1] == 1;
  survey_.frequency = options_.frequency;
  survey_.time_step = choose_time_step(survey_, options_.milliseconds / 1e3);
  const double seconds =
      survey_.peak_time() + (files_ ? files_->duration(survey_.shots) : time_to_listen(survey_.model));
  const double steps = options_.steps > 0 ? options_.steps : std::round(seconds / survey_.time_step) + 1;
  if (steps > kMostSteps) fail("a shot would take {:g} steps; check --dt and --frequency, or give --steps", steps);
  survey_.steps = static_cast<int>(steps);
  take_digests();

  for (const Crash& crash : options_.crashes)
    if (crash.shot >= survey_.shots || crash.step >= survey_.steps)
      fail("--crash needs a shot below {} and a step below {}", survey_.shots, survey_.steps);
  check_results(options_, survey_);
  warn_if_coarse(survey_);
  for (const std::string& warning : survey_.warnings) fmt::print(stderr, "halyard-rtm: warning: {}\n", warning);
}

void Inputs::count_shots() {
  survey_.shots = options_.shots > 0 ? options_.shots
                  : files_           ? files_->shots()
                                     : options_.tasks.value_or(kDefaultShots);
  if (files_ && survey_.shots > files_->shots())
    fail("--shots is {}, but the traces hold only {}", survey_.shots, files_->shots());
  if (options_.tasks.value_or(survey_.shots) != survey_.shots || options_.task.value_or(0) >= survey_.shots)
    fail("each task does one shot, and there are {0}; give halyard run --tasks {0}, or change --shots", survey_.shots);
}

void Inputs::take_digests() {
  const std::string common = describe_without_traces(survey_, options_);
  const std::vector<std::string> traces = describe_traces(options_);
  const std::string all_traces = fmt::format("{}", fmt::join(traces, ""));
  survey_.digest = digest_of_text(common + all_traces);
  for (int shot = 0; shot < survey_.shots; ++shot)
    origins_.push_back(digest_of_text(common + (traces.size() > 1 ? traces[shot] : all_traces)));
}

std::string Inputs::name() const { return fmt::format("survey-{:016x}", survey_.digest); }

Gather Inputs::gather(int shot) const {
  Gather gather;
  at_rank_0([&] {
    const Model& model = survey_.model;
    if (files_)
      gather = files_->read(survey_, options_, shot);
    else
      gather = {place_sources(model, {}, survey_.shots)[shot], place_receivers(model, "")};
    gather.speed_at_source = model.column(gather.source[0], gather.source[1])[gather.source[2]];
  });
  broadcast(gather.source);
  broadcast(gather.receivers);
  broadcast(gather.traces);
  broadcast(gather.speed_at_source);
  return gather;
}

}  // namespace seismic
