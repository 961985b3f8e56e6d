#include "shmem/constants.h"

#include <dlfcn.h>

#include <algorithm>
#include <cstring>

#include "shmem/pe.h"

namespace halyard::shmem {
namespace {

// What a word of this PE's relocated constants holds at another.
uintptr_t word_at(const Pe& pe, uintptr_t word, int rank) {
  if (word >= pe.image.whole.begin && word <= pe.image.whole.end) {
    uint64_t there = 0;
    ok(halyard_get(HALYARD_DEFAULT_CONTEXT, &there, &pe.anchor->image_address, sizeof there, rank));
    return word - pe.image.whole.begin + there;
  }
  if (Dl_info library; dladdr(reinterpret_cast<void*>(word), &library) != 0)
    fatal("invalid argument: a constant that holds an address in %s cannot be read at PE %d; leave out its `const`",
          library.dli_fname, rank);
  return word;
}

}  // namespace

void get_constant(void* dest, const void* source, size_t bytes, int rank) {
  const Pe& pe = this_pe();
  std::memcpy(dest, source, bytes);
  if (rank == pe.rank || !pe.image.relocated.contains(source, bytes)) return;
  const auto begin = reinterpret_cast<uintptr_t>(source);
  for (uintptr_t at = begin - begin % sizeof at; at < begin + bytes; at += sizeof at) {
    const uintptr_t word = word_at(pe, *reinterpret_cast<const uintptr_t*>(at), rank);
    const uintptr_t from = std::max(at, begin), to = std::min(at + sizeof at, begin + bytes);
    std::memcpy(static_cast<char*>(dest) + (from - begin), reinterpret_cast<const char*>(&word) + (from - at),
                to - from);
  }
}

}  // namespace halyard::shmem
