// halyard-seismic: seismic shots that survive the loss of a rank. Read this file, then ../common/solver.cc.
#include <csignal>
#include <cstdio>
#include <deque>
#include <set>
#include <utility>

#include "agreement.h"
#include "output_file.h"
#include "picture.h"
#include "segy_traces.h"
#include "solver.h"
#include "stopwatch.h"
#include "team.h"

namespace seismic {
namespace {

struct Process {
  int rank = 0;
  int ranks = 0;
  uint32_t incarnation = 0;  // above 0 after a restart
};

// This rank's block of one shot.
struct Shot {
  Shot(const Survey& survey, halyard_group group, int shot)
      : index(shot), solver(survey, group), wave(survey, shot, solver.whole_block()) {
    solver.connect(wave);
  }

  int index;
  Solver solver;
  Wave wave;
};

// What one team does: one shot, or with --interleave, all of them.
class Simulation {
 public:
  Simulation(const Options& survey, const Process& self)
      : survey_(survey), self_(self), team_(self.rank, self.ranks, survey.interleave ? 1 : survey.shots) {
    for (int i = 0; i < (survey.interleave ? survey.shots : 1); ++i)
      shots_.emplace_back(survey, team_.group, team_.shot + i);
    checkpoint_ = create_checkpoint();
  }

  Point blocks() const { return shots_[0].solver.blocks(); }

  // Returns the exit status. After a failure every rank starts again, and the loop restores the state.
  int run() {
    halyard_status status = HALYARD_OK;
    for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint_, &status, &step);) {
      try {
        if (has_lost_its_files()) return refuse_to_start_again();
        announce(step);
        const bool is_repeat = self_.incarnation > 0 && std::cmp_equal(step, survey_.steps);
        status = step_from(step);
        if (status == HALYARD_OK) publish(is_repeat);
      } catch (const PeerFailed&) {
        status = HALYARD_PEER_FAILED;
      }
      if (const halyard_error* error = halyard_last_error(); status == HALYARD_PEER_FAILED)
        if (team_.member == (error->rank == team_.rank_of(0) ? 1 : 0))
          print(stderr, fmt::format("stopped at step {}: {}", step, error->message));
    }
    return status == HALYARD_OK ? 0 : give_up(*halyard_last_error());
  }

 private:
  halyard_checkpoint create_checkpoint() {
    const auto [x, y, z] = survey_.model.size;
    const std::string name = shots_.size() > 1 ? "shots" : fmt::format("shot-{}", team_.shot + 1);
    const std::string description =
        fmt::format("{}x{}x{} cells, {} steps, model and options {:016x}", x, y, z, survey_.steps, survey_.digest);
    const halyard_checkpoint_options options{
        .size = sizeof options,
        .directory = survey_.checkpoint_directory.empty() ? nullptr : survey_.checkpoint_directory.c_str(),
        .name = name.c_str(),
        .description = description.c_str(),
        .program = "halyard-seismic",
        .interval_steps = static_cast<uint64_t>(survey_.checkpoint_every),
        .redundancy = survey_.checkpoint_copies > 0 ? HALYARD_REDUNDANCY_COPIES : HALYARD_REDUNDANCY_DEFAULT,
        .hosts_lost = survey_.checkpoint_copies,
        .start_again_if_lost = 1};
    halyard_checkpoint checkpoint = nullptr;
    must(halyard_checkpoint_create(team_.group, &options, &checkpoint));
    must(halyard_checkpoint_add_input(checkpoint, "/dev/null"));  // the description has the digest of all that was read
    // Files keep the ghost cells, as they always have. So must steps that have no exchange to fill them.
    if (survey_.checkpoint_directory.empty() && survey_.exchange_every == 1) {
      for (Shot& shot : shots_) {
        must(halyard_checkpoint_add_grid(checkpoint, shot.solver.own_cells(shot.wave)));
        keep(checkpoint, fmt::format("the traces of shot {}", shot.index + 1).c_str(), shot, 0);
      }
      return checkpoint;
    }
    must(halyard_checkpoint_add_grid(checkpoint, shots_[0].solver.grid()));  // the even time level
    keep(checkpoint, "the odd time level and the traces", shots_[0], 1);
    for (size_t i = 1; i < shots_.size(); ++i) keep(checkpoint, fmt::format("shot {}", i + 1).c_str(), shots_[i], 2);
    return checkpoint;
  }

