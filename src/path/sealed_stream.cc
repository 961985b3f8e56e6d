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
  const size_t count = (left + most_content_ - 1) / most_content_;
  auto [block, all] = take_buffer(left + count * kRecordOverhead);
  records_ = std::move(block);
  ByteSpan room = all;
  for (ByteView batch = batch_; left != 0;) {
    size_t space = std::min(left, most_content_);
    left -= space;
    const auto take_from = [&](ByteView& bytes) {
      const ByteView taken = bytes.first(std::min(space, bytes.size()));
      bytes = bytes.subspan(taken.size());
      space -= taken.size();
      return taken;
    };
    const ByteView of_batch = take_from(batch);
    const ByteView of_head = take_from(head);
    const ByteView of_body = take_from(body);
    const ByteSpan record =
        is_still ? sealer_.seal({of_batch, of_head}, room, of_body) : sealer_.seal({of_batch, of_head, of_body}, room);
    room = room.subspan(record.size());
  }
  batch_.clear();
  return all;
}

}  // namespace halyard
