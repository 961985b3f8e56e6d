#include "checkpoint/state/snapshots.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/huge_pages.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

// More than a strip can take when it is encoded.
constexpr size_t kRoomForStrip = 2 * kLongestCodedStrip;
static_assert(kRoomForStrip >= codec::kMostBytesBetweenChecks);

// They are all at its start.
size_t bytes_in_pages(const Fd& file) {
  struct stat facts {};
  return fstat(file.get(), &facts) == 0 ? facts.st_blocks * S_BLKSIZE : 0;
}

}  // namespace

Snapshot::Snapshot(const archive::Layout& layout, std::atomic<int>& unready, Fd used, const MemoryBudget* budget,
                   size_t expected)
    : layout_(layout),
      is_used_(static_cast<bool>(used)),
      file_(is_used_ ? std::move(used) : make_memory_file("halyard-checkpoint", layout.part_bytes())),
      mapping_(std::make_shared<Mapping>(map_for_huge_pages(file_, Mapping::Access::kReadWrite, layout.part_bytes()))),
      state_(mapping_->data() + layout.preamble().size(), layout.state_bytes()),
      pages_({mapping_->data(), mapping_->size()},
             is_used_ ? bytes_in_pages(file_) : std::min(expected, mapping_->size()), is_used_, budget, unready) {
  madvise(mapping_->data(), mapping_->size(), MADV_DONTDUMP);
}

bool Snapshot::copy(KeptMemory& memory, bool may_compress, FunctionRef<void()> check) {
  const auto make_room = [&](size_t bytes) { pages_.extend(layout_.preamble().size() + bytes, check); };
  make_room(0);
  copy_preamble();
  const bool was_compressed = used_ < state_.size();
  if (may_compress != was_compressed) generation_ = 0;
  const auto before_strip = [&](size_t taken) { make_room(taken + kRoomForStrip); };
  const std::optional<size_t> used =
      may_compress ? memory.compress_to(state_, generation_, check, before_strip) : std::nullopt;
  if (!used && may_compress) generation_ = 0;
  make_room(used.value_or(state_.size()) + layout_.tail_bytes());
  if (!used) memory.copy_to(state_, generation_, check);
  used_ = used.value_or(state_.size());
  const ByteView tail = memory.functions().latest();
  copy_bytes(tail, {state_.data() + used_, layout_.tail_bytes()});
  tail_bytes_ = tail.size();
  pages_.trim(layout_.preamble().size() + used_ + layout_.tail_bytes());
  return used.has_value();
}

void Snapshots::expect(size_t bytes) {
  expected_ = bytes < layout_.preamble().size() + layout_.state_bytes() ? bytes : SIZE_MAX;
  budget_.set_snapshot_bytes(std::min<size_t>(expected_, layout_.part_bytes()));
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
  spare_ = std::make_unique<Snapshot>(layout_, unready_, Fd(), &budget_, expected_);
  return *spare_;
}

// One that was made ahead is tried again, since the memory may have been freed meanwhile.
Snapshot& Snapshots::whole_spare(FunctionRef<void()> check) {
  if (spare_ && !spare_->await_pages(check)) spare_.reset();
  if (spare().await_pages(check)) return *spare_;
  spare_.reset();
  budget_.refuse(budget_.snapshot_bytes());
}

void Snapshots::make_second(Fd used) {
  expects_second_ = false;
  second_ = std::make_unique<Snapshot>(layout_, unready_, std::move(used), &budget_, expected_);
}

void Snapshots::on_saved(bool needed) {
  if (second_) latest_ = std::move(second_);
  if (needed)
    std::swap(latest_, spare_);
  else
    latest_.reset();
}

}  // namespace halyard::checkpoint
