// A part that the host's store has handed over for a restore.
#pragma once

#include "base/bytes.h"
#include "base/handles.h"
#include "bootstrap/store_protocol.h"

namespace halyard::checkpoint {

class StoredPart {
 public:
  // A memory file is mapped. A disk may fail or change after the store has checked it, so its file is read, once, and
  // that copy is checked. Returns nothing if it is not what was saved.
  static std::optional<StoredPart> take(const Fd& file, const StoreAnswer& answer);

  ByteView bytes() const { return copy_.empty() ? ByteView(mapping_.data(), mapping_.size()) : ByteView(copy_); }

 private:
  Mapping mapping_;
  Bytes copy_;
};

}  // namespace halyard::checkpoint
