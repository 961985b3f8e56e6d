// `--load puts`: the group exchanges uneven batches of puts, and recovers by hand after each failure.
#include <map>
#include <thread>

#include "base/time.h"
#include "check/traffic.h"
#include "check/worker.h"

namespace halyard::check {
namespace {

// Tries every kind of call on a rank that has been reported as failed, and lists those that do not say so.
std::vector<std::string> calls_that_pass(int rank, const Channels& channels) {
  halyard_context context = HALYARD_DEFAULT_CONTEXT;
  auto* word = reinterpret_cast<uint64_t*>(channels.spill(0));
  uint64_t local = 0;
  const halyard_wait_options options{.size = sizeof options, .ranks = &rank, .rank_count = 1};
  const std::pair<const char*, halyard_status> results[] = {
      {"put", halyard_put(context, word, &local, sizeof local, rank)},
      {"signal", halyard_put_signal(context, nullptr, nullptr, 0, word, 1, HALYARD_SIGNAL_SET, rank)},
      {"get", halyard_get(context, &local, word, sizeof local, rank)},
      {"atomic", halyard_atomic(context, HALYARD_ATOMIC_ADD, word, sizeof local, 1, 0, &local, rank)},
      {"quiet", halyard_quiet_ranks(context, &rank, 1)},
      {"wait", halyard_wait(&channels.shared().zombie_counter, HALYARD_GE, 0, &options, nullptr)},
  };
  std::vector<std::string> passed;
  for (const auto& [call, status] : results)
    if (status != HALYARD_PEER_FAILED) passed.emplace_back(call);
  return passed;
}

class PutLoad final : public Load {
 public:
  explicit PutLoad(Worker& worker)
      : worker_(worker),
        workload_(worker.workload()),
        recorder_(worker.recorder()),
        self_(worker.self()),
        channels_(workload_, recorder_),
        resources_(workload_, channels_, recorder_) {}

  void run() override;

 private:
  // What a failed process had written here when this one was told.
  struct Snapshot {
    uint64_t digest;
    std::vector<std::string> passed;
  };

  void start();
  void recover();
  void snapshot_writes_of_failed(const PeerFailed& failure);
  void compare_snapshots();
  void write_as_zombie();

  Worker& worker_;
  const Workload& workload_;
  CallRecorder& recorder_;
  Process self_;
  Channels channels_;
  TrafficResources resources_;
  std::map<Process, Snapshot> snapshots_;
};

void PutLoad::run() {
  start();
  for (bool healthy = self_.incarnation == 0;; healthy = false) {
    try {
      if (!healthy) recover();
      const uint64_t epoch = worker_.agree_on_epoch(channels_.group());
      recorder_.note(Event{.kind = Event::Kind::kResumed, .epoch = epoch});
      Traffic({workload_, channels_, recorder_, epoch}, resources_).run(worker_.deadline());
      break;
    } catch (const PeerFailed& failure) {
      snapshot_writes_of_failed(failure);
      if (workload_.recover && !is_evicted()) continue;
      if (is_evicted()) write_as_zombie();
      std::this_thread::sleep_for(100ms);  // time for a late write to show
      compare_snapshots();
      throw;
    }
  }
}

// The job's origin is when the last rank was ready.
void PutLoad::start() {
  if (self_.incarnation > 0) return worker_.start_work(std::nullopt);
  const std::vector<int> peers = channels_.peers();
  recorder_.call(ApiCall::set_up, [&] { return halyard_connect(peers.data(), peers.size()); });
  UnixTime origin = unix_now();
  recorder_.call(ApiCall::set_up,
                 [&] { return halyard_allreduce(HALYARD_WORLD, &origin, &origin, 1, HALYARD_DOUBLE, HALYARD_MAX); });
  worker_.start_work(origin);
}

void PutLoad::recover() {
  recorder_.note(Event{.kind = Event::Kind::kRecovering});
  recorder_.call(ApiCall::recover, [&] { return halyard_recover(channels_.group()); });
  compare_snapshots();
  channels_.wipe();
  const std::vector<int> peers = channels_.peers();
  recorder_.call(ApiCall::set_up, [&] { return halyard_connect(peers.data(), peers.size()); });
}

// A lost host takes several ranks, and the failed call names only one. So this asks about each peer too.
void PutLoad::snapshot_writes_of_failed(const PeerFailed& failure) {
  const auto take = [&](const Process& failed, halyard_cause cause) {
    if (cause == HALYARD_CAUSE_RECOVERING || failed.rank == self_.rank || snapshots_.contains(failed)) return;
    const uint64_t digest = channels_.digest_writes_of(failed.rank);
    snapshots_[failed] = {digest, calls_that_pass(failed.rank, channels_)};
  };
  take(failure.named, failure.cause);
  for (const int peer : channels_.peers()) {
    const halyard_wait_options options{.size = sizeof options, .ranks = &peer, .rank_count = 1};
    if (halyard_wait(&channels_.shared().zombie_counter, HALYARD_GE, 0, &options, nullptr) != HALYARD_PEER_FAILED)
      continue;
    const halyard_error error = *halyard_last_error();
    take({error.rank, error.incarnation, host_of(error.rank)}, error.cause);
  }
}

// Replacements write nothing before the barrier that follows, so any change was made by a failed process.
void PutLoad::compare_snapshots() {
  for (const auto& [failed, snapshot] : std::exchange(snapshots_, {})) {
    recorder_.note(Event{.kind = Event::Kind::kFenced,
                         .process = failed,
                         .passed = snapshot.passed,
                         .changed = channels_.digest_writes_of(failed.rank) != snapshot.digest});
  }
}

// Goes on writing after this process has been evicted, as a careless program would. None of it may land.
void PutLoad::write_as_zombie() {
  for (const int peer : channels_.peers()) {
    halyard_put_signal(HALYARD_DEFAULT_CONTEXT, nullptr, nullptr, 0, &channels_.shared().zombie_counter, 1,
                       HALYARD_SIGNAL_ADD, peer);
  }
}

}  // namespace

std::unique_ptr<Load> make_put_load(Worker& worker) { return std::make_unique<PutLoad>(worker); }

}  // namespace halyard::check
