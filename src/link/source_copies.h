// Copies of the sources of queued operations, for a caller that needs its memory back before they have been sent.
#pragma once

#include <algorithm>
#include <cstring>
#include <map>
#include <memory>

#include "base/bytes.h"
#include "base/pooled_buffer.h"
#include "wire/frame.h"

namespace halyard {

// Operations with the same source share one copy, whichever links they are on, so sending a buffer to many peers does
// not multiply it. The sources must not change while this object lives. The copies outlive it.
class SourceCopies {
 public:
  // A long source is copied in slices of this size, so that the caller can release its lock between them.
  static constexpr size_t kSlice = 1 * kMiB;

  // Copies one more slice of `source`. Only its last `unsent` bytes are needed, and sending goes on from the front
  // meanwhile, so the copy is made from the back. Returns the copy of those bytes once it is complete, and null until
  // then.
  std::shared_ptr<const std::byte> advance(ByteView source, size_t unsent) {
    auto& [memory, copied] = copies_[{source.data(), source.size()}];
    if (!memory) memory = std::make_unique_for_overwrite<std::byte[]>(source.size());
    const size_t slice = std::min(kSlice, unsent - std::min(unsent, copied));
    copied += slice;
    total_ += slice;
    std::memcpy(memory.get() + source.size() - copied, source.last(copied).data(), slice);
    if (copied < unsent) return nullptr;
    return {memory, memory.get() + source.size() - unsent};
  }

  // The same for a fragment's payload, which is copied in one slice.
  PooledBuffer share(ByteView payload) {
    static_assert(kMaxPayload <= kSlice);
    auto* share = new Share(advance(payload, payload.size()));
    return {const_cast<std::byte*>(share->copy.get()), {share, payload.size()}};
  }

  size_t total_bytes() const { return total_; }

 private:
  // Keeps a copy alive for as long as one fragment needs it.
  struct Share final : BufferPoolOwner {
    explicit Share(std::shared_ptr<const std::byte> shared) : copy(std::move(shared)) {}
    void give_back(std::byte* /*block*/, size_t /*bytes*/) override { delete this; }

    std::shared_ptr<const std::byte> copy;
  };
  struct Copy {
    std::shared_ptr<std::byte[]> memory;
    size_t copied = 0;
  };

  std::map<std::pair<const std::byte*, size_t>, Copy> copies_;
  size_t total_ = 0;
};

}  // namespace halyard
