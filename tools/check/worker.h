// What a rank of a checked run does in each incarnation, whatever its load: joining, naming its epoch, and leaving.
#pragma once

#include <memory>

#include "check/call_recorder.h"
#include "check/workload.h"

namespace halyard::check {

// The part of a worker that depends on Workload::load. Its constructor allocates, which is collective over the job.
class Load {
 public:
  virtual ~Load() = default;
  // Returns when the group's work is over. Throws PeerFailed.
  virtual void run() = 0;
};

class Worker {
 public:
  // The process has just joined an incarnation.
  Worker(const Workload& workload, CallRecorder& recorder, int rank);

  const Workload& workload() const { return workload_; }
  CallRecorder& recorder() const { return recorder_; }
  const Process& self() const { return self_; }
  Range members() const { return members_; }

  // Collective over the job. Returns this rank's group.
  halyard_group make_group() const;
  // Collective over the job. Agrees on its origin, and lets the injector aim at this process.
  void start_work();
  // Collective over the group.
  uint64_t agree_on_epoch(halyard_group group);
  UnixTime deadline() const { return origin_ + workload_.seconds; }
  // Collective over the job, once this rank's group has finished.
  void leave();

 private:
  void share_faults();

  const Workload& workload_;
  CallRecorder& recorder_;
  Process self_;
  Range members_;
  UnixTime origin_ = 0;  // the run's length and the faults' times count from it
};

std::unique_ptr<Load> make_put_load(Worker& worker);
std::unique_ptr<Load> make_stencil_load(Worker& worker);

bool is_evicted();

}  // namespace halyard::check
