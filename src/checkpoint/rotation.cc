#include "checkpoint/rotation.h"

#include <algorithm>
#include <span>

namespace halyard::checkpoint {

void Rotation::record(uint64_t array) {
  std::shift_right(arrays_.begin(), arrays_.end(), 1);
  arrays_[0] = array;
}

bool Rotation::is_broken_by(uint64_t array) const {
  const std::span recorded(arrays_.begin(), std::ranges::find(arrays_, 0));
  for (size_t period = 1; 2 * period <= recorded.size(); ++period)
    if (std::ranges::equal(recorded.subspan(period), recorded.first(recorded.size() - period)))
      return period > 1 && array != recorded[period - 1];
  return false;
}

}  // namespace halyard::checkpoint
