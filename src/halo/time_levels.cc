#include "halo/time_levels.h"

#include <algorithm>

#include "base/error.h"

namespace halyard {
namespace {

// Arrays with strides may be interleaved.
bool share_memory(const Field& one, const Field& other) {
  const auto by_address = [](ByteSpan span) { return reinterpret_cast<uintptr_t>(span.data()); };
  std::vector<ByteSpan> spans = one.memory();
  std::ranges::copy(other.memory(), std::back_inserter(spans));
  std::ranges::sort(spans, {}, by_address);
  const auto overlap = [&](ByteSpan low, ByteSpan high) { return by_address(low) + low.size() > by_address(high); };
  return std::ranges::adjacent_find(spans, overlap) != spans.end();
}

}  // namespace

void TimeLevels::add(const Field& field, void* data, size_t bytes) {
  Field level = field;
  level.bind(data, bytes);
  for (const Field& other : levels_.empty() ? std::span(&field, 1) : all())
    if (share_memory(level, other))
      fail(HALYARD_INVALID_ARGUMENT,
           "two time levels of {} share memory; its own array is the first, so add each of the others once",
           field.label());
  if (levels_.empty()) levels_.push_back(field);
  levels_.push_back(std::move(level));
  *is_chosen_ = false;
}

void TimeLevels::bind(Field& field, int64_t step) {
  if (levels_.empty())
    fail(HALYARD_INVALID_ARGUMENT, "{} has no time levels; give it them with halyard_grid_add_level", field.label());
  const int64_t count = std::ssize(levels_);
  field.bind(levels_[(step % count + count) % count].data(), 0);
  *is_chosen_ = true;
}

void TimeLevels::fail_unchosen(const Field& field) {
  fail(HALYARD_INVALID_ARGUMENT,
       "{} has time levels, so choose one with halyard_grid_bind_step; in a checkpoint's loop, do so again after each "
       "halyard_checkpoint_step, and after the last step",
       field.label());
}

}  // namespace halyard
