#include "path/sealed_stream.h"

#include "path/thresholds.h"

namespace halyard {

bool SealedStream::add_to_batch(ByteView head, ByteView body) {
  if (body.size() > kMaxBatchedPayloadBytes || batch_.size() >= kFullBatchBytes) return false;
  for (const ByteView part : {head, body}) batch_.insert(batch_.end(), part.begin(), part.end());
  return true;
}

SealedStream::Buffer SealedStream::take_buffer(size_t bytes) {
  constexpr size_t kGap = kCacheLine - kRecordHeadBytes;
  PooledBuffer block = pool_.take(bytes + kGap);
  std::byte* const start = block.get() + kGap;
  return {std::move(block), {start, bytes}};
}

ByteSpan SealedStream::seal(ByteView head, ByteView body, bool is_still) {
  size_t left = batch_.size() + head.size() + body.size();
  const size_t count = round_up(left, kMaxRecordContent) / kMaxRecordContent;
  auto [block, all] = take_buffer(left + count * kRecordOverhead);
  records_ = std::move(block);
  // The batch and the head always fit in the first record.
  ByteSpan room = all;
  for (ByteView batch = batch_; left != 0; batch = head = {}) {
    const size_t content = std::min(left, kMaxRecordContent);
    const ByteView piece = body.first(content - batch.size() - head.size());
    const ByteSpan record =
        is_still ? sealer_.seal({batch, head}, room, piece) : sealer_.seal({batch, head, piece}, room);
    room = room.subspan(record.size());
    body = body.subspan(piece.size());
    left -= content;
  }
  batch_.clear();
  return all;
}

}  // namespace halyard
