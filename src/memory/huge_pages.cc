#include "memory/huge_pages.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

namespace halyard {
namespace {

constexpr int kCollapse = 25;  // MADV_COLLAPSE, which is newer than some C libraries

bool is_half_in_use(ByteSpan memory) {
  std::array<unsigned char, HugePages::kPageBytes / (4 * kKiB)> resident{};
  if (mincore(memory.data(), memory.size(), resident.data()) != 0) return false;
  const size_t pages = std::ranges::count_if(resident, [](unsigned char flags) { return flags & 1; });
  return 2 * pages * getpagesize() >= memory.size();
}

}  // namespace

void HugePages::consider(ByteSpan contents, size_t offset) {
  const size_t page = offset / kPageBytes;
  if (page >= contents.size() / kPageBytes || word(page).load(std::memory_order_relaxed) & bit(page)) return;
  const ByteSpan memory = contents.subspan(page * kPageBytes, kPageBytes);
  if (is_half_in_use(memory) && !(word(page).fetch_or(bit(page), std::memory_order_relaxed) & bit(page)))
    if (madvise(memory.data(), memory.size(), kCollapse) && getenv("TRY_SAY")) perror("collapse");
}

void HugePages::forget(size_t offset, size_t bytes) {
  for (size_t page = offset / kPageBytes; page * kPageBytes < offset + bytes; ++page)
    word(page).fetch_and(~bit(page), std::memory_order_relaxed);
}

}  // namespace halyard
