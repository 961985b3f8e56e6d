// Merges a run of small puts into one scatter operation. A stencil code often sends a face of its array as a put for
// each row or element: all of one size, at a constant stride. Sent one by one, each would cost a header, a fragment and
// a place in the send window, which is far more than its data.
#pragma once

#include "agent/thresholds.h"
#include "link/operation.h"
#include "memory/address.h"

namespace halyard {

// One for each connection. The first two puts of a run establish its stride, and go to the link as usual. So whenever
// this holds any data, the link has an unfinished operation of the same stream and epoch, and a quiet or a fence sees
// that.
class WriteCombiner {
 public:
  // Takes a copy of the put if it continues the run. Otherwise the caller must flush, issue the operation, and `note`
  // it.
  bool absorb(StreamId stream, const Operation& operation) {
    if (stride_ == 0 || distance_to(stream, operation) != stride_) return false;
    if (data_.size() + block_bytes_ > thresholds::kScatterFrameBytes) return false;
    last_ = operation.header.address;
    data_.insert(data_.end(), operation.source.begin(), operation.source.end());
    return true;
  }

  void note(StreamId stream, const Operation& operation) {
    stride_ = distance_to(stream, operation);
    stream_ = stream;
    epoch_ = operation.epoch;
    last_ = operation.header.address;
    block_bytes_ = is_plain_put(operation) ? operation.source.size() : 0;
  }

  // Calls `issue(stream, operation)` for what has been absorbed, if anything has. The operation must go to the link
  // before any later one.
  template <typename Issue>
  void flush(const Issue& issue) {
    if (data_.empty()) return;
    const uint64_t first = last_ - (data_.size() / block_bytes_ - 1) * stride_;
    issue(
        stream_,
        Operation{.header = {.kind = FrameKind::kScatter, .address = first, .operand = block_bytes_, .extra = stride_},
                  .source = data_,
                  .copy = true,
                  .at_once = true,
                  .epoch = epoch_});
    data_.clear();
  }

  // After a flush: the run's first puts may be acknowledged from now on, so the next put starts a new run.
  void end_run() { stride_ = block_bytes_ = 0; }
  // Called periodically, so that a process with thousands of peers does not keep a buffer for each.
  void release_memory() {
    if (data_.empty()) data_ = Bytes();
  }

 private:
  static bool is_plain_put(const Operation& operation) {
    return operation.header.kind == FrameKind::kWrite && operation.header.width == 0 && !operation.ordered &&
           operation.source.size() <= thresholds::kLargestCombinedPutBytes;
  }

  // From the run's last put to this one, or zero if this one cannot be in the same run.
  uint64_t distance_to(StreamId stream, const Operation& operation) const {
    const uint64_t address = operation.header.address;
    const bool alike = block_bytes_ != 0 && operation.source.size() == block_bytes_ && is_plain_put(operation) &&
                       stream == stream_ && operation.epoch == epoch_ &&
                       Address(address).region() == Address(last_).region();
    return alike && address >= last_ + block_bytes_ ? address - last_ : 0;
  }

  StreamId stream_ = 0;
  Epoch epoch_ = 0;
  uint64_t last_ = 0;  // the address of the run's last put
  uint64_t stride_ = 0;
  size_t block_bytes_ = 0;
  Bytes data_;
};

}  // namespace halyard
