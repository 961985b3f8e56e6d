// Cuts a stream of bytes into records, and opens them. It hands on nothing that has not been checked.
//
// Records that a read brings whole are opened where they lie. Only one that is incomplete takes memory here, and the
// rest of it can be read straight to `space()`.
#pragma once

#include "base/function_ref.h"
#include "link/block_pool.h"
#include "seal/record.h"

namespace halyard {

class RecordReader {
 public:
  // The content is valid only during the call, which must not destroy the reader.
  using OnContent = FunctionRef<void(ByteView)>;

  // The pool must outlive the reader.
  RecordReader(Opener opener, BlockPool& pool) : opener_(std::move(opener)), pool_(&pool) {}

  // Takes the next bytes of the stream, split anywhere, and overwrites them. Returns false at a damaged record, and
  // from then on.
  [[nodiscard]] bool take(ByteSpan bytes, OnContent on_content);
  // Where the rest of an incomplete record goes; empty if there is none. `filled` is `take` for bytes that were put
  // there.
  ByteSpan space() const { return partial_ ? ByteSpan(partial_.get() + filled_, size_ - filled_) : ByteSpan(); }
  [[nodiscard]] bool filled(size_t count, OnContent on_content);

  bool within_record() const { return filled_ != 0; }

 private:
  ByteSpan take_head(ByteSpan bytes);
  void open(ByteSpan record, OnContent on_content);

  Opener opener_;
  BlockPool* pool_;
  PooledBuffer partial_;  // once the head of an incomplete record has been checked
  size_t size_ = 0;       // of that record
  size_t filled_ = 0;     // of `partial_`, or else of `head_`
  std::array<std::byte, kRecordHeadBytes> head_{};
  bool damaged_ = false;
};

}  // namespace halyard
