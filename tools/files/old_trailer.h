// The trailers of formats 3 and 4, which end each file on a local disk. What comes before one is as it is today.
#pragma once

#include "files/old_label.h"
#include "launcher/store/store_file.h"

namespace halyard::files {

struct OldTrailer {
  // Returns nothing unless the file has a whole one. Throws std::system_error.
  static std::optional<OldTrailer> read(const Fd& file);

  launcher::store::Trailer trailer;  // all but the checkpoint's label
  OldSave save;
  size_t offset = 0;  // at which it begins
};

}  // namespace halyard::files
