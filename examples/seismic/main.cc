// halyard-seismic: seismic shots that survive the loss of a rank. Read this file, then solver.cc and checkpoints.cc.
#include <csignal>
#include <cstdio>
#include <filesystem>

#include "checkpoints.h"
#include "picture.h"
#include "segy.h"
#include "solver.h"

namespace seismic {
namespace {

struct Process {
  int rank = 0;
  int ranks = 0;
  uint32_t incarnation = 0;  // above 0 in a replacement
};

class Shot {
 public:
  // A replacement makes the same group, halo and allocations as its predecessor did, and needs nobody for that.
  Shot(const Survey& survey, const Process& self)
      : survey_(survey),
        self_(self),
        team_(self.rank, self.ranks, survey.shots),
        solver_(survey, team_),
        checkpoints_(survey, team_, solver_.wave().state()) {}

  void run() {
    for (bool broken = self_.incarnation > 0;; broken = true) {
      try {
        if (broken && !recover()) return;
        must(halyard_barrier(team_.group));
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
    if (status == HALYARD_MISMATCH) return false;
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
      solver_.step(step++);
      if (step % survey_.checkpoint_every == 0) checkpoints_.save(step);
      if (const int tenths = 10L * step / survey_.steps; tenths > 10L * (step - 1) / survey_.steps)
        say(fmt::format("[{:.<20}] step {} of {}", std::string(2 * tenths, '#'), step, survey_.steps));
    }
  }

  // Each sample is zero in every share but one, so the sums are exact.
  void publish() {
    Recording recording = solver_.wave().recording();
    for (std::vector<float>* part : {&recording.traces, &recording.snapshot})
      must(halyard_allreduce(team_.group, part->data(), part->data(), part->size(), HALYARD_FLOAT, HALYARD_SUM));
    uint64_t checksum = solver_.wave().checksum(survey_.steps);
    must(halyard_allreduce(team_.group, &checksum, &checksum, 1, HALYARD_UINT64, HALYARD_SUM));

    write(survey_.image_file, write_picture, recording);
    write(survey_.traces_file, write_traces, recording);
    say(fmt::format("checksum {:016x}", checksum));
  }

  void write(std::filesystem::path file, auto writer, const Recording& recording) const {
    if (team_.member != 0 || file.empty()) return;
    if (survey_.shots > 1)
      file.replace_filename(fmt::format("{}-{}{}", file.stem().c_str(), team_.shot + 1, file.extension().c_str()));
    writer(file, survey_, team_.shot, recording);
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
  Solver solver_;
  Checkpoints checkpoints_;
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

  if (self.rank == 0 && self.incarnation == 0) fmt::print("{}", survey ? describe(*survey) : help);
  if (survey) Shot(*survey, self).run();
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
} catch (const std::bad_alloc&) {
  fmt::print(stderr, "halyard-seismic: this rank's block does not fit in memory; use a smaller model or more hosts\n");
  return 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "halyard-seismic: {}\n", error.what());
  return 1;
}
