#include "checkpoint/files/fill.h"

#include <sys/mman.h>

#include <algorithm>

#include "checkpoint/files/descriptor_facts.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {

Fill Fill::of(int descriptor, uint64_t length) {
  Fill fill{length};
  const size_t bytes = std::min(length, kMeasuredContainerBytes);
  void* const room = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) return fill;
  const long count = std::max(syscall(SYS_pread64, descriptor, room, bytes, length - bytes), 0L);
  fill.blank_bytes = blanks_in({static_cast<const char*>(room), static_cast<size_t>(count)});
  munmap(room, bytes);
  return fill;
}

uint32_t Fill::blanks_in(std::string_view bytes) {
  uint32_t run = 0, blanks = 0;
  for (const char each : bytes) {
    run = each == 0 ? run + 1 : 0;
    if (run >= kLeastBlankBytes) blanks += run == kLeastBlankBytes ? run : 1;
  }
  return blanks;
}

}  // namespace halyard::checkpoint
