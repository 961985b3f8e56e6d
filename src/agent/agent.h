// One process's end of a job. The agent builds its parts, starts and stops them, and hands them to callers:
//
//   Progress     runs the event loop, and holds the lock that guards the network
//   Completion   owns the contexts, and completes their operations (quiet)
//   Routes       decides whether a rank is reached through shared memory or by frames, and connects to it
//   FrameSender  queues an operation on a link, and waits for the window or the reply
//   Transfers    puts, gets and atomics
//   Waits        waits for words in this process's memory
//   Messages     control messages for setting up, and for checkpoints
//   Fencing      applies the failure detector's verdicts, and is the only writer of the membership view
//
// Each part uses only those above it. Any thread may call any of them, and they report failure by throwing an Error.
#pragma once

#include "agent/fencing.h"
#include "agent/messages.h"
#include "agent/transfers.h"
#include "agent/waits.h"

namespace halyard {

class Agent {
 public:
  // Joins the job. `segment_file` comes from Segment::make_file, and `shared_data` is a part of it.
  Agent(Settings settings, Fd segment_file, const SharedData& shared_data, std::unique_ptr<Bootstrap> bootstrap);
  ~Agent();

  Identity self() const { return core_.self; }
  JobId job_id() const { return core_.job.id; }
  Rank size() const { return core_.job.size(); }
  // Where the rank runs in this incarnation.
  HostIndex host_of(Rank rank) const { return view_.endpoint(rank).host; }
  // Where it was first placed. Every incarnation gets the same answer, so shared layouts are built from this.
  HostIndex home_of(Rank rank) const { return core_.job.endpoints[rank].home(); }
  const Settings& settings() const { return core_.settings; }
  Bootstrap& bootstrap() const { return *core_.bootstrap; }
  Counters& counters() const { return core_.counters; }
  Recorder& recorder() { return core_.recorder; }
  const Regions& regions() const { return core_.regions; }

  const MembershipView& view() const { return view_; }
  Completion& completion() { return completion_; }
  Routes& routes() { return routes_; }
  const Routes& routes() const { return routes_; }
  Transfers& transfers() { return transfers_; }
  const WorkingSet& working_set() const { return working_set_; }
  Waits& waits() { return waits_; }
  Messages& messages() { return messages_; }
  Fencing& fencing() { return fencing_; }

  // A process that wakes from a long pause may be out before its failure detector has run.
  bool is_out() const { return core_.detector->confirm_lease(), view_.own_eviction().has_value(); }

  // Lets peers address `memory`, as the next region.
  void add_region(ByteSpan memory);
  // Call this after the final barrier. The other ranks get a verdict with HALYARD_CAUSE_LEFT, from which they conclude
  // that every rank has reached that barrier.
  void leave();
  // Call this when no thread is in a call. Without `leave`, a local peer may still be reading through a pointer.
  // No block has ever reached beyond `used_bytes`.
  void discard_heap(size_t used_bytes) {
    if (settings().keep_memory) core_.segment.keep_heap_forever(used_bytes);
    if (has_left_ && !settings().keep_memory) core_.segment.discard_heap();
  }
  // This process has completed its writes, and is about to wait in the final barrier.
  void enter_finalize() { core_.detector->enter_finalize(); }
  // Leaves as a failed process, and fails every call, those in progress too.
  void resign();
  void resign(const Error& reason);
  void abort(int exit_status) const { core_.bootstrap->abort(exit_status); }

 private:
  void start();
  void stop();

  Core core_;
  MembershipView view_;
  WorkingSet working_set_;
  Progress progress_;
  Completion completion_;
  Routes routes_;
  FrameSender sender_;
  Transfers transfers_;
  Waits waits_;
  Messages messages_;
  Fencing fencing_;
  bool has_left_ = false;
};

}  // namespace halyard
