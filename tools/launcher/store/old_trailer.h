// The trailers of formats 3 and 4, which have no label.
#pragma once

#include "launcher/store/store_file.h"

namespace halyard::launcher::store {

// Nothing unless the block is a whole one of those formats. Throws if its text is malformed.
std::optional<Trailer> decode_old_trailer(ByteView block);

}  // namespace halyard::launcher::store
