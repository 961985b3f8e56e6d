#include "check/worker.h"

#include <fmt/core.h>
#include <unistd.h>

#include <cmath>
#include <fstream>
#include <numeric>
#include <sstream>

#include "base/counters.h"
#include "base/time.h"
#include "check/injector.h"

namespace halyard::check {
namespace {

// These show whether a test's impairments took effect, and whether strips were compressed.
std::vector<std::pair<std::string, uint64_t>> read_counters() {
  std::vector<std::pair<std::string, uint64_t>> counters;
  const auto read = [&](const CounterInfo& counter) {
    const std::string name(counter.name);
    if (uint64_t value = 0; counter.field != &Counters::clock_ns && halyard_counter(name.c_str(), &value) == HALYARD_OK)
      counters.emplace_back(name, value);
  };
  std::ranges::for_each(kCounterTable, read);
  std::ranges::for_each(kFormerCounterNames, read);
  return counters;
}

}  // namespace

bool is_evicted() {
  int out = 0;
  halyard_is_out(&out);
  return out != 0;
}

int host_of(int rank) {
  int host = -1;
  halyard_host_of(rank, &host);
  return host;
}

Worker::Worker(const Workload& workload, CallRecorder& recorder, int rank)
    : workload_(workload), recorder_(recorder), self_{.rank = rank, .host = workload.host} {
  recorder.note(Event{.kind = Event::Kind::kStarted, .process = self_, .machine = workload.machine});
  recorder.call(ApiCall::init, [&] {
    return workload.load == Workload::kStencil ? halyard_init_resilient(nullptr) : halyard_init(nullptr);
  });
  uint32_t incarnation = 0;
  int ranks = 0;
  halyard_incarnation(&incarnation);
  halyard_size(&ranks);
  halyard_current_host_of(rank, &self_.host);
  self_.incarnation = incarnation;
  members_ = workload.group_of(rank, ranks);
  recorder.note(Event{.kind = Event::Kind::kJoined,
                      .process = self_,
                      .group = members_,
                      .group_hosts = {host_of(members_.first), host_of(members_.last)},
                      .job_size = ranks,
                      .recovers = workload.recover});
}

halyard_group Worker::make_group() const {
  halyard_group group = HALYARD_WORLD;
  if (workload_.groups == 1) return group;
  std::vector<int> list(members_.size());
  std::iota(list.begin(), list.end(), members_.first);
  recorder_.call(ApiCall::set_up, [&] { return halyard_group_create(list.data(), list.size(), 0, &group); });
  return group;
}

void Worker::start_work(std::optional<UnixTime> origin) {
  const WorkerPage& page = recorder_.page();
  origin_ = origin.value_or(page->origin > 0 ? page->origin.load() : unix_now());  // until `agree_on_epoch` corrects it
  page->incarnation = self_.incarnation;
  page->pid = getpid();
}

// An epoch is named by the time, since a count would start again if a whole group were replaced.
uint64_t Worker::agree_on_epoch(halyard_group group) {
  double latest[2] = {std::floor(unix_now() * 1e6), -origin_};  // whole microseconds, whatever the rounding mode
  recorder_.call(ApiCall::allreduce,
                 [&] { return halyard_allreduce(group, latest, latest, 2, HALYARD_DOUBLE, HALYARD_MAX); });
  recorder_.call(ApiCall::barrier, [&] { return halyard_barrier(group); });
  recorder_.page()->origin = origin_ = -latest[1];
  return static_cast<uint64_t>(latest[0]);
}

// Calls over the whole job fail while another group's failures are unacknowledged, so the job recovers as one first.
void Worker::leave() {
  recorder_.page()->pid = 0;
  recorder_.note(Event{.kind = Event::Kind::kCompleted});
  if (workload_.groups > 1 && workload_.recover)
    recorder_.call(ApiCall::part, [&] { return halyard_recover(HALYARD_WORLD); });
  if (workload_.share_faults) share_faults();
}

// With no shared disk, this is how each host's judge learns what the other hosts' injectors did.
void Worker::share_faults() {
  const bool is_first_on_host = self_.rank == 0 || host_of(self_.rank - 1) != host_of(self_.rank);
  std::ostringstream text;
  if (is_first_on_host) text << std::ifstream(fault_file(workload_.records, workload_.host)).rdbuf();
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

int run_worker(const Workload& workload, int rank) {
  CallRecorder recorder(workload, rank);
  Event ended{.kind = Event::Kind::kEnded};
  std::optional<Worker> worker;
  std::unique_ptr<Load> load;  // outlives the calls that may still use its buffers
  try {
    worker.emplace(workload, recorder, rank);
    load = workload.load == Workload::kStencil ? make_stencil_load(*worker) : make_put_load(*worker);
    load->run();
    worker->leave();
    ended.counters = read_counters();
    recorder.call(ApiCall::finalize, [] { return halyard_finalize(); });
    ended.ending = Event::Ending::kFinished;
    recorder.note(ended);
    return 0;
  } catch (const PeerFailed&) {
    ended.ending = is_evicted() ? Event::Ending::kOut : Event::Ending::kGaveUp;
  } catch (const std::exception& error) {
    const bool is_unreplaced = workload.may_run_out_of_restarts && halyard_last_error()->status == HALYARD_TIMED_OUT;
    ended.ending = is_unreplaced ? Event::Ending::kNoReplacement : Event::Ending::kError;
    ended.message = error.what();
  }
  recorder.page()->pid = 0;  // a launcher that is held up would leave it there to be hit
  const bool cannot_start = halyard_last_error()->status == HALYARD_NO_RESOURCES && recorder.page()->origin == 0;
  ended.counters = read_counters();
  recorder.note(ended);
  if (ended.ending == Event::Ending::kError) halyard_abort(1);  // a replacement would only meet the same error
  _exit(cannot_start ? kWorkerCannotStart : 1);  // the library is still running, and may still be using our buffers
}

}  // namespace halyard::check
