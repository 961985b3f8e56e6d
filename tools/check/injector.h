// Carries out a schedule on this host's ranks, from a thread of its own, and records what it did. It signals only the
// launcher's own children, so it needs no privilege. It also ends a job that has hung, or cannot start.
#pragma once

#include <condition_variable>
#include <csignal>
#include <map>
#include <mutex>

#include "base/function_ref.h"
#include "base/threads.h"
#include "check/disk_filler.h"
#include "check/schedule.h"
#include "launcher/launch.h"

namespace halyard::check {

std::filesystem::path fault_file(const std::filesystem::path& records, int host);

class Injector {
 public:
  Injector(const Workload& workload, const JobOptions& job, std::vector<Step> schedule);
  ~Injector();

  // To be given to `launch`, which must return before the injector is destroyed.
  LaunchHooks hooks();

 private:
  struct Paused {
    Fd process;
    Fault fault;
  };

  void run();
  std::optional<UnixTime> await_origin();
  // Meanwhile it resumes each paused process whose time has come. Returns false if the job ended first.
  bool sleep_until(UnixTime time);
  void await_work(int rank);
  void await_order_taken(int rank);
  void await_recovery(int rank);
  void await_restore(int rank);
  void await_disk(int rank, UnixTime limit);
  void await(FunctionRef<bool()> done, double interval = 0.01);  // gives up after a while
  void carry_out(const Step& step);
  void record(const Fault& fault);
  void note_absence(UnixTime began);
  void fill_disk(const Step& step);
  void wake_first();
  void end_hung_job();

  const Workload& workload_;
  int ranks_;
  std::vector<Step> schedule_;
  UnixTime back_at_ = 0;  // when a disk last let it go on after a long wait
  std::map<int, WorkerPage> pages_;
  RecordFile faults_;
  std::multimap<UnixTime, Paused> paused_;
  std::optional<DiskFiller> disk_filler_;

  std::mutex mutex_;
  std::condition_variable ended_;
  bool over_ = false;
  std::map<int, pid_t> children_;

  sigset_t mask_before_{};
  Thread thread_;
};

}  // namespace halyard::check
