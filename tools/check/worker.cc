// The log of one rank in a checked run: join, exchange, recover after each failure, and leave.
#include <fmt/core.h>
#include <unistd.h>

#include <fstream>
#include <map>
#include <sstream>
#include <thread>

#include "base/time.h"
#include "check/injector.h"
#include "check/traffic.h"

namespace halyard::check {
namespace {

bool is_out() {
  int out = 0;
  halyard_is_out(&out);
  return out != 0;
}

int host_of(int rank) {
  int host = -1;
  halyard_host_of(rank, &host);
  return host;
}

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

class Worker {
 public:
  Worker(const Workload& workload, CallRecorder& recorder, const Process& self)
      : workload_(workload),
        recorder_(recorder),
        self_(self),
        channels_(workload, recorder),
        resources_(workload, channels_, recorder) {}

  // Returns when the run is over. Throws PeerFailed if this process cannot recover, or is not meant to.
  void run();

 private:
  // What a failed process had written here when this one was told.
  struct Snapshot {
    uint64_t digest;
    std::vector<std::string> passed;
  };

  void start();
  void recover();
  uint64_t resume();
  void snapshot_writes_of_failed(const PeerFailed& failure);
  void compare_snapshots();
  void write_as_zombie();
  void part();
  void share_faults();

  const Workload& workload_;
  CallRecorder& recorder_;
  Process self_;
  Channels channels_;
  TrafficResources resources_;
  UnixTime origin_ = 0;
  std::map<Process, Snapshot> snapshots_;
};

void Worker::run() {
  start();
  for (bool healthy = self_.incarnation == 0;; healthy = false) {
    try {
      if (!healthy) recover();
      const uint64_t epoch = resume();
      Traffic({workload_, channels_, recorder_, epoch}, resources_).run(origin_ + workload_.seconds);
      break;
    } catch (const PeerFailed& failure) {
      snapshot_writes_of_failed(failure);
      if (workload_.recover && !is_out()) continue;
      if (is_out()) write_as_zombie();
      std::this_thread::sleep_for(100ms);  // time for a late write to show
      compare_snapshots();
      throw;
    }
  }
  part();
}

// The job's origin, from which the run's length and the faults' times count, is when the last rank was ready.
void Worker::start() {
  const WorkerPage& page = recorder_.page();
  if (self_.incarnation == 0) {
    const std::vector<int> peers = channels_.peers();
    recorder_.call(ApiCall::set_up, [&] { return halyard_connect(peers.data(), peers.size()); });
    origin_ = unix_now();
    recorder_.call(ApiCall::set_up, [&] {
      return halyard_allreduce(HALYARD_WORLD, &origin_, &origin_, 1, HALYARD_DOUBLE, HALYARD_MAX);
    });
  } else {
    origin_ = page->origin > 0 ? page->origin.load() : unix_now();  // until `resume` learns it from the survivors
  }
  page->incarnation = self_.incarnation;
  page->pid = getpid();
}

void Worker::recover() {
  recorder_.note(Event{.kind = Event::Kind::kRecovering});
  recorder_.call(ApiCall::recover, [&] { return halyard_recover(channels_.group()); });
  compare_snapshots();
  channels_.wipe();
  const std::vector<int> peers = channels_.peers();
  recorder_.call(ApiCall::set_up, [&] { return halyard_connect(peers.data(), peers.size()); });
}

// Agrees on a new epoch. It is named by the time, since a count would start again if a whole group were replaced.
uint64_t Worker::resume() {
  double latest[2] = {unix_now(), -origin_};
  recorder_.call(ApiCall::allreduce,
                 [&] { return halyard_allreduce(channels_.group(), latest, latest, 2, HALYARD_DOUBLE, HALYARD_MAX); });
  recorder_.call(ApiCall::barrier, [&] { return halyard_barrier(channels_.group()); });
  const auto epoch = static_cast<uint64_t>(latest[0] * 1e6);
  recorder_.page()->origin = origin_ = -latest[1];
  recorder_.note(Event{.kind = Event::Kind::kResumed, .epoch = epoch});
  return epoch;
}

// A lost host takes several ranks, and the failed call names only one. So this asks about each peer too.
void Worker::snapshot_writes_of_failed(const PeerFailed& failure) {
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
void Worker::compare_snapshots() {
  for (const auto& [failed, snapshot] : std::exchange(snapshots_, {})) {
    recorder_.note(Event{.kind = Event::Kind::kFenced,
                         .process = failed,
                         .passed = snapshot.passed,
                         .changed = channels_.digest_writes_of(failed.rank) != snapshot.digest});
  }
}

// Goes on writing after this process has been evicted, as a careless program would. None of it may land.
void Worker::write_as_zombie() {
  for (const int peer : channels_.peers()) {
    halyard_put_signal(HALYARD_DEFAULT_CONTEXT, nullptr, nullptr, 0, &channels_.shared().zombie_counter, 1,
                       HALYARD_SIGNAL_ADD, peer);
  }
}

// Calls over the whole job fail while another group's failures are unacknowledged, so the job recovers as one first.
void Worker::part() {
  recorder_.page()->pid = 0;
  if (workload_.groups > 1 && workload_.recover)
    recorder_.call(ApiCall::part, [&] { return halyard_recover(HALYARD_WORLD); });
  if (workload_.share_faults) share_faults();
}

// With no shared disk, this is how each host's judge learns what the other hosts' injectors did.
void Worker::share_faults() {
  const bool is_first_on_host = self_.rank == 0 || host_of(self_.rank - 1) != self_.host;
  std::ostringstream text;
  if (is_first_on_host) text << std::ifstream(fault_file(workload_.records, self_.host)).rdbuf();
  std::string mine = text.str();
  uint64_t longest = mine.size();
  recorder_.call(ApiCall::part,
                 [&] { return halyard_allreduce(HALYARD_WORLD, &longest, &longest, 1, HALYARD_UINT64, HALYARD_MAX); });
  int ranks = 0;
  halyard_size(&ranks);
  mine.resize(longest + 1);
  std::string all(mine.size() * ranks, '\0');
  recorder_.call(ApiCall::part, [&] { return halyard_allgather(HALYARD_WORLD, mine.data(), all.data(), mine.size()); });
  std::erase(all, '\0');
  if (is_first_on_host) std::ofstream(workload_.records / fmt::format("heard-by-{}.faults", self_.host)) << all;
}

Process join(const Workload& workload, CallRecorder& recorder, Process self) {
  recorder.note(Event{.kind = Event::Kind::kStarted, .process = self});
  recorder.call(ApiCall::init, [] { return halyard_init(nullptr); });
  uint32_t incarnation = 0;
  int ranks = 0;
  halyard_incarnation(&incarnation);
  halyard_size(&ranks);
  self.incarnation = incarnation;
  const Range group = workload.group_of(self.rank, ranks);
  recorder.note(Event{.kind = Event::Kind::kJoined,
                      .process = self,
                      .group = group,
                      .group_hosts = {host_of(group.first), host_of(group.last)}});
  return self;
}

// These show that a test's impairments took effect.
std::vector<std::pair<std::string, uint64_t>> read_counters() {
  std::vector<std::pair<std::string, uint64_t>> counters;
  for (const char* name : {"retransmits", "duplicates", "paths_closed", "rejected", "window_stalls"})
    if (uint64_t value = 0; halyard_counter(name, &value) == HALYARD_OK) counters.emplace_back(name, value);
  return counters;
}

}  // namespace

int run_worker(const Workload& workload, int rank) {
  CallRecorder recorder(workload.records, rank);
  Event ended{.kind = Event::Kind::kEnded};
  std::optional<Worker> worker;  // outlives the calls that may still use its buffers
  try {
    worker.emplace(workload, recorder, join(workload, recorder, {.rank = rank, .host = workload.host}));
    worker->run();
    ended.counters = read_counters();
    recorder.call(ApiCall::finalize, [] { return halyard_finalize(); });
    ended.ending = Event::Ending::kFinished;
    recorder.note(ended);
    return 0;
  } catch (const PeerFailed&) {
    ended.ending = is_out() ? Event::Ending::kOut : Event::Ending::kGaveUp;
  } catch (const std::exception& error) {
    ended.ending = Event::Ending::kError;
    ended.message = error.what();
  }
  const bool cannot_start = halyard_last_error()->status == HALYARD_NO_RESOURCES && recorder.page()->origin == 0;
  ended.counters = read_counters();
  recorder.note(ended);
  if (ended.ending == Event::Ending::kError) halyard_abort(1);  // a replacement would only end_round the same
  _exit(cannot_start ? kWorkerCannotStart : 1);  // the library is still running, and may hold buffers that it was lent
}

}  // namespace halyard::check
