// Huge pages for memory files. Making, mapping and freeing them costs about a tenth of what small ones do. Few systems
// give them to such files by themselves, but since Linux 6.1 a process can ask. journal/large-saves.md has the figures.
#pragma once

#include "base/handles.h"

namespace halyard {

constexpr size_t kHugePageBytes = 2 * kMiB;
// Asking interrupts other cores, which is not worth it for a smaller file.
constexpr size_t kLeastBytesOnHugePages = 8 * kMiB;

// Maps a file of about so many `bytes` at an address where its huge pages, if it has any, are mapped whole.
Mapping map_for_huge_pages(const Fd& file, Mapping::Access access, size_t bytes);

// Makes all the huge pages that fit in `range` of such a mapping, which must be writable. No byte changes. Returns
// false if the system has none to give. The caller makes whatever pages are left in either case.
bool make_huge_pages(ByteSpan range);

}  // namespace halyard
