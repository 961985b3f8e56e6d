// A ring in a checkpoint loop, light enough that many jobs of it can run at once.
//
// usage: audit_ring_client FOLDER [NAME=NUMBER]...
//   input        what the initial state is made from; a task adds its number
//   doomed       a run with this input exits with 3 before its first step
//   groups       how many rings; with striped=1 their ranks alternate
//   steps        how many; with 0 it goes on until FOLDER/stop exists
//   interval, start_again   the checkpoint's options; with directory=1 it has one, under the working directory
//   pace_us      how long a step computes
//   neighbours   with 1, a wait lists the neighbours and not the group
//   late         with 1, the result is written after halyard_finalize
//   rejoin       with N, each rank that is a multiple of N rejoins after a failure, and begins another record
//   calm         with 1, no thread keeps making calls
#include <unistd.h>

#include <cinttypes>
#include <filesystem>
#include <optional>
#include <string>
#include <thread>
#include <utility>

#include "../client/calls.h"
#include "../stencil_client/options.h"
#include "ring.h"

namespace audit {
namespace {

int task() {
  const char* number = getenv("HALYARD_TASK");
  return number != nullptr ? std::stoi(number) : 0;
}

std::vector<int> ring_of(int rank, const Options& options) {
  int size = 0;
  must(halyard_size(&size));
  const int groups = options.number("groups", 1);
  const auto number = [&](int each) { return options.number("striped") ? each % groups : each * groups / size; };
  std::vector<int> ranks;
  for (int other = 0; other < size; ++other) {
    if (number(other) == number(rank)) ranks.push_back(other);
  }
  return ranks;
}

halyard_group join(const Recorder& recorder, const std::vector<int>& ranks, bool is_world) {
  uint32_t incarnation = 0;
  must(halyard_incarnation(&incarnation));
  const std::string members = is_world ? R"("world":)" + std::to_string(ranks.size()) : R"("ranks":)" + listed(ranks);
  recorder.note("joined", R"("incarnation":%u,%s)", incarnation, members.c_str());
  halyard_group group = HALYARD_WORLD;
  if (!is_world) must(halyard_group_create(ranks.data(), ranks.size(), 0, &group));
  return group;
}

// Shows for how long the library lets this process act: the call depends on no other rank.
void keep_acting(const std::stop_token& stop, const Recorder& recorder, const uint64_t* signal, int rank) {
  halyard_wait_options alone{};
  alone.size = sizeof alone, alone.ranks = &rank, alone.rank_count = 1;
  for (int turn = 0; !stop.stop_requested(); ++turn, sleep_for(0.025)) {
    const double began = now();
    if (turn % 4 != 0 && began - last_success < 0.2) continue;
    if (halyard_wait(signal, HALYARD_GE, 0, &alone, nullptr) != HALYARD_OK) continue;
    last_success = began;
    recorder.note("acted", R"("began":%.4f)", began);
  }
}

class Client {
 public:
  Client(Recorder& recorder, std::string folder, const Options& options, int rank)
      : recorder_(recorder),
        stop_file_(std::move(folder) + "/stop"),
        options_(options),
        rank_(rank),
        ranks_(ring_of(rank, options)),
        group_(join(recorder, ranks_, options.number("groups", 1) == 1)),
        ring_(recorder, group_, ranks_, rank, options.number("neighbours")),
        state_(options.number("input") + task(), rank) {
    halyard_checkpoint_options saving{};
    saving.size = sizeof saving;
    saving.directory = options.number("directory") ? "checkpoints" : nullptr;
    saving.interval_steps = options.number("interval");
    saving.start_again_if_lost = options.number("start_again");
    must(halyard_checkpoint_create(group_, &saving, &checkpoint_));
    must(halyard_checkpoint_add(checkpoint_, "state", &state_, sizeof state_));
  }

