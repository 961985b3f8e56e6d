// The manifests of formats 3 and 4, which have no label.
#pragma once

#include "archive/manifest.h"

namespace halyard::archive {

// Returns nothing unless the bytes are a whole one. Its label says as much as that one file can.
std::optional<Manifest> decode_old_manifest(ByteView bytes);

}  // namespace halyard::archive
