#include "shmem/image.h"

#include <link.h>

#include <algorithm>
#include <cstdlib>
#include <span>

namespace halyard::shmem {
namespace {

void widen(Range& range, Range part) {
  if (!part.empty()) range = {std::min(range.begin, part.begin), std::max(range.end, part.end)};
}

Image read_headers(const dl_phdr_info& object) {
  const std::span headers(object.dlpi_phdr, object.dlpi_phnum);
  const auto range_of = [&](const auto& header) {
    return Range{object.dlpi_addr + header.p_vaddr, object.dlpi_addr + header.p_vaddr + header.p_memsz};
  };

  // The loader write-protects this front part of a writable segment once it has relocated it.
  Range protected_part;
  for (const auto& header : headers) {
    if (header.p_type == PT_GNU_RELRO) protected_part = range_of(header);
  }

  Image image;
  for (const auto& header : headers) {
    if (header.p_type != PT_LOAD) continue;
    Range segment = range_of(header);
    widen(image.whole, segment);
    if (segment.begin >= protected_part.begin) segment.begin = std::max(segment.begin, protected_part.end);
    if (!(header.p_flags & PF_W) || segment.empty()) continue;
    widen(image.variables, segment);
    ++image.writable_segments;
  }
  return image;
}

}  // namespace

bool Image::is_movable() const {
  return writable_segments == 1 && !whole.contains(reinterpret_cast<const void*>(&std::malloc), 1);
}

Image Image::of_executable() {
  Image image;
  const auto take_first = [](dl_phdr_info* object, size_t, void* result) {
    *static_cast<Image*>(result) = read_headers(*object);
    return 1;
  };
  dl_iterate_phdr(take_first, &image);
  return image;
}

}  // namespace halyard::shmem
