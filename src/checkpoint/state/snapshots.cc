#include "checkpoint/state/snapshots.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/threads.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {

Snapshot::Snapshot(const archive::Layout& layout, std::atomic<int>& unready, Fd used, const MemoryBudget* budget)
    : layout_(layout),
      file_(used ? std::move(used) : make_memory_file("halyard-checkpoint", layout.part_bytes())),
      mapping_(std::make_shared<Mapping>(file_, Mapping::Access::kReadWrite)),
      state_(mapping_->data() + layout.preamble().size(), layout.state_bytes()) {
  madvise(mapping_->data(), mapping_->size(), MADV_DONTDUMP);
  if (mapping_->size() <= kPrefaultSliceBytes) {
    pages_ = prefault(nullptr);
    return;
  }
  prefaulter_ = start_thread("halyard-pages", [this, &unready, budget] { pages_ = prefault(budget), --unready; });
  ++unready;
}

bool Snapshot::copy(KeptMemory& memory, bool may_compress, FunctionRef<void()> check) {
  copy_preamble();
  const bool was_compressed = used_ < state_.size();
  if (may_compress != was_compressed) generation_ = 0;
  const std::optional<size_t> used = may_compress ? memory.compress_to(state_, generation_, check) : std::nullopt;
  if (!used && may_compress) generation_ = 0;
  if (!used) memory.copy_to(state_, generation_, check);
  used_ = used.value_or(state_.size());
  const ByteView tail = memory.functions().latest();
  copy_bytes(tail, {state_.data() + used_, layout_.tail_bytes()});
  tail_bytes_ = tail.size();
  return used.has_value();
}

// On a kernel before 5.14 the call fails, and the first copy makes the pages.
Snapshot::Pages Snapshot::prefault(const MemoryBudget* budget) const try {
  uint64_t allowed = 0;
  for (size_t at = 0, bytes = 0; at < mapping_->size() && !is_unwanted_; at += bytes, allowed -= bytes) {
    if (allowed == 0) allowed = round_up(budget ? budget->allowance() : kPrefaultSliceBytes, getpagesize());
    if (allowed == 0) return Pages::kRefused;
    bytes = std::min({kPrefaultSliceBytes, mapping_->size() - at, allowed});
    madvise(mapping_->data() + at, bytes, MADV_POPULATE_WRITE);
  }
  return Pages::kMade;
} catch (const std::bad_alloc&) {
  return Pages::kRefused;
}

bool Snapshot::await_pages(FunctionRef<void()> check) const {
  for (; pages_ == Pages::kComing; std::this_thread::sleep_for(kPagesCheckPeriod)) check();
  return pages_ == Pages::kMade;
}

void Snapshots::prepare(bool expects_second, uint64_t shard_bytes) {
  expects_second_ = expects_second;
  const bool is_first = std::exchange(is_first_, false);
  if (!spare_ && (!is_first || budget_.expects_room_for(1 + expects_second, shard_bytes))) spare();
}

Snapshot& Snapshots::spare() {
  if (spare_ && !spare_->fits_layout()) spare_.reset();
  if (spare_) return *spare_;
  budget_.require(1 + expects_second_);
  spare_ = std::make_unique<Snapshot>(layout_, unready_, Fd(), &budget_);
  return *spare_;
}

// One that was made ahead is tried again, since the memory may have been freed meanwhile.
Snapshot& Snapshots::whole_spare(FunctionRef<void()> check) {
  if (spare_ && !spare_->await_pages(check)) spare_.reset();
  if (spare().await_pages(check)) return *spare_;
  spare_.reset();
  budget_.refuse(1);
}

void Snapshots::make_second(Fd used) {
  expects_second_ = false;
  const MemoryBudget* budget = used ? nullptr : &budget_;  // a used file has its pages
  second_ = std::make_unique<Snapshot>(layout_, unready_, std::move(used), budget);
}

void Snapshots::on_saved(bool needed) {
  if (second_) latest_ = std::move(second_);
  if (needed)
    std::swap(latest_, spare_);
  else
    latest_.reset();
}

}  // namespace halyard::checkpoint
