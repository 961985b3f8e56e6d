// A part that the host's store has handed over for a restore.
#pragma once

#include "archive/saved_state.h"
#include "bootstrap/store_protocol.h"

namespace halyard::checkpoint {

class StoredPart {
 public:
  // A memory file is mapped. A disk may fail or change after the store has checked it, so its file is read, and what
  // was read is checked. Only the first `kept_bytes` of that stay. Returns nothing if it is not what was saved.
  static std::optional<StoredPart> take(Fd& file, const StoreAnswer& answer, size_t kept_bytes = SIZE_MAX);

  ByteView bytes() const { return copy_.empty() ? ByteView(mapping_.data(), mapping_.size()) : ByteView(copy_); }
  // All from the offset `start` on, whether or not it has stayed.
  archive::SavedState from(size_t start) const {
    return file_ ? archive::SavedState(file_, blocks_, start) : archive::SavedState(bytes().subspan(start));
  }

 private:
  Mapping mapping_;
  Bytes copy_;
  Fd file_;  // taken from the caller, if the copy is not all
  archive::SavedState::Blocks blocks_;
};

}  // namespace halyard::checkpoint
