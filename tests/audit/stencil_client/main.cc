// The audit's client for grids, compression, checkpoints and spares. stencil/judge.py reads its record.
//
// SIGUSR1 asks the process's group to finish. AUDIT_MACHINE and AUDIT_JOB say where and in which job it runs.
#include <unistd.h>

#include <atomic>
#include <cinttypes>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <utility>

#include "../client/calls.h"
#include "exchanges.h"
#include "options.h"
#include "state.h"

namespace audit {
namespace {

constexpr uint64_t kStretch = 16;  // steps between two lines of the record

std::atomic<bool> asked_to_stop;

int from_environment(const char* name) {
  const char* text = std::getenv(name);
  return text == nullptr ? 0 : std::atoi(text);
}

uint64_t counter(const char* name) {
  uint64_t value = 0;
  must(halyard_counter(name, &value));
  return value;
}

// Groups are runs of ranks. With `striped` they are dealt in turn, and so share hosts.
halyard_group join(const Options& options, int rank, const Recorder& recorder) {
  int size = 0, home = 0, host = 0;
  uint32_t incarnation = 0;
  must(halyard_init_resilient(nullptr));
  must(halyard_size(&size));
  must(halyard_incarnation(&incarnation));
  must(halyard_host_of(rank, &home));
  must(halyard_current_host_of(rank, &host));
  const int groups = options.number("groups", 1);
  const auto group_of = [&](int one) { return options.number("striped") != 0 ? one % groups : one * groups / size; };
  std::vector<int> ranks;
  for (int other = 0; other < size; ++other) {
    if (group_of(other) == group_of(rank)) ranks.push_back(other);
  }
  recorder.note("joined", R"("incarnation":%u,"host":%d,"current_host":%d,"ranks":%s)", incarnation, home, host,
                listed(ranks).c_str());
  halyard_group group = HALYARD_WORLD;
  if (groups > 1) must(halyard_group_create(ranks.data(), ranks.size(), 0, &group));
  return group;
}

class Client {
 public:
  Client(const Options& options, int rank, const Recorder& recorder)
      : options_(options),
        recorder_(recorder),
        rank_(rank),
        group_(join(options, rank, recorder)),
        exchanges_(group_, options.number("seed"), recorder),
        state_(rank, options.number("kib", 256) * size_t{1024}, exchanges_.fields()) {
    halyard_checkpoint_options wanted{};
    wanted.size = sizeof wanted;
    wanted.directory = options.text("directory");
    wanted.description = options.text("description");
    wanted.program = options.text("program");
    wanted.interval_steps = options.number("interval");
    wanted.seconds_between_failures = 10;
    wanted.redundancy = static_cast<halyard_redundancy>(options.number("redundancy"));
    wanted.hosts_lost = options.number("hosts_lost");
    wanted.start_again_if_lost = options.number("start_again");
    must(halyard_checkpoint_create(group_, &wanted, &checkpoint_));
    state_.add_to(checkpoint_, exchanges_.grid());
  }

  halyard_status run() {
    halyard_status status = HALYARD_OK;
    uint64_t step = 0, before = state_.digest();
    while (halyard_checkpoint_loop(checkpoint_, &status, &step) != 0) {
      try {
        work(step);
      } catch (const CallFailed&) {
        status = note_error(recorder_, "told");
        recorder_.note("stopped", R"("begun":%)" PRIu64, steps_begun_);
        note_saves();
        state_.spoil();
      }
      before = state_.digest();
    }
    if (status != HALYARD_OK) {
      note_error(recorder_, is_out() ? "out" : "gave up");
      recorder_.note("memory", R"("unchanged":%d)", state_.digest() == before ? 1 : 0);
    }
    return status;
  }

 private:
  halyard_checkpoint_info note_saves() {
    halyard_checkpoint_info info{};
    info.size = sizeof info;
    halyard_checkpoint_get_info(checkpoint_, &info);
    if (std::exchange(saves_, info.saves) != info.saves) {
      recorder_.note("saved", R"("step":%)" PRIu64 R"(,"hosts_lost":%d,"ranks_lost":%d,"in_directory":%d)",
                     info.saved_step, info.hosts_lost, info.ranks_lost, info.in_directory);
    }
    return info;
  }

