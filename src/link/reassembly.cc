#include "link/reassembly.h"

#include <algorithm>

#include "base/assert.h"

namespace halyard {

size_t Reassembly::whole_part(size_t count) const {
  if (count >= header_.length) return header_.length;
  return count - std::min(count, reinterpret_cast<uintptr_t>(place_ + count) % 8);
}

void Reassembly::take(size_t offset, ByteView piece, Target& target) {
  if (offset > received_ || offset + piece.size() <= received_) return;
  piece = piece.subspan(received_ - offset);

  if (const size_t written = whole_part(received_); written < received_) {
    const size_t to_boundary = 8 - reinterpret_cast<uintptr_t>(place_ + received_) % 8;
    const size_t count = std::min(to_boundary, piece.size());
    std::copy_n(piece.begin(), count, split_word_.begin() + (received_ - written));
    piece = piece.subspan(count);
    received_ += count;
    if (whole_part(received_) < received_) return;
    target.store(place_ + written, ByteView(split_word_).first(received_ - written));
  }

  const size_t whole = whole_part(received_ + piece.size()) - received_;
  target.store(place_ + received_, piece.first(whole));
  std::copy(piece.begin() + whole, piece.end(), split_word_.begin());
  received_ += piece.size();
}

ByteSpan Reassembly::direct_target(size_t offset, size_t available) {
  const size_t end = whole_part(received_ + available);
  if (offset != received_ || end <= received_) return {};
  const size_t written = whole_part(received_);
  std::copy_n(split_word_.begin(), received_ - written, place_ + written);
  return {place_ + received_, end - received_};
}

void Reassembly::placed(size_t count) {
  HALYARD_ASSERT(received_ + count <= header_.length);
  received_ += count;
  std::copy(place_ + whole_part(received_), place_ + received_,
            split_word_.begin());  // copies nothing unless the read was short
}

}  // namespace halyard