  void work() {
    std::jthread actor;
    if (!options_.number("calm")) actor = std::jthread(keep_acting, std::cref(recorder_), ring_.some_signal(), rank_);
    halyard_status status = HALYARD_OK;
    for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint_, &status, &step);) {
      try {
        attempt(step);
      } catch (const CallFailed&) {
        status = note_error(recorder_, "told");
        note_saves();
        recorder_.note("stopped", R"("step":%)" PRIu64, state_.step);
        state_.filling.fill(0);
      }
    }
    must(status);
  }

  void write_result() { recorder_.note("result", "%s", state_.described().c_str()); }

 private:
  halyard_checkpoint_info info() const {
    halyard_checkpoint_info info{};
    info.size = sizeof info;
    halyard_checkpoint_get_info(checkpoint_, &info);
    return info;
  }

  void note_saves() {
    const halyard_checkpoint_info latest = info();
    if (latest.saves == std::exchange(saves_, latest.saves)) return;
    recorder_.note("saved", R"("step":%)" PRIu64 R"(,"hosts_lost":%d,"ranks_lost":%d,"in_directory":%d)",
                   latest.saved_step, latest.hosts_lost, latest.ranks_lost, latest.in_directory);
  }

  bool is_over(uint64_t step) {
    if (const uint64_t steps = options_.number("steps")) return step >= steps;
    if (step % 32 != 0) return false;
    int32_t stop = std::filesystem::exists(stop_file_);
    must(halyard_allreduce(group_, &stop, &stop, 1, HALYARD_INT32, HALYARD_MAX));
    return stop != 0;
  }

  void attempt(uint64_t step) {
    if (rank_ == 0 && std::cmp_equal(state_.input, options_.number("doomed", -1))) _exit(3);
    last_success = now();
    int host = 0;
    halyard_current_host_of(rank_, &host);
    recorder_.note("restored", R"("step":%)" PRIu64 R"(,"origin":%d,"host":%d,%s)", step, info().origin, host,
                   state_.described().c_str());
    recorder_.note("running", R"("epoch":%)" PRIu64, ring_.begin());
    for (; !is_over(step); ++step) {
      must(halyard_checkpoint_step(checkpoint_, step));
      note_saves();
      ring_.step(state_);
      sleep_for(static_cast<double>(options_.number("pace_us")) / 1e6);
    }
    recorder_.note("worked", R"("step":%)" PRIu64, step);
    if (!options_.number("late")) write_result();
  }

  Recorder& recorder_;
  const std::string stop_file_;
  const Options& options_;
  const int rank_;
  const std::vector<int> ranks_;
  const halyard_group group_;
  Ring ring_;
  State state_;
  halyard_checkpoint checkpoint_ = nullptr;
  uint64_t saves_ = 0;
};

halyard_status init(bool will_rejoin) {
  halyard_init_options options{};
  options.size = sizeof options, options.will_rejoin = will_rejoin;
  return halyard_init_resilient(&options);
}

void finish(Client& client, const Recorder& recorder, const Options& options) {
  recorder.note("finalizing", R"("status":0)");
  must(halyard_finalize());
  recorder.note("finished", R"("status":0)");
  if (!options.number("late")) return;
  sleep_for(0.1);
  client.write_result();
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  using namespace audit;
  const Options options(std::span(argv + 2, argv + argc));
  const int rank = std::stoi(getenv("HALYARD_RANK"));
  const bool will_rejoin = options.number("rejoin") != 0 && rank % options.number("rejoin") == 0;
  std::optional<Client> client;  // its state must outlive its checkpoint object
  for (bool is_first = true;; is_first = false) {
    Recorder recorder(argv[1], rank);
    recorder.note("placed", R"("machine":%s,"job":%s,"task":%d)", getenv("AUDIT_MACHINE"), getenv("AUDIT_JOB"), task());
    try {
      must(is_first ? init(will_rejoin) : halyard_rejoin());
      client.emplace(recorder, argv[1], options, rank).work();
      finish(*client, recorder, options);
      return 0;
    } catch (const CallFailed&) {
      if (note_error(recorder, "gave up") != HALYARD_PEER_FAILED || !will_rejoin) _exit(1);
    }
  }
}
