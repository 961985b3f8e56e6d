// halyard-rtm: a reverse-time migration that survives the loss of any rank. docs/migration.md walks through it.
//
// After a failure every rank runs this again from the top, and each Loop goes on from its own latest checkpoint.
#include <csignal>

#include "inputs.h"
#include "loop.h"
#include "results.h"
#include "shot_files.h"
#include "solver.h"

namespace seismic {
namespace {

// The product of two waves reaches five times the peak frequency, so its sum over time needs no more samples than this.
constexpr double kSnapshotsPerPeriod = 6;

class Migration {
 public:
  explicit Migration(const Options& options) : options_(options), inputs_(options) {}

  void do_all_shots() {
    const std::vector<float> stack = stack_shots(0, survey_.shots);
    at_rank_0([&] { write_results(options_, survey_, stack); });
    crash_if_asked(survey_.shots - 1, "written");
  }

  // The last task to write its shot finds that none is missing.
  void do_task(int shot) {
    at_rank_0([&] { files_.prepare(shot, options_, inputs_.origins()); });
    const std::vector<float> image = stack_shots(shot, 1);
    say("writing {}, to be stacked when all {} are there", files_.path(shot).string(), survey_.shots);
    at_rank_0([&] { files_.write(shot, image); });
    crash_if_asked(shot, "written");
    at_rank_0([&] {
      if (files_.missing().empty()) write_results(options_, survey_, files_.stack());
    });
  }

  void stack_files() {
    at_rank_0([&] { write_results(options_, survey_, files_.stack()); });
  }

 private:
  // Returns the sum of the shots' images, at rank 0.
  std::vector<float> stack_shots(int first, int count) {
    if (own_rank() == 0) fmt::print("{}", describe(survey_, solver_.blocks()));
    earth_.model = distribute(survey_.model, block_);
    // Real traces come with a smooth estimate of the speeds. Simulated ones get the same handicap.
    estimate_.model = options_.traces_files.empty() ? smoothed(earth_.model) : earth_.model;

    shots_.keep("stack", stack_);
    shots_.run(count, [&](int done) { add_shot(first + done, done); });
    return collect(stack_, cells_, survey_.model.size);
  }

  // Migrates a shot, and adds its image to the `done` that are in the stack.
  void add_shot(int shot, int done) {
    say("migrating shot {} (of 0 to {})", shot, survey_.shots - 1);
    Gather gather = inputs_.gather(shot);
    earth_.sources = estimate_.sources = {gather.source};
    earth_.receivers = gather.receivers;

    std::optional<Wave> real;
    Loop record = make_loop("record");
    if (gather.traces.empty()) gather.traces = simulate_traces(shot, record, real.emplace(earth_, 0, block_));
    keep_echoes(survey_, gather);

    const int steps = survey_.steps;
    const int every = std::clamp<double>(1 / (kSnapshotsPerPeriod * survey_.frequency * survey_.time_step), 1, steps);
    const size_t cells = cells_.cells();
    std::vector<float> snapshots(((steps - 1) / every + 1) * cells), image(cells);
    const auto snapshot = [&](int time) { return std::span(snapshots).subspan(time / every * cells, cells); };

    Wave down(estimate_, 0, block_);
    Loop forward = make_loop("forward");
    forward.keep("wave", down.state());
    forward.keep_changes("snapshots", snapshots);
    forward.run(steps, [&](int step) {
      crash_if_asked(shot, "forward", step, &forward);
      if (step % every == 0) {
        for_each_cell(down, step, [to = snapshot(step)](size_t i, float u) { to[i] = u; });
        forward.changed(snapshot(step));
      }
      solver_.advance(down, step);
      down.finish(step);  // fires the source
    });
    crash_if_asked(shot, "between");

    Wave up(estimate_, 0, block_);
    Loop backward = make_loop("backward");  // it only reads the snapshots, which `forward` restores
    backward.keep("wave", up.state());
    backward.keep("image", image);
    backward.run(steps, [&](int step) {
      crash_if_asked(shot, "backward", step, &backward);
      const int time = steps - 1 - step;
      if (time % every == 0)
        for_each_cell(up, step, [&, from = snapshot(time)](size_t i, float u) { image[i] += from[i] * u; });
      solver_.advance(up, step);
      for (size_t i = 0; i < gather.receivers.size(); ++i)
        up.inject(step, gather.receivers[i], gather.traces[i * steps + time]);
    });

    std::ranges::transform(stack_, image, stack_.begin(), std::plus());
    crash_if_asked(shot, "stack");
    shots_.save(done + 1);  // the sum and the count together, so no shot is added twice
    for (Loop* loop : {&record, &forward, &backward}) loop->forget();
  }