  // Adds a wave's last so many time levels and what it has recorded. The marks say which cells those belong to, so that
  // any number of ranks can resume.
  void keep(halyard_checkpoint checkpoint, const char* name, Shot& shot, int levels) const {
    const std::span<float> state = shot.wave.state().subspan((2 - levels) * shot.wave.level(0).size());
    must(halyard_checkpoint_add(checkpoint, name, state.data(), state.size_bytes()));
    const halyard_grid grid = shot.solver.grid();
    for (int level = 0; level < levels; ++level) must(halyard_checkpoint_mark_field(checkpoint, name, grid, 0));

    const auto in_grid = [corner = survey_.grid().low](Point low, Point high) {
      return halyard_box{{low[0] - corner[0], low[1] - corner[1], low[2] - corner[2]},
                         {high[0] - corner[0], high[1] - corner[1], high[2] - corner[2]}};
    };
    const Box block = shot.solver.whole_block();
    std::vector<halyard_box> receivers;
    for (const Point p : survey_.receivers)
      if (block.contains(p)) receivers.push_back(in_grid(p, {p[0] + 1, p[1] + 1, p[2] + 1}));
    must(halyard_checkpoint_mark_cells(checkpoint, name, grid, receivers.data(), receivers.size(), sizeof(float),
                                       survey_.steps));
    const int y = survey_.sources[shot.index][1];
    const halyard_box snapshot = in_grid({block.low[0], y, 0}, {block.high[0], y + 1, survey_.model.size[2]});
    must(halyard_checkpoint_mark_cells(checkpoint, name, grid, &snapshot, 1, sizeof(float), 1));
  }

  // It counts in `next`, which is left at the step that failed.
  halyard_status step_from(uint64_t& next) {
    const uint64_t restored = next;
    for (auto step = static_cast<int>(next); step < survey_.steps; next = step) {
      stopwatch_.begin_step(step);
      if (!survey_.no_checkpoints)
        if (const halyard_status status = halyard_checkpoint_step(checkpoint_, step)) return status;
      if (is_to_crash(step)) {
        halyard_checkpoint_wait(checkpoint_);  // so that the step to which the team goes back is predictable
        raise(SIGKILL);
      }
      for (Shot& shot : shots_) {
        shot.solver.advance(shot.wave, step);
        shot.wave.finish(step);
        if (shots_.size() > 1 && step + 1 < survey_.steps) shot.solver.send(shot.wave, step + 1);
      }
      ++step;
      if (survey_.log_every > 0 && step % survey_.log_every == 0 && team_.member == 0) log(step, restored);
      if (survey_.checksum_every > 0 && step % survey_.checksum_every == 0) print_shares(step);
      if (const int tenths = 10L * step / survey_.steps; tenths > 10L * (step - 1) / survey_.steps)
        say(fmt::format("[{:.<20}] step {} of {}", std::string(2 * tenths, '#'), step, survey_.steps));
    }
    if (stopwatch_.running()) report_speed();
    return HALYARD_OK;
  }

  // Each crash costs one incarnation, so the earliest is due in the first, the next in the second, and so on.
  bool is_to_crash(int step) const {
    if (std::ranges::count(survey_.crashes, Crash{self_.rank, step}) == 0) return false;
    std::set<int> earlier;
    for (const Crash& crash : survey_.crashes)
      if (crash.step < step) earlier.insert(crash.step);
    return earlier.size() == self_.incarnation;
  }

  halyard_checkpoint_info checkpoint_info() const {
    halyard_checkpoint_info info{.size = sizeof info};
    must(halyard_checkpoint_get_info(checkpoint_, &info));
    return info;
  }

