// Shows one wait on the status page, if it turns out to be long, and adds it to the ring when it ends.
#pragma once

#include "halyard/wait.h"
#include "memory/regions.h"
#include "status/recorder.h"
#include "status/thresholds.h"

namespace halyard {

// Why a thread waits. It changes nothing but what the tools say.
struct WaitReason {
  Activity activity = Activity::kWait;
  std::span<const Rank> ranks;  // whom for, if that is known; the first may be changed in place during the wait
  ProgressCounter awaited;
  uint64_t object = 0;  // as in WaitRecord
  bool has_timeout = false;
};

class WaitRecorder {
 public:
  // The arguments must outlive this object.
  WaitRecorder(Recorder& recorder, const Regions& regions, const WaitReason& reason,
               std::span<const halyard_condition> conditions = {})
      : recorder_(recorder), regions_(regions), reason_(reason), conditions_(conditions) {}
  WaitRecorder(const WaitRecorder&) = delete;
  ~WaitRecorder() {
    if (slot_ || latest_ > began_ || recorder_.between_tries_.load(std::memory_order_relaxed) != 0) [[unlikely]]
      end();
  }

  // Called with each reading of the clock that the wait makes.
  void tick(Time now) {
    began_ = std::min(began_, now);
    latest_ = now;
    recorder_.note_time(now);
    if (now - began_ >= thresholds::kShowWaitAfter) show();
  }
  // Called before each sleep, during which there are no ticks.
  void show();
  // The wait has timed out, or the test has failed. It stays on the page for a short time, in case it is retried.
  void note_unsatisfied();

 private:
  void end();
  Rank first_rank() const;
  WaitRecord describe() const;
  // Each of these sets `slot_` to a slot in the state kBusy, or leaves it null if none is available.
  void resume(WaitRecord& record);
  void claim();
  void write(const WaitRecord& record, WaitSlot::State state);
  void mark(WaitSlot::State state);
  uint32_t bit(const WaitSlot& slot) const { return 1U << (&slot - recorder_.page_.waits.data()); }

  Recorder& recorder_;
  const Regions& regions_;
  const WaitReason& reason_;
  std::span<const halyard_condition> conditions_;
  Time began_ = kNever;
  Time latest_{};
  WaitSlot* slot_ = nullptr;
  Rank shown_first_ = kNoRank;
  bool unsatisfied_ = false;
};

}  // namespace halyard
