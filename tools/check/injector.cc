#include "check/injector.h"

#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/process_handle.h"
#include "base/settings.h"
#include "base/time.h"
#include "check/fault_scope.h"

namespace halyard::check {
namespace {

// Seconds between looks for a save or a restore, either of which can be over in a few milliseconds.
constexpr double kBriefPhase = 0.0002;
// Steps that are later than this many seconds are left out, or they would all come at once.
constexpr double kMostLateness = 1;

// This process is the launcher. On several hosts it takes SIGTERM for a notice, and hands its ranks on.
void leave_job() { kill(getpid(), SIGTERM); }
void end_job() { kill(getpid(), SIGINT); }

sigset_t only_sigint() {
  sigset_t set{};
  sigaddset(&set, SIGINT);
  return set;
}

}  // namespace

std::filesystem::path fault_file(const std::filesystem::path& records, int host) {
  return records / fmt::format("injected-by-{}.faults", host);
}

Injector::Injector(const Workload& workload, const JobOptions& job, std::vector<Step> schedule)
    : workload_(workload),
      ranks_(job.ranks),
      schedule_(std::move(schedule)),
      faults_(fault_file(workload.records, workload.host)) {
  const auto ranks = job.block_of(job.host_index);
  std::erase_if(schedule_, [&](const Step& step) { return !ranks.holds(step.rank); });
  for (Rank rank = ranks.first; rank < ranks.end(); ++rank) pages_.try_emplace(rank, workload.pages, rank);
  const sigset_t sigint = only_sigint();
  pthread_sigmask(SIG_BLOCK, &sigint, &mask_before_);  // the launcher lets it through while it runs
  thread_ = start_thread("injector", [this] { run(); });
}

// Every host notices a hang at the same moment, so this one's signal may come after another's has ended the job.
Injector::~Injector() {
  std::unique_lock lock(mutex_);
  over_ = true;
  lock.unlock();
  ended_.notify_one();
  thread_.join();
  const sigset_t sigint = only_sigint();
  const timespec at_once{};
  sigtimedwait(&sigint, nullptr, &at_once);
  pthread_sigmask(SIG_SETMASK, &mask_before_, nullptr);
}

LaunchHooks Injector::hooks() {
  return {.on_start =
              [this](Rank rank, pid_t pid) {
                const std::lock_guard lock(mutex_);
                children_[rank] = pid;
              },
          .on_exit =
              [this](Rank rank, pid_t pid, int wait_status) {
                if (WIFEXITED(wait_status) && WEXITSTATUS(wait_status) == kWorkerCannotStart) leave_job();
                const std::lock_guard lock(mutex_);
                if (children_[rank] == pid) children_.erase(rank);
              }};
}

void Injector::run() {
  const std::optional<UnixTime> origin = await_origin();
  if (!origin) return;
  const UnixTime began = unix_now();  // long after the origin, if this host is a replacement
  for (const Step& step : schedule_) {
    if (*origin + step.at < began - kMostLateness) continue;
    if (!sleep_until(*origin + step.at)) break;
    if (step.order == Order::kCompute) await_work(step.rank);
    if (step.during == Step::During::kRecovery) await_recovery(step.rank);
    if (step.during == Step::During::kRestore) await_restore(step.rank);
    if (step.during == Step::During::kSave) await([&] { return pages_.at(step.rank)->saving.load(); }, kBriefPhase);
    await_disk(step.rank, *origin + workload_.seconds);
    if (*origin + step.at < back_at_ - kMostLateness) {
      fmt::print(stderr, "halyard: a {} is left out, since the disk of the records stalled\n", step.name);
      continue;
    }
    carry_out(step);
    if (step.order == Order::kCompute) await_order_taken(step.rank);
  }
  // Every call that may rightly take long has the start-up deadline.
  const double allowance = 1.5 * in_seconds(Settings::from_environment().startup_timeout);
  if (sleep_until(*origin + workload_.seconds + allowance)) end_hung_job();
  while (!paused_.empty()) wake_first();
}

std::optional<UnixTime> Injector::await_origin() {
  while (sleep_until(unix_now() + 0.02)) {
    for (const auto& [rank, page] : pages_)
      if (page->origin > 0) return page->origin;
  }
  return std::nullopt;
}

bool Injector::sleep_until(UnixTime time) {
  for (;;) {
    const bool wakes = !paused_.empty() && paused_.begin()->first < time;
    const std::chrono::duration<double> span((wakes ? paused_.begin()->first : time) - unix_now());
    if (std::unique_lock lock(mutex_); ended_.wait_for(lock, span, [&] { return over_; })) return false;
    if (!wakes) return true;
    wake_first();
  }
}

// The restart after the last fault may be slow, and a rank forgets its order when it joins an incarnation.
void Injector::await_work(int rank) {
  await(
      [&] {
        const WorkerPage& page = pages_.at(rank);
        const std::lock_guard lock(mutex_);
        return page->call != ApiCall::recover && children_.contains(rank) && children_.at(rank) == page->pid;
      },
      kBriefPhase);
}

// A rank that is waiting for a slow peer does not read its order, and the next fault must hit while it computes.
void Injector::await_order_taken(int rank) {
  await([&] { return pages_.at(rank)->order == Order::kNone; });
}

// Waits until the group's ranks on this host are in halyard_rejoin, except for one that was killed and one that
// computes.
void Injector::await_recovery(int rank) {
  const Range group = workload_.group_of(rank, ranks_);
  const auto outside = [&](const auto& item) {
    return group.contains(item.first) && item.second->call != ApiCall::recover;
  };
  await([&] { return pages_.at(rank)->call == ApiCall::recover && std::ranges::count_if(pages_, outside) <= 2; });
}

void Injector::await_restore(int rank) {
  const Range group = workload_.group_of(rank, ranks_);
  const auto outside = [&](const auto& item) {
    return group.contains(item.first) && item.second->call != ApiCall::restore;
  };
  await([&] { return std::ranges::none_of(pages_, outside); }, kBriefPhase);
}

// SIGSTOP does not stop a process whose first thread waits for a disk, and one that is killed cannot record its wait.
void Injector::await_disk(int rank, UnixTime limit) {
  const auto page = pages_.find(rank);
  const UnixTime began = unix_now();
  while (page != pages_.end() && page->second->on_disk && unix_now() < limit && sleep_until(unix_now() + kBriefPhase)) {
  }
  note_absence(began);
}

void Injector::record(const Fault& fault) {
  const UnixTime began = unix_now();
  faults_.append(fault);
  note_absence(began);
}

void Injector::note_absence(UnixTime began) {
  if (unix_now() - began > kMostLateness) back_at_ = unix_now();
}

void Injector::await(FunctionRef<bool()> done, double interval) {
  constexpr double kLongestWait = 2;
  for (const UnixTime end = unix_now() + kLongestWait; unix_now() < end && sleep_until(unix_now() + interval);)
    if (done()) return;
}

// A step is left out if its rank is not at work just then, since the record could not say whom it hit.
void Injector::carry_out(const Step& step) {
  if (step.action == Step::Action::kFillDisk) return fill_disk(step);
  const WorkerPage& page = pages_.at(step.rank);
  std::unique_lock lock(mutex_);
  const auto child = children_.find(step.rank);
  if (child == children_.end() || child->second != page->pid) return;
  if (step.action == Step::Action::kOrder) {
    page->order_until = unix_now() + step.seconds;
    page->order = step.order;
    return;
  }

  Fd process = open_process(child->second);
  if (!process) return;
  const UnixTime at = unix_now();
  Fault fault{.kind = step.action == Step::Action::kKill ? Fault::Kind::kKill : Fault::Kind::kPause,
              .name = std::string(step.name),
              .at = at,
              .until = at + step.seconds,
              .process = Process{step.rank, page->incarnation, workload_.host}};
  signal_process(process, fault.kind == Fault::Kind::kKill ? SIGKILL : SIGSTOP);
  lock.unlock();  // the launcher takes it at each exit, and must not wait for a disk
  if (fault.kind == Fault::Kind::kKill)
    record(fault);
  else
    paused_.emplace(at + step.seconds, Paused{std::move(process), std::move(fault)});
}

void Injector::fill_disk(const Step& step) {
  const UnixTime at = unix_now();
  record(Fault{.kind = Fault::Kind::kFullDisk, .name = "full-disk", .at = at, .until = at + step.seconds});
  disk_filler_.emplace(workload_.checkpoint_directory, at + step.seconds);
}

void Injector::wake_first() {
  const auto first = paused_.extract(paused_.begin());
  Paused& paused = first.mapped();
  signal_process(paused.process, SIGCONT);
  paused.fault.until = unix_now();
  record(paused.fault);
}

void Injector::end_hung_job() {
  std::map<ApiCall, std::vector<int>> stuck;
  for (const auto& [rank, page] : pages_) stuck[page->call].push_back(rank);
  for (const auto& [call, ranks] : stuck)
    fmt::print(stderr, "halyard: the job hangs; {} here, from rank {} on, are in the call '{}'\n", ranks.size(),
               ranks.front(), name_of(call));
  end_job();
}

}  // namespace halyard::check