  void announce(uint64_t step) const {
    const halyard_checkpoint_info info = checkpoint_info();
    const bool is_new_job = self_.incarnation == 0;
    if (step > 0 && (is_new_job || info.origin == HALYARD_ORIGIN_DIRECTORY))
      say(fmt::format("resumed at step {}", step));
    else if (step > 0)
      say(fmt::format("recovered, and back at the checkpoint of step {}", step));
    else if (!is_new_job)
      say("recovered with no whole checkpoint, and starting again");
  }

  // The rest of the files may be on a machine that is away, so whether to give them up is the operator's choice.
  bool has_lost_its_files() const { return self_.incarnation == 0 && checkpoint_info().origin == HALYARD_ORIGIN_LOST; }
  int refuse_to_start_again() const {
    if (team_.member == 0)
      fmt::print(stderr,
                 "halyard-seismic: too many files of shot {}'s checkpoints in {} are missing or damaged; start the job "
                 "with the machines that ran last, or give an empty directory to start again\n",
                 team_.shot + 1, survey_.checkpoint_directory);
    return 2;
  }

  void log(int step, uint64_t restored) {
    const halyard_checkpoint_info info = checkpoint_info();
    say(fmt::format("at step {}, saved step {}", step, std::max(restored, info.saved_step)));
    if (std::exchange(saves_logged_, info.saves) != info.saves) report_cost(info);
  }

  // They add up to the checksum of a run of so many steps. No rank waits for another, so a timed run is not disturbed.
  void print_shares(int step) {
    for (Shot& shot : shots_)
      print(stdout, fmt::format("share {:016x} of rank {} at step {}", shot.wave.checksum(step), self_.rank, step),
            shot.index);
  }

  void report_cost(const halyard_checkpoint_info& info) const {
    say(fmt::format("{} checkpoints; each costs {:.1f} ms and takes {:.0f} ms; the best interval is {:.1f} s",
                    info.saves, 1e3 * info.cost_seconds, 1e3 * info.save_seconds, info.interval_seconds));
  }

  void report_speed() const {
    if (const halyard_checkpoint_info info = checkpoint_info(); info.saves > 0) report_cost(info);
    say(stopwatch_.report());
  }

  // A full disk and refused files are errors at every member, so only one reports them.
  int give_up(const halyard_error& error) const {
    const bool is_shared =
        error.status == HALYARD_MISMATCH || (error.status == HALYARD_NO_RESOURCES && error.rank >= 0);
    if (!is_shared) fail("{}", error.message);
    if (team_.member == 0) fmt::print(stderr, "halyard-seismic: {}\n", error.message);
    return 2;
  }

  void publish(bool is_repeat) {
    std::vector<std::pair<Recording, uint64_t>> results;
    for (Shot& shot : shots_) {
      uint64_t checksum = shot.wave.checksum(survey_.steps);
      must(halyard_allreduce(team_.group, &checksum, &checksum, 1, HALYARD_UINT64, HALYARD_SUM));
      results.emplace_back(shot.solver.gather(shot.wave), checksum);
    }

    // A pipe must get the results only once. A checkpoint of the last step tells a restart that writing had begun.
    int32_t has_pipe = team_.member == 0 && (is_pipe(survey_.image_file) || is_pipe(survey_.traces_file));
    must(halyard_broadcast(team_.group, &has_pipe, sizeof has_pipe, 0));
    if (has_pipe && !is_repeat) {
      must(halyard_checkpoint_save(checkpoint_, survey_.steps));
      must(halyard_checkpoint_wait(checkpoint_));
    }
    for (size_t i = 0; i < shots_.size() && team_.member == 0; ++i) {
      const auto& [recording, checksum] = results[i];
      const int shot = shots_[i].index;
      write(survey_.image_file, shot, encode_picture, recording, is_repeat);
      write(survey_.traces_file, shot, encode_traces, recording, is_repeat);
      print(stdout, fmt::format("checksum {:016x}", checksum), shot);
    }
  }

