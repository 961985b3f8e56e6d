// halyard-seismic: seismic shots that survive the loss of a rank. Read this file, then solver.cc and checkpoints.cc.
#include <csignal>
#include <cstdio>

#include "agreement.h"
#include "checkpoints.h"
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
        checkpoints_(survey, team_, solver_.wave().state()) {}

  Point blocks() const { return solver_.blocks(); }

  void run() {
    for (bool broken = self_.incarnation > 0;; broken = true) {
      try {
        if (broken && !recover()) return;
        must(halyard_barrier(team_.group));
        agreement_.check();
        step_from(broken ? roll_back() : 0);
        publish();
        must(halyard_barrier(team_.group));
        return;
      } catch (const PeerFailed& failure) {
        int out = 0;
        must(halyard_is_out(&out));
        if (out) throw;
        if (team_.member == (failure.rank == team_.rank_of(0) ? 1 : 0)) print(stderr, failure.what());
      }
    }
  }

 private:
  // Returns false if a member has gone on to halyard_finalize. It passed the last barrier, so the shot is done.
  bool recover() const {
    const halyard_status status = halyard_recover(team_.group);
    if (status == HALYARD_MISMATCH && halyard_last_error()->cause == HALYARD_CAUSE_LEFT) return false;
    if (status == HALYARD_MISMATCH)
      throw Disagreement(
          fmt::format("a replacement has probably read another model: {}", halyard_last_error()->message));
    must(status);
    return true;
  }

  int roll_back() {
    const int step = checkpoints_.restore();
    say(step > 0 ? fmt::format("recovered, and back at the checkpoint of step {}", step)
                 : "recovered with no whole checkpoint, and starting again");
    return step;
  }

  void step_from(int step) {
    while (step < survey_.steps) {
      if (self_.incarnation == 0 && std::ranges::count(survey_.crashes, Crash{self_.rank, step})) raise(SIGKILL);
      stopwatch_.begin_step(step);
      solver_.step(step++);
      if (step % survey_.checkpoint_every == 0) checkpoints_.save(step);
      if (const int tenths = 10L * step / survey_.steps; tenths > 10L * (step - 1) / survey_.steps)
        say(fmt::format("[{:.<20}] step {} of {}", std::string(2 * tenths, '#'), step, survey_.steps));
    }
    if (stopwatch_.running()) say(stopwatch_.report());
  }

  // Each sample is zero in every share but one, so the sums are exact.
  void publish() {
    Recording recording = solver_.wave().recording();
    for (std::vector<float>* part : {&recording.traces, &recording.snapshot})
      must(halyard_allreduce(team_.group, part->data(), part->data(), part->size(), HALYARD_FLOAT, HALYARD_SUM));
    uint64_t checksum = solver_.wave().checksum(survey_.steps);
    must(halyard_allreduce(team_.group, &checksum, &checksum, 1, HALYARD_UINT64, HALYARD_SUM));

    write(survey_.image_file, encode_picture, recording);
    write(survey_.traces_file, encode_traces, recording);
    say(fmt::format("checksum {:016x}", checksum));
  }

  void write(const std::string& name, auto encode, const Recording& recording) const {
    if (team_.member != 0 || name.empty()) return;
    const std::filesystem::path file = survey_.output(name, team_.shot);
    write_output(file, encode(survey_, team_.shot, recording), survey_.overwrite);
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
  Checkpoints checkpoints_;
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
  shot->run();
  return 0;
}

}  // namespace
}  // namespace seismic

int main(int argc, char** argv) try {
  using seismic::must;
  setvbuf(stdout, nullptr, _IOLBF, 0);
  seismic::Process self;
  const halyard_init_options options{.size = sizeof options, .set_up_despite_failure = 1};
  must(halyard_init(&options));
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
