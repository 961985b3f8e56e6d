#include "bootstrap/sealed_gather.h"

#include <sodium.h>

#include <algorithm>

#include "path/handshake.h"

namespace halyard {
namespace {

constexpr size_t kCopies = 2;
constexpr size_t kNonceBytes = crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;  // enough to be drawn at random
constexpr size_t kTagBytes = crypto_aead_xchacha20poly1305_ietf_ABYTES;

unsigned char* writable(ByteSpan bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }
const unsigned char* readable(ByteView bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }

// A box is a nonce, the item and a tag.
void close_box(ByteView key, Rank rank, ByteView item, ByteSpan box) {
  fill_random(box.first(kNonceBytes));
  crypto_aead_xchacha20poly1305_ietf_encrypt(writable(box) + kNonceBytes, nullptr, readable(item), item.size(),
                                             readable(bytes_of(rank)), sizeof rank, nullptr, readable(box),
                                             readable(key));
}

bool open_box(ByteView key, Rank rank, ByteView box, ByteSpan item) {
  return crypto_aead_xchacha20poly1305_ietf_decrypt(writable(item), nullptr, nullptr, readable(box) + kNonceBytes,
                                                    box.size() - kNonceBytes, readable(bytes_of(rank)), sizeof rank,
                                                    readable(box), readable(key)) == 0;
}

}  // namespace

void SealedGather::gather_bytes(Allgather& allgather, const Secret& secret, ByteView mine, ByteSpan all,
                                Time deadline) {
  const auto key = secret.derive("bootstrap: key", {bytes_of(uint8_t{Hello::kVersion}), history_});
  const size_t box_bytes = kNonceBytes + mine.size() + kTagBytes;
  Bytes own(kCopies * box_bytes), boxes(own.size() * allgather.size());
  for (size_t copy = 0; copy < kCopies; ++copy)
    close_box(key, allgather.rank(), mine, ByteSpan(own).subspan(copy * box_bytes, box_bytes));
  allgather.gather(own, boxes, deadline);
  for (Rank rank = 0; rank < allgather.size(); ++rank) {
    const ByteSpan item = all.subspan(rank * mine.size(), mine.size());
    bool is_good = false;
    for (size_t copy = 0; copy < kCopies && !is_good; ++copy)
      is_good = open_box(key, rank, ByteView(boxes).subspan((rank * kCopies + copy) * box_bytes, box_bytes), item);
    if (!is_good || (rank == allgather.rank() && !std::ranges::equal(item, mine)))
      fail(HALYARD_BAD_SETTING,
           "ranks {} and {} have different secrets, or what they sent was changed on its way; set the same "
           "HALYARD_SECRET in every rank, and run the same version of Halyard",
           allgather.rank(), rank);
  }
  history_ = secret.prove("bootstrap: history", {history_, all});
}

}  // namespace halyard
