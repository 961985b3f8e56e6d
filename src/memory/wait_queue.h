// A process's sleeping threads, and what each waits for. It lives in shared memory, so that a writer on this host can
// tell whether its write is the one that ends a wait: six strips cost one wake-up.
//
// No wake-up is lost. A sleeper lies down and then looks at its word; a writer writes and then looks at the beds. All
// four steps are sequentially consistent, so at least one of the two sees the other.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/function_ref.h"
#include "base/time.h"
#include "halyard/wait.h"
#include "memory/address.h"

namespace halyard {

struct WakeCondition {
  enum class Kind : uint8_t {
    kWord,      // `condition`, whose word is at `address`
    kAnyWrite,  // several words
    kAgent,     // something that only this process's agent brings about
  };
  Kind kind = Kind::kAgent;
  Address address;
  halyard_condition condition{};
};

class WaitQueue {
 public:
  enum class SleepState : uint32_t { kAwake, kOnFutex, kPolling };

  // One thread's place, from lying down to getting up. When every bed is taken it has none, and can only nap.
  class Entry {
   public:
    Entry(WaitQueue& wait_queue, const WakeCondition& interest, SleepState state);
    Entry(const Entry&) = delete;
    ~Entry();

    // How long a thread that has waited so long may sleep, if it must look again although nobody has woken it.
    std::optional<Duration> sleep_limit(Duration waited) const;
    void sleep_on_futex(Time deadline);

   private:
    WaitQueue& wait_queue_;
    int slot_ = -1;
  };

  bool any() const { return occupied_.load() != 0; }

  // Wakes those whom `due` picks. Returns true if one of them is polling sockets, and so needs the doorbell rung.
  [[nodiscard]] bool wake(FunctionRef<bool(const WakeCondition&)> due);
  // Wakes everyone, even one who is marked awake: the writer that marked it may have died before it could wake it.
  // Returns true if the doorbell must be rung.
  [[nodiscard]] bool wake_all();

  // Someone holds a raw pointer into this heap, and will store through it without waking anyone. True the first time.
  bool expose() { return !exposed_.exchange(true); }

 private:
  static constexpr int kSlots = 64;

  struct alignas(kCacheLine) Slot {
    std::atomic<SleepState> state;  // the futex word
    std::atomic<uint32_t> shape;    // the kind, comparison and type, a byte each
    std::atomic<uint64_t> address;
    std::atomic<uint64_t> value;
  };

  alignas(kCacheLine) std::atomic<uint64_t> occupied_;  // a bit for each bed
  std::atomic<bool> exposed_;
  std::array<Slot, kSlots> slots_;
};

}  // namespace halyard
