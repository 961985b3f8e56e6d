#include "memory/allocator.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "base/error.h"

namespace halyard {
namespace {

// Even an empty block has an address of its own.
size_t block_size(size_t bytes) { return round_up(std::max<size_t>(bytes, 1), kCacheLine); }

}  // namespace

Allocator::Allocator(size_t capacity) { add_gap(0, capacity / kCacheLine * kCacheLine); }

std::optional<size_t> Allocator::find(size_t bytes, size_t alignment) const {
  if (bytes > largest_gap()) return std::nullopt;  // this also keeps the sums below from overflowing
  const size_t needed = block_size(bytes);
  // The gap after the last block is the last resort, so that no offset depends on the region's size.
  std::optional<size_t> at_the_end;
  for (auto gap = gaps_by_size_.lower_bound({needed, 0}); gap != gaps_by_size_.end(); ++gap) {
    const auto [size, begin] = *gap;
    const size_t offset = round_up(begin, alignment);
    if (offset + needed > begin + size) continue;
    if (blocks_.upper_bound(begin) != blocks_.end()) return offset;
    at_the_end = offset;
  }
  return at_the_end;
}

void Allocator::take(size_t offset, size_t bytes) {
  const auto gap = std::prev(gaps_.upper_bound(offset));
  const auto [begin, end] = *gap;
  HALYARD_ASSERT(offset + block_size(bytes) <= end);
  remove_gap(gap);
  add_gap(begin, offset);
  add_gap(offset + block_size(bytes), end);
  blocks_.emplace(offset, bytes);
}

void Allocator::release(size_t offset) {
  const auto block = blocks_.extract(offset);
  HALYARD_ASSERT(block);
  size_t begin = offset;
  size_t end = offset + block_size(block.mapped());
  if (const auto after = gaps_.find(end); after != gaps_.end()) {
    end = after->second;
    remove_gap(after);
  }
  if (auto before = gaps_.lower_bound(begin); before != gaps_.begin() && (--before)->second == begin) {
    begin = before->first;
    remove_gap(before);
  }
  add_gap(begin, end);
}

void Allocator::add_gap(size_t begin, size_t end) {
  if (begin == end) return;
  gaps_.emplace(begin, end);
  gaps_by_size_.emplace(end - begin, begin);
}

void Allocator::remove_gap(Gaps::iterator gap) {
  gaps_by_size_.erase({gap->second - gap->first, gap->first});
  gaps_.erase(gap);
}

void wipe(ByteSpan memory) {
  const size_t page = sysconf(_SC_PAGESIZE);
  const auto address = reinterpret_cast<uintptr_t>(memory.data());
  const size_t head = std::min(memory.size(), round_up(address, page) - address);
  const size_t whole = (memory.size() - head) / page * page;
  std::ranges::fill(memory.first(head), std::byte{0});
  std::ranges::fill(memory.subspan(head + whole), std::byte{0});
  // MADV_REMOVE fails for pages that the program has locked.
  if (whole > 0 && madvise(memory.data() + head, whole, MADV_REMOVE) != 0) std::memset(memory.data() + head, 0, whole);
}

}  // namespace halyard
