// The ring as an MPI program that has added only the checkpoint loop. Its options and its record are those of main.cc.
#include <mpi.h>
#include <unistd.h>

#include <cinttypes>
#include <filesystem>
#include <string>
#include <utility>

#include "../client/calls.h"
#include "../stencil_client/options.h"
#include "ring.h"

namespace audit {
namespace {

class MpiClient {
 public:
  MpiClient(Recorder& recorder, const std::string& folder, const Options& options, int rank, int size)
      : recorder_(recorder),
        stop_file_(folder + "/stop"),
        options_(options),
        neighbours_{(rank + size - 1) % size, (rank + 1) % size},
        state_(options.number("input"), rank) {
    halyard_checkpoint_options saving{};
    saving.size = sizeof saving;
    saving.directory = options.number("directory") ? "checkpoints" : nullptr;
    saving.interval_steps = options.number("interval");
    must(halyard_connect(neighbours_.data(), neighbours_.size()));
    must(halyard_checkpoint_create(HALYARD_WORLD, &saving, &checkpoint_));
    must(halyard_checkpoint_add(checkpoint_, "state", &state_, sizeof state_));
  }

  void work() {
    halyard_status status = HALYARD_OK;
    for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint_, &status, &step);) {
      try {
        attempt(step);
      } catch (const CallFailed&) {
        status = note_error(recorder_, "told");
        note_saves();
      }
    }
    must(status);
  }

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
    recorder_.note("saved", R"("step":%)" PRIu64 R"(,"hosts_lost":%d,"in_directory":%d)", latest.saved_step,
                   latest.hosts_lost, latest.in_directory);
  }

  // As MPI_Waitall, but it leaves the core to other jobs, and notes for how long it has been held.
  void await(std::span<MPI_Request> requests) const {
    const double began = now();
    std::vector<MPI_Status> statuses(requests.size());
    int done = 0;
    for (double noted = began;; sleep_for(0.001)) {
      MPI_Testall(static_cast<int>(requests.size()), requests.data(), &done, statuses.data());
      if (done != 0) return;
      if (now() < noted + 0.1) continue;
      recorder_.note("waiting", R"("began":%.4f)", began);
      noted = now();
    }
  }

  uint64_t greatest(uint64_t value) const {
    std::array<MPI_Request, 1> request;
    MPI_Iallreduce(MPI_IN_PLACE, &value, 1, MPI_UINT64_T, MPI_MAX, MPI_COMM_WORLD, request.data());
    await(request);
    return value;
  }

  void exchange(uint64_t epoch) {
    using Strip = std::array<uint64_t, 1024>;
    Strip mine, theirs[2];
    mine.fill(value_of(state_.input, state_.rank, state_.step));
    mine.front() = epoch;
    std::array<MPI_Request, 4> requests;
    for (const int side : {0, 1}) {
      MPI_Irecv(&theirs[side], sizeof mine, MPI_BYTE, neighbours_[side], 1 - side, MPI_COMM_WORLD, &requests[side]);
      MPI_Isend(&mine, sizeof mine, MPI_BYTE, neighbours_[side], side, MPI_COMM_WORLD, &requests[2 + side]);
    }
    await(requests);
    for (const Strip& strip : theirs) {
      recorder_.expect(Promise::Fencing, strip.front(), epoch, "a strip's epoch");
      state_.sum += strip.back();
    }
    ++state_.step;
    state_.seal();
  }

  void attempt(const uint64_t first) {
    int host = 0;
    halyard_current_host_of(static_cast<int>(state_.rank), &host);
    recorder_.note("restored", R"("step":%)" PRIu64 R"(,"origin":%d,"host":%d,%s)", first, info().origin, host,
                   state_.described().c_str());
    const uint64_t epoch = greatest(static_cast<uint64_t>(now() * 1e6));
    recorder_.note("running", R"("epoch":%)" PRIu64, epoch);
    for (uint64_t step = first; step % 32 != 0 || greatest(std::filesystem::exists(stop_file_)) == 0; ++step) {
      const double began = now();
      must(halyard_checkpoint_step(checkpoint_, step));
      note_saves();
      exchange(epoch);
      if (step % 8 == 0) {
        recorder_.note("stepped", R"("step":%)" PRIu64 R"(,"steps":%)" PRIu64 R"(,"began":%.4f)", step + 1,
                       step + 1 - first, began);
      }
      sleep_for(static_cast<double>(options_.number("pace_us")) / 1e6);
    }
    recorder_.note("result", "%s", state_.described().c_str());
  }

  Recorder& recorder_;
  const std::string stop_file_;
  const Options& options_;
  const std::array<int, 2> neighbours_;
  State state_;
  halyard_checkpoint checkpoint_ = nullptr;
  uint64_t saves_ = 0;
};

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  using namespace audit;
  const Options options(std::span(argv + 2, argv + argc));
  const int launchers_rank = std::stoi(getenv("HALYARD_RANK"));
  Recorder recorder(argv[1], launchers_rank);
  recorder.note("placed", R"("machine":%s,"job":%s)", getenv("AUDIT_MACHINE"), getenv("AUDIT_JOB"));
  int rank = 0, size = 0;
  MPI_Init(nullptr, nullptr);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  try {
    uint32_t incarnation = 0;
    must(halyard_init_resilient(nullptr));
    must(halyard_incarnation(&incarnation));
    recorder.note("joined", R"("incarnation":%u,"world":%d)", incarnation, size);
    MpiClient client(recorder, argv[1], options, rank, size);
    client.work();
    must(halyard_finalize());
  } catch (const CallFailed&) {
    give_up(recorder);
  }
  return MPI_Finalize();
}
