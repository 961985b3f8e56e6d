// The work of one incarnation, in phases. Members run freely within a phase, and meet at its end.
#pragma once

#include "background_writer.h"
#include "halo_steps.h"
#include "messages.h"
#include "rare_calls.h"
#include "waiting_threads.h"

namespace audit {

// What signals ask of the process.
struct Requests {
  std::atomic<bool> stop, compute;
};

class Epoch {
 public:
  // Collective.
  Epoch(const Team& team, Recorder& recorder, BackgroundWriter& writer, WaitingThreads& waiters, uint64_t seed);

  // Returns when some member has been asked to stop, or has seen the time `until`. `rare_calls` may be null.
  void run(Requests& requests, double until, RareCalls* rare_calls);

  uint64_t id() const { return id_; }
  Messages& messages() { return messages_; }

 private:
  uint64_t meet();
  void start_waiters();
  void check_background_writes();
  void stay_passive(uint64_t key, int waker);
  void wake(uint64_t key, int passive_member);
  void compute(double seconds);
  uint64_t draw_tickets(uint64_t key);
  void check_collectives(uint64_t key);
  bool close_phase(uint64_t key, bool stop, RareCalls* rare_calls);

  const Team& team_;
  Recorder& recorder_;
  BackgroundWriter& writer_;
  WaitingThreads& waiters_;
  std::vector<uint64_t> incarnations_, background_signals_;
  uint64_t id_, key_, phase_ = 0;
  Messages messages_;
  HaloSteps halo_steps_;
};

}  // namespace audit
