// The two memory files into which a member packs its state. One holds the latest checkpoint, and the other is spare.
#pragma once

#include <algorithm>
#include <atomic>
#include <memory>

#include "archive/part.h"
#include "base/handles.h"
#include "checkpoint/state/kept_memory.h"
#include "checkpoint/state/snapshot_pages.h"

namespace halyard::checkpoint {

// A part, in a memory file.
class Snapshot {
 public:
  // Pages for `expected` bytes are made ahead, by a thread that is counted in `unready` while it runs. A `used` file
  // has a part of this layout, and is not changed yet.
  Snapshot(const archive::Layout& layout, std::atomic<int>& unready, Fd used = {}, const MemoryBudget* budget = nullptr,
           size_t expected = SIZE_MAX);

  const Fd& file() const { return file_; }
  // These two end with the latest copy.
  ByteView part() const { return {mapping_->data(), state_.data() + used_ + tail_bytes_}; }
  ByteView state() const { return {state_.data(), used_ + tail_bytes_}; }
  ByteSpan room() const { return state_; }
  // Those three stay valid for as long as this is held.
  std::shared_ptr<const Mapping> memory() const { return mapping_; }
  // The layout's preamble or tail may have grown since this was made.
  bool fits_layout() const {
    return state_.data() == mapping_->data() + layout_.preamble().size() && mapping_->size() >= layout_.part_bytes();
  }
  void copy_preamble() { std::ranges::copy(layout_.preamble(), mapping_->data()); }
  // Returns false if the host has run short of memory for its pages.
  bool await_pages(FunctionRef<void()> check) const { return pages_.await(check); }
  // Returns whether it has compressed, which it does if it may and that gains. Throws if it needs more pages than
  // were expected, and there is no room.
  bool copy(KeptMemory& memory, bool may_compress, FunctionRef<void()> check);

 private:
  const archive::Layout& layout_;
  bool is_used_;
  Fd file_;
  std::shared_ptr<const Mapping> mapping_;
  ByteSpan state_;
  size_t used_ = state_.size();
  size_t tail_bytes_ = 0;  // which follow those
  Generation generation_ = 0;
  SnapshotPages pages_;  // last, since its thread uses the mapping
};

class Snapshots {
 public:
  Snapshots(const archive::Layout& layout, const Session& session)
      : layout_(layout), budget_(session, layout.part_bytes()) {}

  // The latest part, restored or copied, had so many bytes. The next is likely to be compressed as well as that.
  void expect(size_t bytes);
  // Begins to make the spare. If the host seems to lack room for the first, and for a second if one is to come, this
  // only warns, and leaves it to a save to try. Its store will need `shard_bytes` too.
  void prepare(bool expects_second, uint64_t shard_bytes);
  // Makes it, if there is none. Throws if there is no room.
  Snapshot& spare();
  // The same, with the pages that it is expected to need.
  Snapshot& whole_spare(FunctionRef<void()> check);
  // Makes the one that will be the spare after the first save. Until then, others may be reading a `used` file.
  void make_second(Fd used);
  // Null if there is none, or the store has let it go.
  const Snapshot* latest() const { return latest_.get(); }
  // The spare has been saved. If it is not `needed` any more, it stays the spare, and the only file.
  void on_saved(bool needed);
  // Any thread may ask.
  bool is_ready() const { return unready_ == 0; }

 private:
  const archive::Layout& layout_;
  MemoryBudget budget_;
  size_t expected_ = SIZE_MAX;
  bool is_first_ = true;
  bool expects_second_ = false;
  std::atomic<int> unready_ = 0;
  std::unique_ptr<Snapshot> latest_;
  std::unique_ptr<Snapshot> spare_;
  std::unique_ptr<Snapshot> second_;
};

}  // namespace halyard::checkpoint
