// journal/rice-codec.md has the measurements behind these numbers.
#include "codec/tuner.h"

#include <cmath>
#include <cstring>
#include <limits>

namespace halyard::codec {
namespace {

// A fit takes samples from each of this many strips. In a standing wave all places move in step, so one strip alone
// allows many predictions that are exact for it and wrong for the next.
constexpr uint32_t kStripsInFit = 8;
// After a start or a change in the data, every strip is fitted, from more samples, until the history has been replaced
// and this many more have passed.
constexpr size_t kStripsToSettle = 4, kBatchesWhileUnsettled = 3;
// Codes that grow by one part in this many of the strip, at once, mark a jump or a lesser change.
constexpr size_t kJumpDivisor = 3, kChangeDivisor = 12;

// Two more strips of history cost about a quarter of the codec's time. They are cut if they save fewer bits of each
// value than this, on average over a review.
constexpr double kLeastBitsByOldest = 0.25;
constexpr size_t kStripsInReview = 16;
// The history grows again if the codes have grown by one part in this many, and in any case after so many reviews.
constexpr size_t kGrowthDivisor = 16, kReviewsBetweenTrials = 16;
// A wave may gain little from four strips, and much from eight.
constexpr size_t kLeastTrialDepth = 8;
// Samples of rounded strips are in quanta. A code takes a bit even for a residual of zero.
constexpr double kRoundedLastPlace = 0.5;

// Samples from the leader's tiles, whose history is whole. The places differ for each `number`.
template <typename Real>
void take_samples(const History& history, ByteView strip, size_t order, uint64_t number, Batch& batch) {
  using Run = std::array<Real, kRunValues>;
  const size_t before = history.leader() * kTileBytes, last = strip.size() % kRoundBytes;
  const size_t bytes = strip.size() / kRoundBytes * kTileBytes + std::min(last - std::min(last, before), kTileBytes);
  const uint64_t runs = (bytes + sizeof(Run) - 1) / sizeof(Run);
  std::array<size_t, kBatchValues / kRunValues> places;
  for (size_t each = 0; each < places.size(); ++each) {
    places[each] = sampled_place(number * places.size() + each, runs) * sizeof(Run);
    for (size_t age = 0; age < order; ++age) __builtin_prefetch(history.past(age) + places[each]);
  }

  for (size_t each = 0; each < places.size(); ++each) {
    const size_t at = places[each], offset = at / kTileBytes * kRoundBytes + before + at % kTileBytes;
    Run run{};
    if (offset < strip.size()) std::memcpy(&run, &strip[offset], std::min(sizeof run, strip.size() - offset));
    for (Real& value : run) value = std::abs(value) < Format<Real>::kHuge ? value * Format<Real>::kUp : 0;
    std::ranges::copy(run, &batch[0][each * kRunValues]);
    for (size_t age = 0; age < order; ++age) {
      std::memcpy(&run, history.past(age) + at, sizeof run);
      std::ranges::copy(run, &batch[age + 1][each * kRunValues]);
    }
  }
}

}  // namespace

Tuner::Tuner(const StreamShape& shape)
    : shape_(shape),
      fit_(shape.element == Element::kFloat32 ? std::numeric_limits<float>::epsilon()
                                              : std::numeric_limits<double>::epsilon(),
           shape.bits != 0 ? kRoundedLastPlace : 0),
      depth_(std::min(shape.depth, shape.first_depth)),
      last_bytes_(shape.strip_bytes) {}

std::optional<Weights> Tuner::study(const History& history, ByteView strip) {
  const auto take = shape_.element == Element::kFloat32 ? take_samples<float> : take_samples<double>;
  return study(history.size(), history.position(),
               [&](size_t order, uint64_t number, Batch& batch) { take(history, strip, order, number, batch); });
}

std::optional<Weights> Tuner::study(size_t history_size, uint32_t position, TakeSamples take) {
  const size_t order = std::clamp<size_t>(history_size, 1, std::max<size_t>(calm_strips_, 1));
  const bool is_settled = calm_strips_++ > changed_at_ + shape_.depth + kStripsToSettle;
  if (history_size == 0) return std::nullopt;
  if (order != fit_.order()) fit_.set_order(order);
  const size_t batches = is_settled ? 1 : kBatchesWhileUnsettled;
  for (size_t each = 0; each < batches; ++each) {
    Batch batch;
    take(fit_.order(), position * batches + each, batch);
    const double bits = fit_.add(batch);
    if (is_settled && fitted_order_ == depth_) bits_by_oldest_ += bits, ++strips_reviewed_;
  }

  if (is_settled && position % kStripsInFit != 0) return std::nullopt;
  if (strips_reviewed_ >= kStripsInReview) review_depth();
  fit_.refine();
  fitted_order_ = fit_.order();
  return fit_.weights();
}

void Tuner::review_depth() {
  if (bits_by_oldest_ < kLeastBitsByOldest * strips_reviewed_ && depth_ >= kMinDepth + 2) {
    depth_ -= 2;
    fit_.set_order(depth_);
    bytes_at_cut_ = last_bytes_, reviews_since_cut_ = 0;
  } else if (++reviews_since_cut_ >= kReviewsBetweenTrials ||
             last_bytes_ > bytes_at_cut_ + bytes_at_cut_ / kGrowthDivisor) {
    const size_t deeper = std::min(std::max(depth_ + 2, kLeastTrialDepth), shape_.depth);
    // The weights of the shorter history take many fits to give way to better ones.
    if (deeper != depth_) changed_at_ = calm_strips_;
    depth_ = deeper;
  }
  strips_reviewed_ = 0, bits_by_oldest_ = 0;
}

void Tuner::note_length(size_t bytes) {
  const size_t whole = shape_.bits != 0 ? shape_.values() * sizeof(int16_t) : shape_.strip_bytes;
  if (bytes > last_bytes_ + whole / kJumpDivisor) *this = Tuner(shape_);
  if (bytes > last_bytes_ + whole / kChangeDivisor) changed_at_ = calm_strips_;
  last_bytes_ = bytes;
}

// With longer codes than these, too many pairs would not fit in a word.
Method Tuner::method() const { return 32 * last_bytes_ < 10 * shape_.strip_bytes ? Method::kPairs : Method::kSingles; }

}  // namespace halyard::codec
