// This file is compiled for AVX2. So it includes nothing with inline functions that other files could come to share.
#ifdef __x86_64__
#include <xxhash.h>

namespace halyard {

uint64_t digest_with_avx2(const void* bytes, size_t count) { return XXH3_64bits(bytes, count); }

}  // namespace halyard
#endif
