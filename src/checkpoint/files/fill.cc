#include "checkpoint/files/fill.h"

#include <sys/mman.h>

#include <algorithm>
#include <span>

#include "checkpoint/files/descriptor_facts.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {

Fill Fill::of(int descriptor, uint64_t length) {
  Fill fill{length};
  const size_t bytes = std::min(length, kMeasuredContainerBytes);
  void* const room = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) return fill;
  const long count = std::max(syscall(SYS_pread64, descriptor, room, bytes, length - bytes), 0L);
  uint32_t run = 0;
  for (const char each : std::span(static_cast<const char*>(room), count)) {
    run = each == 0 ? run + 1 : 0;
    if (run >= kLeastBlankBytes) fill.blank_bytes += run == kLeastBlankBytes ? run : 1;
  }
  munmap(room, bytes);
  return fill;
}

bool Fill::is_exceeded_by(int descriptor) const {
  struct stat facts {};
  if (stat_any_descriptor(descriptor, &facts) != 0) return false;
  const auto now = static_cast<uint64_t>(facts.st_size);
  return now > length || (now == length && of(descriptor, length).blank_bytes < blank_bytes);
}

}  // namespace halyard::checkpoint
