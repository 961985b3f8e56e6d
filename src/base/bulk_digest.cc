#include "base/bulk_digest.h"

#include "base/digest.h"

namespace halyard {

uint64_t digest_with_avx2(const void* bytes, size_t count);

uint64_t bulk_digest(ByteView bytes) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return digest_with_avx2(bytes.data(), bytes.size());
#endif
  return digest(bytes);
}

}  // namespace halyard
