// A process's sleeping threads, and what each waits for. It lives in shared memory, so that a writer on this host can
// tell whether its write is the one that ends a wait: six strips then cost one wake-up.
//
// No wake-up is lost. A sleeper takes a slot and then looks at its word; a writer writes and then looks at the slots.
// All four steps are sequentially consistent, so at least one of the two sees the other.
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
    kAnyWrite,  // any direct store, since the thread waits for one of several words
    kAgent,     // a poll of this process's network, or a change of membership
  };
  Kind kind = Kind::kAgent;
  Address address;
  halyard_condition condition{};
  bool is_stored_directly = false;  // as far as the waiting thread knows, so that it need not poll the network at first
  bool is_librarys = false;         // the program cannot name the word, so no raw pointer stores to it
};

class WaitQueue {
 public:
  enum class SleepState : uint32_t { kAwake, kOnFutex, kPolling };  // the last is asleep in epoll

  // Holds a slot for one thread while it sleeps. If all are taken, the thread cannot be woken, and uses timed sleeps.
  class Entry {
   public:
    Entry(WaitQueue& wait_queue, const WakeCondition& wake_on, SleepState state);
    Entry(const Entry&) = delete;
    ~Entry();

    // How long the thread may sleep before it must look again unwoken. Nothing if it can rely on being woken.
    std::optional<Duration> sleep_limit(Duration waited) const;
    void sleep_on_futex(Time deadline);

   private:
    WaitQueue& wait_queue_;
    bool is_librarys_;
    int slot_ = -1;
  };

  bool any() const { return occupied_.load() != 0; }

  // Wakes the threads that `due` picks. Returns true if one sleeps in epoll, for which the caller must ring the
  // doorbell.
  [[nodiscard]] bool wake(FunctionRef<bool(const WakeCondition&)> due);
  // Wakes every thread, even one that is marked awake: the writer that marked it may have died before the system call.
  // Returns true if the doorbell must be rung.
  [[nodiscard]] bool wake_all();

  // From now on no sleeper on a word of the program's relies on being woken: a peer has a raw pointer into this heap,
  // through which stores wake nobody. Returns true the first time.
  bool expose() { return !exposed_.exchange(true); }
  // From now on no sleeper at all does, since a peer that has been revoked may still run.
  void distrust_wake_ups() { distrusted_ = true; }

 private:
  static constexpr int kSlots = 64;

  struct alignas(kCacheLine) Slot {
    std::atomic<SleepState> state;  // the futex word
    std::atomic<uint32_t> shape;    // the kind, comparison and type, a byte each
    std::atomic<uint64_t> address;
    std::atomic<uint64_t> value;
  };

  alignas(kCacheLine) std::atomic<uint64_t> occupied_;  // a bit for each slot
  std::atomic<bool> exposed_;
  std::atomic<bool> distrusted_;
  std::array<Slot, kSlots> slots_;
};

}  // namespace halyard
