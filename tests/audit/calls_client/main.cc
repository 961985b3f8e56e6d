// Makes the rounds of rounds.h until FOLDER/stop exists, or a rank fails. It needs three ranks or more.
//
// usage: audit_calls_client FOLDER [memory=1] [routes=1] [mistake=KIND] [threads=NUMBER]
#include <unistd.h>

#include <cinttypes>
#include <filesystem>
#include <thread>

#include "../client/calls.h"
#include "../client/message_plan.h"
#include "../stencil_client/options.h"
#include "rounds.h"

namespace audit {
namespace {

class Client {
 public:
  Client(Recorder& recorder, const std::string& folder, const Options& options)
      : recorder_(recorder), stop_file_(folder + "/stop"), options_(options), rounds_(recorder) {}

  void work() {
    try {
      make_rounds();
    } catch (const CallFailed&) {
      note_failure(recorder_);
      if (is_out()) give_up(recorder_);
      sleep_for(0.1);  // for the other threads to meet the failure
      getters_.clear();
      _exit(1);
    }
    getters_.clear();
    must(halyard_finalize());
    recorder_.note("finished", R"("status":0)");
  }

 private:
  void make_rounds() {
    for (;; sleep_for(0.01)) {
      uint64_t agreed[] = {static_cast<uint64_t>(now() * 1e6), std::filesystem::exists(stop_file_)};
      must(halyard_barrier(HALYARD_WORLD));
      must(halyard_allreduce(HALYARD_WORLD, agreed, agreed, 2, HALYARD_UINT64, HALYARD_MAX));
      if (agreed[1] != 0) return must(halyard_barrier(HALYARD_WORLD));
      const uint64_t seed = mix(agreed[0]);
      recorder_.note("round", R"("seed":%)" PRIu64, seed);
      while (std::ssize(getters_) < options_.number("threads")) {
        getters_.emplace_back([this, own = mix(seed + getters_.size(), getpid())](const std::stop_token& stop) {
          rounds_.keep_getting(stop, own);
        });
      }
      if (options_.number("memory")) rounds_.strips_without_memory(seed);
      if (options_.number("routes")) rounds_.fences_between_routes(seed);
      if (const int kind = options_.number("mistake")) rounds_.mistake_in_a_group(kind, seed);
    }
  }

  Recorder& recorder_;
  const std::string stop_file_;
  const Options& options_;
  Rounds rounds_;
  std::vector<std::jthread> getters_;
};

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  using namespace audit;
  const Options options(std::span(argv + 2, argv + argc));
  Recorder recorder(argv[1], std::stoi(getenv("HALYARD_RANK")));
  recorder.note("placed", R"("machine":%s,"job":%s)", getenv("AUDIT_MACHINE"), getenv("AUDIT_JOB"));
  try {
    uint32_t incarnation = 0;
    must(halyard_init_resilient(nullptr));
    must(halyard_incarnation(&incarnation));
    recorder.note("joined", R"("incarnation":%u)", incarnation);
    Client client(recorder, argv[1], options);
    client.work();
  } catch (const CallFailed&) {
    note_failure(recorder);
    _exit(1);
  }
}
