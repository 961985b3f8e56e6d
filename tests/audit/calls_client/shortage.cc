#include <cerrno>
#include <cstddef>

#include "../client/message_plan.h"
#include "rounds.h"

namespace audit {
namespace {

thread_local uint64_t failures_in_1000 = 0, draws = 0;

}  // namespace

Shortage::Shortage(double share, uint64_t seed) {
  failures_in_1000 = static_cast<uint64_t>(share * 1000);
  draws = seed;
}

Shortage::~Shortage() { failures_in_1000 = 0; }

}  // namespace audit

extern "C" void* __libc_malloc(size_t bytes);

// It takes the place of the C library's in the whole process.
extern "C" __attribute__((visibility("default"))) void* malloc(size_t bytes) noexcept {
  if (audit::failures_in_1000 == 0 || audit::mix(++audit::draws) % 1000 >= audit::failures_in_1000) {
    return __libc_malloc(bytes);
  }
  errno = ENOMEM;
  return nullptr;
}
