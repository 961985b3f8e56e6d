#include "memory/wait_queue.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "memory/thresholds.h"

namespace halyard {

WaitQueue::Entry::Entry(WaitQueue& wait_queue, const WakeCondition& wake_on, SleepState state)
    : wait_queue_(wait_queue), is_librarys_(wake_on.is_librarys) {
  for (uint64_t taken = wait_queue.occupied_.load(); slot_ < 0;) {
    const int free = std::countr_one(taken);
    if (free == kSlots) return;
    if (wait_queue.occupied_.compare_exchange_weak(taken, taken | uint64_t{1} << free)) slot_ = free;
  }
  // The store to `state` releases these fields, and pairs with the load in `wake`.
  Slot& slot = wait_queue.slots_[slot_];
  slot.shape.store(static_cast<uint32_t>(wake_on.kind) | wake_on.condition.compare << 8 | wake_on.condition.type << 16,
                   std::memory_order_relaxed);
  slot.address.store(wake_on.address.bits(), std::memory_order_relaxed);
  slot.value.store(wake_on.condition.value, std::memory_order_relaxed);
  slot.state.store(state);
}

WaitQueue::Entry::~Entry() {
  if (slot_ < 0) return;
  wait_queue_.slots_[slot_].state.store(SleepState::kAwake, std::memory_order_relaxed);  // released by the next line
  wait_queue_.occupied_.fetch_and(~(uint64_t{1} << slot_));
}

std::optional<Duration> WaitQueue::Entry::sleep_limit(Duration waited) const {
  if (slot_ < 0) return thresholds::kSleepWithNoSlot;
  if (!wait_queue_.distrusted_.load()) {
    if (is_librarys_) return std::nullopt;
    if (!wait_queue_.exposed_.load()) return thresholds::kLongestTimedSleep;  // another thread may store to the word
  }
  return std::clamp(waited / thresholds::kTimedSleepDivisor, thresholds::kShortestTimedSleep,
                    thresholds::kLongestTimedSleep);
}

void WaitQueue::Entry::sleep_on_futex(Time deadline) {
  const timespec until = to_timespec(deadline.time_since_epoch());
  std::atomic<SleepState> unshared{SleepState::kOnFutex};
  syscall(SYS_futex, slot_ < 0 ? &unshared : &wait_queue_.slots_[slot_].state, FUTEX_WAIT_BITSET, SleepState::kOnFutex,
          deadline == kNever ? nullptr : &until, nullptr, FUTEX_BITSET_MATCH_ANY);
}

bool WaitQueue::wake(FunctionRef<bool(const WakeCondition&)> due) {
  bool ring = false;
  for (uint64_t taken = occupied_.load(); taken != 0; taken &= taken - 1) {
    Slot& slot = slots_[std::countr_zero(taken)];
    if (slot.state.load() == SleepState::kAwake) continue;
    // If another thread takes over the slot meanwhile, these fields may be a mixture of two conditions. That does no
    // harm, since the new thread looks at its word after the caller's write.
    const uint32_t shape = slot.shape.load(std::memory_order_relaxed);
    const WakeCondition wake_on{
        static_cast<WakeCondition::Kind>(shape & 0xff),
        Address(slot.address.load(std::memory_order_relaxed)),
        {nullptr, slot.value.load(std::memory_order_relaxed), static_cast<halyard_compare>(shape >> 8 & 7),
         static_cast<halyard_word_type>(shape >> 16 & 7)}};
    if (!due(wake_on)) continue;
    const SleepState was = slot.state.exchange(SleepState::kAwake);
    if (was == SleepState::kOnFutex) syscall(SYS_futex, &slot.state, FUTEX_WAKE, 1, nullptr, nullptr, 0);
    ring |= was == SleepState::kPolling;
  }
  return ring;
}

bool WaitQueue::wake_all() {
  const uint64_t occupied = occupied_.load();
  for (uint64_t taken = occupied; taken != 0; taken &= taken - 1) {
    Slot& slot = slots_[std::countr_zero(taken)];
    slot.state.store(SleepState::kAwake);
    syscall(SYS_futex, &slot.state, FUTEX_WAKE, 1, nullptr, nullptr, 0);
  }
  return occupied != 0;
}

}  // namespace halyard
