#include "collective/digest.h"

#include <xxhash.h>

namespace halyard {

uint64_t digest(ByteView bytes) { return XXH64(bytes.data(), bytes.size(), 0); }

}  // namespace halyard
