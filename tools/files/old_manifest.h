// The manifests of formats 3 and 4, which have no label.
#pragma once

#include "archive/manifest.h"
#include "files/old_label.h"

namespace halyard::files {

struct OldManifest {
  // Returns nothing unless the bytes are a whole one.
  static std::optional<OldManifest> decode(ByteView bytes);

  archive::Manifest manifest;  // all but the label
  OldSave save;
};

}  // namespace halyard::files
