#include "seal/record_reader.h"

#include <algorithm>

#include "base/assert.h"

namespace halyard {

static_assert(kMaxRecordBytes <= kMaxPayload, "the pool has no larger blocks");

bool RecordReader::take(ByteSpan bytes, OnContent on_content) {
  while (!damaged_ && !bytes.empty()) {
    if (partial_) {
      const size_t count = std::min(bytes.size(), space().size());
      copy_bytes(bytes.first(count), space());
      bytes = bytes.subspan(count);
      if (!filled(count, on_content)) break;
      continue;
    }
    const size_t size = filled_ == 0 && bytes.size() >= kRecordHeadBytes ? opener_.size_of_next(bytes).value_or(0) : 0;
    if (size == 0 || size > bytes.size()) {
      bytes = take_head(bytes);
      continue;
    }
    open(bytes.first(size), on_content);
    bytes = bytes.subspan(size);
  }
  return !damaged_;
}

// Of a record that is incomplete, or whose head is damaged. Returns the bytes that it did not consume.
ByteSpan RecordReader::take_head(ByteSpan bytes) {
  const size_t count = std::min(bytes.size(), kRecordHeadBytes - filled_);
  copy_bytes(bytes.first(count), ByteSpan(head_).subspan(filled_));
  filled_ += count;
  if (filled_ < kRecordHeadBytes) return {};
  size_ = opener_.size_of_next(head_).value_or(0);
  damaged_ = true;  // also if there is no memory, since the caller then loses the other bytes
  if (size_ == 0) return {};
  partial_ = pool_->take(size_);
  damaged_ = false;
  copy_bytes(head_, {partial_.get(), size_});
  return bytes.subspan(count);
}

bool RecordReader::filled(size_t count, OnContent on_content) {
  HALYARD_ASSERT(count <= space().size());
  filled_ += count;
  if (partial_ && filled_ == size_) {
    const PooledBuffer record = std::move(partial_);
    open({record.get(), std::exchange(filled_, 0)}, on_content);
  }
  return !damaged_;
}

void RecordReader::open(ByteSpan record, OnContent on_content) {
  const ByteSpan content = record.subspan(kRecordHeadBytes, record.size() - kRecordOverhead);
  damaged_ = !opener_.open(record, content.data());
  if (!damaged_) on_content(content);
}

}  // namespace halyard
