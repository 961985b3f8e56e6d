#include "memory/sleepers.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace halyard {
namespace {

constexpr Duration kNapWithNoBed = 1ms;
// A store through a raw pointer is seen late by at most a 32nd of the wait, within these bounds.
constexpr int kNapsInAWait = 32;
constexpr Duration kShortestNap = 500us;
constexpr Duration kLongestNap = 50ms;

}  // namespace

Sleepers::Rest::Rest(Sleepers& sleepers, const Interest& interest, Posture posture) : sleepers_(sleepers) {
  for (uint64_t taken = sleepers.occupied_.load(); bed_ < 0;) {
    const int free = std::countr_one(taken);
    if (free == kBeds) return;
    if (sleepers.occupied_.compare_exchange_weak(taken, taken | uint64_t{1} << free)) bed_ = free;
  }
  // The store to `posture` releases these to wake.
  Bed& bed = sleepers.beds_[bed_];
  bed.shape.store(
      static_cast<uint32_t>(interest.kind) | interest.condition.compare << 8 | interest.condition.type << 16,
      std::memory_order_relaxed);
  bed.address.store(interest.address.bits(), std::memory_order_relaxed);
  bed.value.store(interest.condition.value, std::memory_order_relaxed);
  bed.posture.store(posture);
}

Sleepers::Rest::~Rest() {
  if (bed_ < 0) return;
  sleepers_.beds_[bed_].posture.store(Posture::kAwake, std::memory_order_relaxed);  // released by the next line
  sleepers_.occupied_.fetch_and(~(uint64_t{1} << bed_));
}

std::optional<Duration> Sleepers::Rest::nap(Duration waited) const {
  if (bed_ < 0) return kNapWithNoBed;
  if (!sleepers_.exposed_.load()) return std::nullopt;
  return std::clamp(waited / kNapsInAWait, kShortestNap, kLongestNap);
}

void Sleepers::Rest::sleep_on_futex(Time deadline) {
  const timespec until = to_timespec(deadline.time_since_epoch());
  std::atomic<Posture> alone{Posture::kOnFutex};
  syscall(SYS_futex, bed_ < 0 ? &alone : &sleepers_.beds_[bed_].posture, FUTEX_WAIT_BITSET, Posture::kOnFutex,
          deadline == kNever ? nullptr : &until, nullptr, FUTEX_BITSET_MATCH_ANY);
}

bool Sleepers::wake(FunctionRef<bool(const Interest&)> due) {
  bool ring = false;
  for (uint64_t taken = occupied_.load(); taken != 0; taken &= taken - 1) {
    Bed& bed = beds_[std::countr_zero(taken)];
    if (bed.posture.load() == Posture::kAwake) continue;
    // If the bed changes hands meanwhile, these may be a mixture. But the newcomer then looks at its word after our
    // write.
    const uint32_t shape = bed.shape.load(std::memory_order_relaxed);
    const Interest interest{
        static_cast<Interest::Kind>(shape & 0xff),
        Address(bed.address.load(std::memory_order_relaxed)),
        {nullptr, bed.value.load(std::memory_order_relaxed), static_cast<halyard_compare>(shape >> 8 & 7),
         static_cast<halyard_word_type>(shape >> 16 & 7)}};
    if (!due(interest)) continue;
    const Posture was = bed.posture.exchange(Posture::kAwake);
    if (was == Posture::kOnFutex) syscall(SYS_futex, &bed.posture, FUTEX_WAKE, 1, nullptr, nullptr, 0);
    ring |= was == Posture::kPolling;
  }
  return ring;
}

bool Sleepers::rouse() {
  const uint64_t occupied = occupied_.load();
  for (uint64_t taken = occupied; taken != 0; taken &= taken - 1) {
    Bed& bed = beds_[std::countr_zero(taken)];
    bed.posture.store(Posture::kAwake);
    syscall(SYS_futex, &bed.posture, FUTEX_WAKE, 1, nullptr, nullptr, 0);
  }
  return occupied != 0;
}

}  // namespace halyard
