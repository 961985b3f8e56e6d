// The trailers of format 3, which name neither a checkpoint's command and parent nor the disks that hold it.
#pragma once

#include "launcher/store/store_file.h"

namespace halyard::launcher::store {

// Throws if it is malformed.
Trailer decode_format_3(ByteView encoded);

}  // namespace halyard::launcher::store