  std::vector<float> simulate_traces(int shot, Loop& record, Wave& wave) {
    record.keep("wave and traces", wave.state());
    record.run(survey_.steps, [&](int step) {
      crash_if_asked(shot, "record", step, &record);
      solver_.advance(wave, step);
      wave.finish(step);
    });
    std::vector<float> traces = wave.recording().traces;
    add_up_shares(traces);
    return traces;
  }

  // A loop that is made in the body of another is known by that one's step too, so every shot can use the same names.
  Loop make_loop(const char* name) const { return Loop(name, inputs_.name(), options_.checkpoint_every); }

  // Calls `visit` with the index of each of `cells_`, and the wave's value there.
  void for_each_cell(Wave& wave, int step, auto visit) const {
    cells_.for_each_column([&](Point top) {
      const float* column = wave.field(step, top);
      const size_t first = cells_.index(top);
      for (int z = 0; z < cells_.length(2); ++z) visit(first + z, column[z]);
    });
  }

  // Each crash costs one incarnation, so the first is due in the first, the next in the second, and so on.
  void crash_if_asked(int shot, const char* stage, int step = 0, Loop* loop = nullptr) const {
    uint32_t incarnation = 0;
    must(halyard_incarnation(&incarnation));
    if (incarnation >= options_.crashes.size() || options_.crashes[incarnation] != Crash{own_rank(), shot, stage, step})
      return;
    if (loop) loop->wait();  // so that the step to which it goes back is predictable
    raise(SIGKILL);
  }

  const Options& options_;
  const Inputs inputs_;
  const Survey& survey_ = inputs_.survey();
  Survey earth_ = survey_, estimate_ = survey_;  // for the shot in hand, with this rank's columns
  Solver solver_{survey_, HALYARD_WORLD};
  const Box model_{{}, survey_.model.size};
  const Box block_ = solver_.whole_block();
  const Box cells_ = block_.within(model_);  // the block, without the absorbing sponge
  std::vector<float> stack_ = std::vector<float>(cells_.cells());
  Loop shots_{"shot", inputs_.name(), 1};
  const ShotFiles files_{std::filesystem::path(options_.shot_directory) / inputs_.name(), survey_.shots,
                         model_.cells()};
};

int run(const Options& options) try {
  if (!options.help.empty())
    say("{}", options.help);
  else if (options.stack_only)
    Migration(options).stack_files();
  else if (options.task)
    Migration(options).do_task(*options.task);
  else
    Migration(options).do_all_shots();
  return 0;
} catch (const TooManyRanks& error) {
  if (own_rank() == 0) fmt::print(stderr, "halyard-rtm: with its absorbing edges, {}\n", error.what());
  return 2;
} catch (const Refused&) {
  return 2;
}

}  // namespace
}  // namespace seismic

int main(int argc, char** argv) try {
  using seismic::must;
  setvbuf(stdout, nullptr, _IOLBF, 0);
  int ranks = 0;
  must(halyard_init_resilient(nullptr));
  must(halyard_size(&ranks));
  const int status = seismic::run(seismic::read_options(argc, argv, ranks));
  must(halyard_finalize());
  return status;
} catch (const std::bad_alloc&) {
  fmt::print(stderr, "halyard-rtm: this rank's block and its snapshots do not fit in memory; use more hosts\n");
  return 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "halyard-rtm: {}\n", error.what());
  return 1;
}
