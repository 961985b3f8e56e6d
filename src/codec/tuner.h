// The encoder's choices: the weights, how many strips the history keeps, and the method. Messages carry them all.
#pragma once

#include "base/function_ref.h"
#include "codec/fit.h"
#include "codec/history.h"

namespace halyard::codec {

// One of `count` places, spread evenly over successive numbers.
inline size_t sampled_place(uint64_t number, size_t count) { return (number * 0x9e3779b97f4a7c15 >> 32) * count >> 32; }

class Tuner {
 public:
  explicit Tuner(const StreamShape& shape);

  // Looks at the next strip, before it enters the history. Returns new weights for it, if any are due.
  std::optional<Weights> study(const History& history, ByteView strip);
  // The same for any history. `take` fills a batch for so many strips, from places that differ for each number.
  using TakeSamples = FunctionRef<void(size_t order, uint64_t number, Batch&)>;
  std::optional<Weights> study(size_t history_size, uint32_t position, TakeSamples take);
  // Takes the length of that strip's codes.
  void note_length(size_t bytes);

  size_t depth() const { return depth_; }
  Method method() const;

 private:
  void review_depth();

  StreamShape shape_;
  Fit fit_;
  size_t depth_;
  size_t calm_strips_ = 0;   // since the start, or a jump in the data; older ones predict nothing
  size_t changed_at_ = 0;    // that count, at the latest lesser change
  size_t last_bytes_;        // of the latest codes
  size_t bytes_at_cut_ = 0;  // the same, when the depth was last cut
  size_t reviews_since_cut_ = 0;
  size_t fitted_order_ = 0;
  size_t strips_reviewed_ = 0;  // since the last review
  double bits_by_oldest_ = 0;   // the sum of what Fit::add found in those
};

}  // namespace halyard::codec
