#include "checkpoint/snapshots.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/threads.h"
#include "checkpoint/thresholds.h"

namespace halyard::checkpoint {

Snapshot::Snapshot(const archive::Layout& layout, std::atomic<int>& unready, Fd used)
    : layout_(layout),
      file_(used ? std::move(used) : make_memory_file("halyard-checkpoint", layout.part_bytes())),
      mapping_(std::make_shared<Mapping>(file_, Mapping::Access::kReadWrite)),
      state_(mapping_->data() + layout.preamble().size(), layout.state_bytes()) {
  madvise(mapping_->data(), mapping_->size(), MADV_DONTDUMP);
  if (mapping_->size() <= kPrefaultSliceBytes) {
    prefault();
    return;
  }
  prefaulter_ = start_thread("halyard-pages", [this, &unready] { prefault(), --unready; });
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
  return used.has_value();
}

// On a kernel before 5.14 the call fails, and the first copy makes the pages.
void Snapshot::prefault() const {
  for (size_t at = 0; at < mapping_->size() && !is_unwanted_; at += kPrefaultSliceBytes)
    madvise(mapping_->data() + at, std::min(kPrefaultSliceBytes, mapping_->size() - at), MADV_POPULATE_WRITE);
}

Snapshot& Snapshots::spare() {
  if (spare_ && !spare_->fits_layout()) spare_.reset();
  if (!spare_) spare_ = std::make_unique<Snapshot>(layout_, unready_);
  return *spare_;
}

void Snapshots::make_second(Fd used) { second_ = std::make_unique<Snapshot>(layout_, unready_, std::move(used)); }

void Snapshots::on_saved(bool needed) {
  if (second_) latest_ = std::move(second_);
  if (needed)
    std::swap(latest_, spare_);
  else
    latest_.reset();
}

}  // namespace halyard::checkpoint
