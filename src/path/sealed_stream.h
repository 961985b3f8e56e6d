// The part of a sealed path that turns frames into records. Both directions work in buffers from one pool, which the
// process's paths use in turn, so the cipher and the kernel's copy meet in the cache.
#pragma once

#include "path/handshake.h"
#include "path/thresholds.h"
#include "seal/record_reader.h"

namespace halyard {

class SealedStream {
 public:
  SealedStream(Seals seals, BlockPool& pool)
      : sealer_(std::move(seals.outgoing)), reader_(std::move(seals.incoming), pool), pool_(pool) {}

  // Keeps a small frame back, to share a record with the frames around it. Returns false if it should be sealed now.
  bool add_to_batch(ByteView head, ByteView body);
  bool has_batch() const { return !batch_.empty(); }
  // Seals the batch and then this frame, straight from their places. The records stay valid until `release`.
  // `is_still` promises that nobody is changing the body.
  ByteSpan seal(ByteView head, ByteView body, bool is_still);
  void release() { records_.reset(); }
  // A record counts only once it has arrived whole. Short ones cost more work, and lose less when the path breaks.
  void use_short_records(bool on) { most_content_ = on ? kShortRecordContent : kMaxRecordContent; }

  RecordReader& reader() { return reader_; }
  const RecordReader& reader() const { return reader_; }
  struct Buffer {
    PooledBuffer block;
    ByteSpan bytes;  // of the block, placed so that the first record's content begins a cache line
  };
  Buffer take_buffer(size_t bytes);

 private:
  Sealer sealer_;
  RecordReader reader_;
  BlockPool& pool_;
  size_t most_content_ = kMaxRecordContent;
  Bytes batch_;
  PooledBuffer records_;
};

}  // namespace halyard