  bool is_pipe(const std::string& name) const {
    return !name.empty() && std::ranges::any_of(shots_, [&](const Shot& shot) {
      return std::filesystem::is_fifo(survey_.output(name, shot.index));
    });
  }

  void write(const std::string& name, int shot, auto encode, const Recording& recording, bool is_repeat) const {
    if (name.empty()) return;
    const std::filesystem::path file = survey_.output(name, shot);
    if (is_repeat && std::filesystem::is_fifo(file)) {
      print(
          stderr,
          fmt::format(
              "halyard-seismic: a failure came while the pipe {} was being written, so its reader may have only a part",
              file.string()));
      halyard_abort(1);
      std::exit(1);
    }
    write_output(kMaker, file, encode(survey_, shot, recording), survey_.overwrite, self_.incarnation > 0);
    print(stdout, "wrote " + file.string(), shot);
  }

  void print(FILE* stream, std::string_view line, int shot) const {
    fmt::print(stream, "{}{}\n", survey_.shots > 1 ? fmt::format("shot {}: ", shot + 1) : "", line);
  }
  void print(FILE* stream, std::string_view line) const {
    for (const Shot& shot : shots_) print(stream, line, shot.index);
  }
  void say(std::string_view line) const {
    if (team_.member == 0) print(stdout, line);
  }

  const Options& survey_;
  const Process& self_;
  Team team_;
  std::deque<Shot> shots_;
  halyard_checkpoint checkpoint_;
  uint64_t saves_logged_ = 0;
  Stopwatch stopwatch_{survey_};
};

// Every rank reads the command line and the model. If some find fault with them, the lowest of those says why.
int run(int argc, char** argv, const Process& self) {
  std::optional<Options> survey;
  std::string help, complaint;
  try {
    survey = read_options(argc, argv, self.ranks, help);
  } catch (const std::exception& error) {
    if (self.incarnation > 0) throw;
    complaint = error.what();
  }
  const Readings readings = compare_readings(!complaint.empty(), survey ? survey->digest : 0);
  if (self.rank == readings.objector) fmt::print(stderr, "halyard-seismic: {}\n", complaint);
  if (readings.objector < self.ranks) return 2;

  const bool speaks = self.rank == 0 && self.incarnation == 0;
  if (!survey) {
    if (speaks) fmt::print("{}", help);
    return 0;
  }
  try {
    check_same_survey(readings, survey->digest);
    if (survey->has_input_files) check_same_as_before(survey->digest);
  } catch (const Disagreement& disagreement) {
    if (self.rank == 0) fmt::print(stderr, "halyard-seismic: {}\n", disagreement.what());
    return 2;
  }

  std::optional<Simulation> simulation;
  try {
    simulation.emplace(*survey, self);
  } catch (const TooManyRanks& error) {
    if (speaks) fmt::print(stderr, "halyard-seismic: with its absorbing edges, {}\n", error.what());
    return 2;
  }
  if (speaks) {
    for (const std::string& warning : survey->warnings) fmt::print(stderr, "halyard-seismic: warning: {}\n", warning);
    fmt::print("{}", describe(*survey, simulation->blocks()));
  }
  return simulation->run();
}

}  // namespace
}  // namespace seismic

int main(int argc, char** argv) try {
  using seismic::must;
  setvbuf(stdout, nullptr, _IOLBF, 0);
  seismic::Process self;
  const halyard_init_options options{.size = sizeof options, .early_set_up = 1};  // it writes only inside its loop
  must(halyard_init_resilient(&options));
  must(halyard_rank(&self.rank));
  must(halyard_size(&self.ranks));
  must(halyard_incarnation(&self.incarnation));
  const int status = seismic::run(argc, argv, self);
  // This shot's results are written. A rank that failed in another shot, or just now, does not spoil them.
  if (const halyard_status left = halyard_finalize(); left != HALYARD_PEER_FAILED) must(left);
  return status;
} catch (const std::bad_alloc&) {
  fmt::print(stderr, "halyard-seismic: this rank's block does not fit in memory; use a smaller model or more hosts\n");
  return 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "halyard-seismic: {}\n", error.what());
  return 1;
}