  uint64_t begin_epoch(uint64_t step) {
    halyard_checkpoint_info info{};
    info.size = sizeof info;
    int host = 0;
    steps_begun_ = step;
    must(halyard_checkpoint_get_info(checkpoint_, &info));
    must(halyard_current_host_of(rank_, &host));
    recorder_.note("restored", R"("step":%)" PRIu64 R"(,"origin":%d,"host":%d,%s)", step, info.origin, host,
                   state_.describe().c_str());
    auto epoch = static_cast<uint64_t>(now() * 1e6);
    must(halyard_allreduce(group_, &epoch, &epoch, 1, HALYARD_UINT64, HALYARD_MAX));
    recorder_.note("running", R"("epoch":%)" PRIu64, epoch);
    return epoch;
  }

  void work(uint64_t first) {
    Totals totals;
    const uint64_t last = options_.number("steps", INT32_MAX);
    const double pace = options_.number("pace_us", 4000) * 1e-6;
    for (Moment moment{begin_epoch(first), first};; ++moment.step) {
      const double began = now();
      const halyard_status status = halyard_checkpoint_step(checkpoint_, moment.step);
      if (status == HALYARD_NO_RESOURCES) recorder_.note("not written", R"("step":%)" PRIu64, moment.step);
      must(status == HALYARD_NO_RESOURCES ? HALYARD_OK : status);
      steps_begun_ = moment.step + 1;
      note_saves();
      const uint64_t draw = mix(moment.step * 4099 + rank_);
      exchanges_.step(moment, draw % 1000 == 0 ? 0.05 : pace * static_cast<double>(draw % 9) / 8, totals);
      state_.advance(moment);
      if (steps_begun_ % kStretch == 0 && close_stretch(std::exchange(totals, {}), began, steps_begun_ >= last)) return;
    }
  }

  // Returns whether the group is to finish.
  bool close_stretch(const Totals& totals, double began, bool enough) {
    const std::array codec{counter("compressible_bytes"), counter("compressed_bytes"), counter("strips_refetched")};
    recorder_.note("stepped",
                   R"("steps":%)" PRIu64 R"(,"began":%.4f,"sent":%u,"got":%u,"exchanges":%)" PRIu64
                   R"(,"values":%)" PRIu64 R"(,"codec":%s)",
                   steps_begun_, began, totals.sent, totals.got, totals.exchanges, totals.values,
                   listed(codec).c_str());
    int stop = asked_to_stop || enough ? 1 : 0;
    must(halyard_allreduce(group_, &stop, &stop, 1, HALYARD_INT32, HALYARD_MAX));
    return stop != 0;
  }

  const Options& options_;
  const Recorder& recorder_;
  int rank_;
  halyard_group group_;
  Exchanges exchanges_;
  State state_;
  halyard_checkpoint checkpoint_ = nullptr;
  uint64_t saves_ = 0, steps_begun_ = 0;
};

}  // namespace
}  // namespace audit

int main(int count, char** arguments) {
  using audit::from_environment;
  if (count < 2) {
    std::fputs("usage: halyard run ... -- audit_stencil_client FOLDER [NAME=VALUE...]\n", stderr);
    return 2;
  }
  std::signal(SIGUSR1, [](int) { audit::asked_to_stop = true; });
  const int rank = from_environment("HALYARD_RANK");
  const audit::Options options(std::span(arguments + 2, count - 2));
  const audit::Recorder recorder(arguments[1], rank);
  recorder.note("placed", R"("machine":%d,"job":%d)", from_environment("AUDIT_MACHINE"), from_environment("AUDIT_JOB"));
  try {
    audit::Client client(options, rank, recorder);
    if (client.run() != HALYARD_OK) _exit(1);
    recorder.note("done", R"("retransmits":%)" PRIu64, audit::counter("retransmits"));
    recorder.note("finished", R"("status":%d)", halyard_finalize());
  } catch (const audit::CallFailed&) {
    audit::give_up(recorder);
  }
}
