#include "memory/segment_sizes.h"

#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "memory/address.h"
#include "memory/thresholds.h"

namespace halyard {
namespace {

uint64_t whole_mebibytes(uint64_t bytes) { return std::max<uint64_t>(bytes / kMiB, 1) * kMiB; }

uint64_t whole_pages(uint64_t bytes, const char* part) {
  if (bytes >> Address::kOffsetBits) fail(HALYARD_NO_RESOURCES, "no {} can have {} bytes", part, bytes);
  return round_up(bytes, getpagesize());
}

uint64_t default_heap(const ResourceLimits& limits) {
  const auto share_of = [](uint64_t limit, uint64_t divisor) {
    return limit < thresholds::kLimitForDefaultHeapBytes ? whole_mebibytes(limit / divisor) : UINT64_MAX;
  };
  return std::min({uint64_t{thresholds::kDefaultHeapBytes}, share_of(limits.file_bytes, 2),
                   share_of(limits.address_bytes, thresholds::kHeapAddressDivisor)});
}

}  // namespace

SegmentSizes SegmentSizes::choose(SegmentSizes wanted, uint64_t control_bytes, const ResourceLimits& limits) {
  SegmentSizes sizes{.arena = whole_pages(wanted.arena, "arena"),
                     .heap = wanted.heap ? whole_pages(wanted.heap, "heap") : default_heap(limits)};
  const auto room_in_file = [&] {
    return limits.file_bytes - std::min(limits.file_bytes, control_bytes + sizes.total());
  };

  const uint64_t shared_data = whole_pages(wanted.shared_data, "program's variables");
  if (shared_data <= room_in_file() / 2 && shared_data <= limits.address_bytes / thresholds::kSharedDataAddressDivisor)
    sizes.shared_data = shared_data;

  if (sizes.arena == 0) {
    const uint64_t room = std::min(room_in_file(), limits.address_bytes / thresholds::kArenaAddressDivisor);
    sizes.arena =
        std::clamp<uint64_t>(whole_mebibytes(room), thresholds::kLeastArenaBytes, thresholds::kDefaultArenaBytes);
  }
  return sizes;
}

}  // namespace halyard
