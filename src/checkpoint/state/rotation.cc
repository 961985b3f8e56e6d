#include "checkpoint/state/rotation.h"

#include "base/digest.h"
#include "halo/field.h"

namespace halyard::checkpoint {
namespace {

constexpr int kBitsOfTallysCount = 24;

uint64_t name_of_turn(size_t field, uint64_t tally) { return mix(tally, field) << 1; }

}  // namespace

// The levels may also lie one after another in one entry.
uint64_t bits_of_array(std::span<const ByteView> kept, const Field& field) {
  const size_t bytes = field.array_bytes();
  uint64_t bits = 0;
  for (size_t entry = 0; entry < kept.size() && bytes > 0; ++entry) {
    const uintptr_t offset =
        reinterpret_cast<uintptr_t>(field.data()) - reinterpret_cast<uintptr_t>(kept[entry].data());
    if (offset < kept[entry].size()) bits |= uint64_t{1} << (entry + offset / bytes) % 64;
  }
  return bits;
}

uint64_t term_of_tally(uint64_t bits) { return bits == 0 ? 0 : mix(bits, bits) << kBitsOfTallysCount | 1; }

bool have_traded_places(uint64_t tally, uint64_t other_tally) {
  return tally != other_tally && (tally ^ other_tally) % (uint64_t{1} << kBitsOfTallysCount) == 0;
}

void Rotation::start(const KeptMemory& memory) {
  stop();
  steps_ = 0;
  began_ = now();
  watch_.emplace([this, kept = memory.fixed_arrays()](size_t index, const Field& field) {
    present_[index % kFields] += term_of_tally(bits_of_array(kept, field));
  });
}

void Rotation::stop() {
  watch_.reset();
  period_ = 0;
  for (std::atomic<uint64_t>& tally : present_) tally = 0;
}

void Rotation::end_step() {
  if (!watch_) return;
  Step step{};
  for (size_t field = 0; field < kFields; ++field)
    if (present_[field] != 0) step[field] = present_[field].exchange(0);
  if (steps_ < first_steps_.size()) first_steps_[steps_] = step;
  if (steps_ > 0 && !keeps_time(step)) stop();
  ++steps_;
}

bool Rotation::keeps_time(const Step& step) {
  const Step& first = first_steps_[0];
  if (steps_ == 1) {
    for (field_ = 0; field_ < kFields; ++field_)
      if (have_traded_places(step[field_], first[field_])) return true;
    return false;
  }
  if (period_ == 0 && step[field_] == first[field_]) period_ = steps_;
  return period_ == 0 ? steps_ < kMostTimeLevels : step[field_] == first_steps_[steps_ % period_][field_];
}

Duration Rotation::longest_wait_for_turn() const {
  return period_ == 0 ? 0s : (now() - began_) / static_cast<int64_t>(steps_) * static_cast<int64_t>(period_ - 1);
}

uint64_t Rotation::wrong_turn() const {
  return period_ == 0 || steps_ % period_ == 0 ? 0 : name_of_turn(field_, first_steps_[0][field_]);
}

bool Rotation::has_exchanged(uint64_t turn) const {
  for (size_t field = 0; field < kFields && turn != 0; ++field)
    if (name_of_turn(field, present_[field]) == turn) return true;
  return false;
}

}  // namespace halyard::checkpoint
