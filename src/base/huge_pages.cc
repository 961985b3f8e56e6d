#include "base/huge_pages.h"

#include <sys/mman.h>

#include <cerrno>
#include <cstdint>

#ifndef MADV_COLLAPSE
#define MADV_COLLAPSE 25  // glibc has it from 2.37
#endif

namespace halyard {

Mapping map_for_huge_pages(const Fd& file, Mapping::Access access, size_t bytes) {
  return {file, access, bytes >= kLeastBytesOnHugePages ? kHugePageBytes : 0};
}

bool make_huge_pages(ByteSpan range) {
  const size_t before = -reinterpret_cast<uintptr_t>(range.data()) % kHugePageBytes;
  if (range.size() < before + kHugePageBytes) return true;
  range = range.subspan(before, (range.size() - before) / kHugePageBytes * kHugePageBytes);
  // The kernel passes over a stretch that has no page at all.
  for (size_t at = 0; at < range.size(); at += kHugePageBytes) madvise(&range[at], 1, MADV_POPULATE_WRITE);
  return madvise(range.data(), range.size(), MADV_COLLAPSE) == 0 || errno == EAGAIN;  // some page was only busy
}

}  // namespace halyard
