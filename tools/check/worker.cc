#include "check/worker.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <limits>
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

int host_of(int rank) {
  int host = -1;
  halyard_host_of(rank, &host);
  return host;
}

// One process, through all the incarnations that it is a member of.
class WorkerProcess {
 public:
  WorkerProcess(const Workload& workload, int rank) : workload_(workload), rank_(rank) { begin_log(); }

  // Returns only if the job has finished.
  void run();

 private:
  using Ending = Event::Ending;

  void begin_log();
  bool work_in_incarnation(bool is_first);
  void rejoin();
  [[noreturn]] void exit(Ending ending, std::string message = {});

  const Workload& workload_;
  const int rank_;
  std::unique_ptr<CallRecorder> recorder_;
  std::unique_ptr<Worker> worker_;
  std::unique_ptr<Load> load_;  // outlives the calls that may still use its buffers
};

void WorkerProcess::begin_log() {
  recorder_ = std::make_unique<CallRecorder>(workload_, rank_);
  recorder_->note(Event{
      .kind = Event::Kind::kStarted, .process = {.rank = rank_, .host = workload_.host}, .machine = workload_.machine});
}

void WorkerProcess::run() {
  try {
    for (bool is_first = true; !work_in_incarnation(is_first); is_first = false) rejoin();
    const Event ended{.kind = Event::Kind::kEnded, .ending = Ending::kFinished, .counters = read_counters()};
    recorder_->call(ApiCall::finalize, [] { return halyard_finalize(); });
    recorder_->note(ended);
  } catch (const PeerFailed&) {
    exit(is_evicted() ? Ending::kOut : Ending::kGaveUp);
  } catch (const std::exception& error) {
    exit(Ending::kError, error.what());
  }
}

// Returns false if the incarnation has failed, and this process is to join the next.
bool WorkerProcess::work_in_incarnation(bool is_first) {
  try {
    const halyard_init_options options{.size = sizeof options, .will_rejoin = workload_.recover};
    const auto init = workload_.load == Workload::kStencil ? halyard_init_resilient : halyard_init;
    if (is_first) recorder_->call(ApiCall::init, [&] { return init(&options); });
    worker_ = std::make_unique<Worker>(workload_, *recorder_, rank_);
    load_ = workload_.load == Workload::kStencil ? make_stencil_load(*worker_) : make_put_load(*worker_);
    worker_->start_work();
    load_->run();
    worker_->leave();
    return true;
  } catch (const PeerFailed&) {
    if (!workload_.recover || is_evicted()) throw;
    return false;
  }
}

void WorkerProcess::rejoin() {
  const Event ended{.kind = Event::Kind::kEnded, .ending = Ending::kRejoined, .counters = read_counters()};
  recorder_->page()->saving = false;
  recorder_->note(Event{.kind = Event::Kind::kRecovering});
  recorder_->call(ApiCall::recover, [&] {
    const halyard_status status = halyard_rejoin();
    if (status == HALYARD_LAUNCH_FAILED)
      exit(Ending::kNoReplacement, fmt::format("recover: {}", halyard_last_error()->message));
    recorder_->page()->pid = 0;
    return status;
  });
  load_.reset();
  worker_.reset();
  recorder_->note(ended);
  begin_log();
}

void WorkerProcess::exit(Ending ending, std::string message) {
  recorder_->page()->pid = 0;  // a launcher that is held up would leave it there to be hit
  const bool cannot_start = halyard_last_error()->status == HALYARD_NO_RESOURCES && recorder_->page()->origin == 0;
  recorder_->note(
      Event{.kind = Event::Kind::kEnded, .message = std::move(message), .ending = ending, .counters = read_counters()});
  if (ending == Ending::kError) halyard_abort(1);  // a restart would only meet the same error
  _exit(cannot_start ? kWorkerCannotStart : 1);    // the library is still running, and may still be using our buffers
}

}  // namespace

bool is_evicted() {
  int out = 0;
  halyard_is_out(&out);
  return out != 0;
}

Worker::Worker(const Workload& workload, CallRecorder& recorder, int rank)
    : workload_(workload), recorder_(recorder), self_{.rank = rank} {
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
                      .is_guest = self_.host != host_of(rank),
                      .recovers = workload.recover,
                      .restarts = workload.restarts});
}

halyard_group Worker::make_group() const {
  halyard_group group = HALYARD_WORLD;
  if (workload_.groups == 1) return group;
  std::vector<int> list(members_.size());
  std::iota(list.begin(), list.end(), members_.first);
  recorder_.call(ApiCall::set_up, [&] { return halyard_group_create(list.data(), list.size(), 0, &group); });
  return group;
}

// The origin is when the last rank was first ready. Later incarnations have it from the pages of the hosts that stayed.
void Worker::start_work() {
  const WorkerPage& page = recorder_.page();
  double greatest[2] = {unix_now(), page->origin > 0 ? -page->origin : std::numeric_limits<double>::lowest()};
  recorder_.call(ApiCall::set_up,
                 [&] { return halyard_allreduce(HALYARD_WORLD, greatest, greatest, 2, HALYARD_DOUBLE, HALYARD_MAX); });
  origin_ = std::min(greatest[0], -greatest[1]);
  page->incarnation = self_.incarnation;
  page->pid = getpid();
}

// An epoch is named by the time, since a count would start again in a job that resumes from files.
uint64_t Worker::agree_on_epoch(halyard_group group) {
  auto latest = static_cast<uint64_t>(unix_now() * 1e6);
  recorder_.call(ApiCall::allreduce,
                 [&] { return halyard_allreduce(group, &latest, &latest, 1, HALYARD_UINT64, HALYARD_MAX); });
  recorder_.call(ApiCall::barrier, [&] { return halyard_barrier(group); });
  recorder_.page()->origin = origin_;
  return latest;
}

void Worker::leave() {
  recorder_.page()->pid = 0;
  recorder_.note(Event{.kind = Event::Kind::kCompleted});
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
  WorkerProcess(workload, rank).run();
  return 0;
}

}  // namespace halyard::check
