// halyard-seismic: seismic shots that survive the loss of a rank. Read this file, then solver.cc.
#include <csignal>
#include <cstdio>
#include <utility>

#include "agreement.h"
#include "output_file.h"
#include "picture.h"
#include "segy_traces.h"
#include "solver.h"
#include "stopwatch.h"

namespace seismic {
namespace {

struct Process {
  int rank = 0;
  int ranks = 0;
  uint32_t incarnation = 0;  // above 0 in a replacement
};

class Shot {
 public:
  // A replacement makes the same group, grid and allocations as its predecessor did, and needs nobody for that.
  Shot(const Survey& survey, const Process& self, bool agreed)
      : survey_(survey),
        self_(self),
        team_(self.rank, self.ranks, survey.shots),
        agreement_(survey, team_, agreed),
        solver_(survey, team_),
        checkpoint_(create_checkpoint()) {}

  Point blocks() const { return solver_.blocks(); }

  // Returns the exit status. After a failure the loop recovers the team and restores its state.
  int run() {
    halyard_status status = HALYARD_OK;
    for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint_, &status, &step);) {
      try {
        agreement_.check();
        if (has_lost_its_files()) return refuse_to_start_again();
        announce(step);
        status = step_from(step);
        if (status == HALYARD_OK) publish();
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
    const std::string name = fmt::format("shot-{}", team_.shot + 1);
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
    must(halyard_checkpoint_add_grid(checkpoint, solver_.grid()));  // the even time level
    const std::span<float> rest = solver_.wave().state().subspan(solver_.wave().level(0).size());
    must(halyard_checkpoint_add(checkpoint, "the odd time level and the traces", rest.data(), rest.size_bytes()));
    return checkpoint;
  }

  // It counts in `next`, which is left at the step that failed.
  halyard_status step_from(uint64_t& next) {
    for (auto step = static_cast<int>(next); step < survey_.steps; next = step) {
      stopwatch_.begin_step(step);
      if (!survey_.no_checkpoints)
        if (const halyard_status status = halyard_checkpoint_step(checkpoint_, step)) return status;
      if (self_.incarnation == 0 && std::ranges::count(survey_.crashes, Crash{self_.rank, step})) {
        halyard_checkpoint_wait(checkpoint_);  // so that the step to which the team goes back is predictable
        raise(SIGKILL);
      }
      solver_.step(step++);
      if (survey_.log_every > 0 && step % survey_.log_every == 0 && team_.member == 0)
        say(fmt::format("at step {}, saved step {}", step, checkpoint_info().saved_step));
      if (const int tenths = 10L * step / survey_.steps; tenths > 10L * (step - 1) / survey_.steps)
        say(fmt::format("[{:.<20}] step {} of {}", std::string(2 * tenths, '#'), step, survey_.steps));
    }
    if (stopwatch_.running()) report_speed();
    return HALYARD_OK;
  }

  halyard_checkpoint_info checkpoint_info() const {
    halyard_checkpoint_info info{.size = sizeof info};
    must(halyard_checkpoint_get_info(checkpoint_, &info));
    return info;
  }

  void announce(uint64_t step) {
    const halyard_checkpoint_info info = checkpoint_info();
    const bool is_new_job = !std::exchange(has_started_, true) && self_.incarnation == 0;
    if (step > 0 && (is_new_job || info.origin == HALYARD_ORIGIN_DIRECTORY))
      say(fmt::format("resumed at step {}", step));
    else if (step > 0)
      say(fmt::format("recovered, and back at the checkpoint of step {}", step));
    else if (!is_new_job || info.failures > 0)
      say("recovered with no whole checkpoint, and starting again");
  }

  // The rest of the files may be on a machine that is away, so whether to give them up is the operator's choice.
  bool has_lost_its_files() const {
    return !has_started_ && self_.incarnation == 0 && checkpoint_info().origin == HALYARD_ORIGIN_LOST;
  }
  int refuse_to_start_again() const {
    if (team_.member == 0)
      fmt::print(stderr,
                 "halyard-seismic: too many files of shot {}'s checkpoints in {} are missing or damaged; start the job "
                 "with the machines that ran last, or give an empty directory to start again\n",
                 team_.shot + 1, survey_.checkpoint_directory);
    return 2;
  }

  void report_speed() const {
    if (const halyard_checkpoint_info info = checkpoint_info(); info.saves > 0)
      say(fmt::format("{} checkpoints; each costs {:.1f} ms and takes {:.0f} ms; the best interval is {:.1f} s",
                      info.saves, 1e3 * info.cost_seconds, 1e3 * info.save_seconds, info.interval_seconds));
    say(stopwatch_.report());
  }

  // A full disk and refused files are errors at every member, so only one reports them.
  int give_up(const halyard_error& error) const {
    const bool is_shared =
        error.status == HALYARD_MISMATCH || (error.status == HALYARD_NO_RESOURCES && error.rank >= 0);
    if (!is_shared) fail("{}", error.message);
    const bool has_recovered = has_started_ || self_.incarnation > 0;
    if (error.status == HALYARD_MISMATCH && error.cause != HALYARD_CAUSE_LEFT && has_recovered)
      throw Disagreement(fmt::format("a replacement has probably read another model: {}", error.message));
    if (team_.member == 0) fmt::print(stderr, "halyard-seismic: {}\n", error.message);
    return 2;
  }

  // Each sample is zero in every share but one, so the sums are exact.
  void publish() {
    Recording recording = solver_.wave().recording();
    for (std::vector<float>* part : {&recording.traces, &recording.snapshot})
      must(halyard_allreduce(team_.group, part->data(), part->data(), part->size(), HALYARD_FLOAT, HALYARD_SUM));
    uint64_t checksum = solver_.wave().checksum(survey_.steps);
    must(halyard_allreduce(team_.group, &checksum, &checksum, 1, HALYARD_UINT64, HALYARD_SUM));

    // The others know whether the writer's predecessor had come this far.
    const int32_t was_here = std::exchange(has_come_to_write_, true);
    int32_t anyone_was_here = 0;
    must(halyard_allreduce(team_.group, &was_here, &anyone_was_here, 1, HALYARD_INT32, HALYARD_MAX));
    predecessor_may_have_written_ |= anyone_was_here && !was_here && self_.incarnation > 0;
    if (team_.member == 0 && !has_written_) {
      write(survey_.image_file, encode_picture, recording);
      write(survey_.traces_file, encode_traces, recording);
      has_written_ = true;  // a later failure brings the same results, and a pipe must get them only once
    }
    say(fmt::format("checksum {:016x}", checksum));
  }

  void write(const std::string& name, auto encode, const Recording& recording) const {
    if (name.empty()) return;
    const std::filesystem::path file = survey_.output(name, team_.shot);
    if (predecessor_may_have_written_ && std::filesystem::is_fifo(file)) {
      print(stderr,
            fmt::format("halyard-seismic: the writer of the pipe {} has failed, so its reader may have only a part",
                        file.string()));
      halyard_abort(1);
      std::exit(1);
    }
    write_output(file, encode(survey_, team_.shot, recording), survey_.overwrite, self_.incarnation > 0);
    say("wrote " + file.string());
  }

  void print(FILE* stream, std::string_view line) const {
    fmt::print(stream, "{}{}\n", survey_.shots > 1 ? fmt::format("shot {}: ", team_.shot + 1) : "", line);
  }
  void say(std::string_view line) const {
    if (team_.member == 0) print(stdout, line);
  }

  const Survey& survey_;
  const Process& self_;
  Team team_;
  Agreement agreement_;
  Solver solver_;
  halyard_checkpoint checkpoint_;
  bool has_started_ = false;
  bool has_come_to_write_ = false;
  bool has_written_ = false;
  bool predecessor_may_have_written_ = false;
  Stopwatch stopwatch_{survey_};
};

// Every rank reads the command line and the model. If some find fault with them, the lowest of those says why.
int run(int argc, char** argv, const Process& self) {
  std::optional<Survey> survey;
  std::string help, complaint;
  try {
    survey = read_survey(argc, argv, self.ranks, help);
  } catch (const std::exception& error) {
    if (self.incarnation > 0) throw;
    complaint = error.what();
  }
  int32_t objector = complaint.empty() ? self.ranks : self.rank;
  // In a replacement, or if a rank fails meanwhile, each goes by its own reading.
  if (int32_t lowest = 0;
      halyard_allreduce(HALYARD_WORLD, &objector, &lowest, 1, HALYARD_INT32, HALYARD_MIN) == HALYARD_OK)
    objector = lowest;
  if (self.rank == objector) fmt::print(stderr, "halyard-seismic: {}\n", complaint);
  if (objector < self.ranks) return 2;

  const bool speaks = self.rank == 0 && self.incarnation == 0;
  if (!survey) {
    if (speaks) fmt::print("{}", help);
    return 0;
  }
  bool agreed = true;
  try {
    check_same_survey(HALYARD_WORLD, survey->digest);
  } catch (const PeerFailed&) {
    agreed = false;  // each shot checks for itself
  } catch (const Disagreement& disagreement) {
    if (speaks) fmt::print(stderr, "halyard-seismic: {}\n", disagreement.what());
    return 2;
  }

  std::optional<Shot> shot;
  try {
    shot.emplace(*survey, self, agreed);
  } catch (const TooManyRanks& error) {
    if (speaks) fmt::print(stderr, "halyard-seismic: with its absorbing edges, {}\n", error.what());
    return 2;
  }
  if (speaks) {
    for (const std::string& warning : survey->warnings) fmt::print(stderr, "halyard-seismic: warning: {}\n", warning);
    fmt::print("{}", describe(*survey, shot->blocks()));
  }
  return shot->run();
}

}  // namespace
}  // namespace seismic

int main(int argc, char** argv) try {
  using seismic::must;
  setvbuf(stdout, nullptr, _IOLBF, 0);
  seismic::Process self;
  must(halyard_init_resilient(nullptr));
  must(halyard_rank(&self.rank));
  must(halyard_size(&self.ranks));
  must(halyard_incarnation(&self.incarnation));
  const int status = seismic::run(argc, argv, self);
  // This shot's results are written. A rank that failed in another shot, or just now, does not spoil them.
  if (const halyard_status left = halyard_finalize(); left != HALYARD_PEER_FAILED) must(left);
  return status;
} catch (const seismic::Disagreement& disagreement) {
  fmt::print(stderr, "halyard-seismic: {}\n", disagreement.what());
  halyard_abort(2);
  return 2;
} catch (const std::bad_alloc&) {
  fmt::print(stderr, "halyard-seismic: this rank's block does not fit in memory; use a smaller model or more hosts\n");
  return 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "halyard-seismic: {}\n", error.what());
  return 1;
}
