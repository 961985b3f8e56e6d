// `--load puts`: the group exchanges uneven batches of puts, and after a failure looks for late writes.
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
        resources_(workload_, channels_, recorder_) {
    const std::vector<int> peers = channels_.peers();
    recorder_.call(ApiCall::set_up, [&] { return halyard_connect(peers.data(), peers.size()); });
  }

  void run() override;

 private:
  // What a failed process had written here when this one was told.
  struct Snapshot {
    uint64_t digest;
    std::vector<std::string> passed;
  };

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
  try {
    const uint64_t epoch = worker_.agree_on_epoch(channels_.group());
    recorder_.note(Event{.kind = Event::Kind::kResumed, .epoch = epoch});
    Traffic({workload_, channels_, recorder_, epoch}, resources_).run(worker_.deadline());
  } catch (const PeerFailed& failure) {
    snapshot_writes_of_failed(failure);
    if (is_evicted()) write_as_zombie();
    // Time for a late write to show. The restart waits for this, and a process that has exited can begin no more.
    std::this_thread::sleep_for(workload_.recover && failure.cause == HALYARD_CAUSE_EXITED ? 20ms : 100ms);
    compare_snapshots();
    throw;
  }
}

// A lost host takes several ranks, and the failed call names only one. So this asks about each peer too.
void PutLoad::snapshot_writes_of_failed(const PeerFailed& failure) {
  const auto take = [&](const Process& failed) {
    if (failed.rank == self_.rank || snapshots_.contains(failed)) return;
    const uint64_t digest = channels_.digest_writes_of(failed.rank);
    snapshots_[failed] = {digest, calls_that_pass(failed.rank, channels_)};
  };
  take(failure.named);
  for (const int peer : channels_.peers()) {
    const halyard_wait_options options{.size = sizeof options, .ranks = &peer, .rank_count = 1};
    if (halyard_wait(&channels_.shared().zombie_counter, HALYARD_GE, 0, &options, nullptr) != HALYARD_PEER_FAILED)
      continue;
    const halyard_error error = *halyard_last_error();
    Process failed{error.rank, error.incarnation};
    halyard_current_host_of(failed.rank, &failed.host);
    take(failed);
  }
}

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
