#include "checkpoint/state/snapshot_pages.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/huge_pages.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

// So many are asked for at once, since each request interrupts other cores.
constexpr size_t kHugeSliceBytes = 8 * kHugePageBytes;
// A file keeps spare pages up to one part in so many of what it needs, so that sizes may waver for nothing.
constexpr size_t kSlackOfPages = 32;

}  // namespace

SnapshotPages::SnapshotPages(ByteSpan file, size_t expected, bool has_them, const MemoryBudget* budget,
                             std::atomic<int>& unready)
    : file_(file), budget_(budget), gets_huge_pages_(file.size() >= kLeastBytesOnHugePages) {
  const size_t end = in_whole_pages(expected);
  if (end <= kPrefaultSliceBytes) {
    state_ = make_ahead(end, false);
    return;
  }
  thread_ = start_thread("halyard-pages", [=, this, &unready] { state_ = make_ahead(end, !has_them), --unready; });
  ++unready;
}

// A small file has all its pages.
size_t SnapshotPages::in_whole_pages(size_t bytes) const {
  return file_.size() < kLeastBytesOnHugePages ? file_.size() : std::min(round_up(bytes, kHugePageBytes), file_.size());
}

// On a kernel before 5.14 the calls fail, and the copy makes the pages.
bool SnapshotPages::make_slice(size_t end, bool is_budgeted) {
  size_t bytes = std::min(gets_huge_pages_ ? kHugeSliceBytes : kPrefaultSliceBytes, end - made_);
  if (is_budgeted && budget_) {
    if (allowed_ < bytes) allowed_ = round_up(budget_->allowance(), getpagesize());
    if (allowed_ == 0) return false;
    if (allowed_ < bytes) bytes = allowed_ < kHugePageBytes ? allowed_ : allowed_ / kHugePageBytes * kHugePageBytes;
    allowed_ -= bytes;
  }
  const ByteSpan slice = file_.subspan(made_, bytes);
  gets_huge_pages_ = gets_huge_pages_ && make_huge_pages(slice);
  madvise(slice.data(), slice.size(), MADV_POPULATE_WRITE);
  made_ += bytes;
  return true;
}

SnapshotPages::State SnapshotPages::make_ahead(size_t end, bool is_budgeted) try {
  while (made_ < end && !is_unwanted_)
    if (!make_slice(end, is_budgeted)) return State::kRefused;
  allowed_ = 0;
  return State::kMade;
} catch (const std::bad_alloc&) {
  return State::kRefused;
}

bool SnapshotPages::await(FunctionRef<void()> check) const {
  for (; state_ == State::kComing; std::this_thread::sleep_for(kPagesCheckPeriod)) check();
  return state_ == State::kMade;
}

void SnapshotPages::extend(size_t bytes, FunctionRef<void()> check) {
  await(check);
  for (const size_t end = in_whole_pages(bytes); made_ < end; check())
    if (!make_slice(end, true)) budget_->refuse(file_.size() - made_);
}

void SnapshotPages::trim(size_t bytes) {
  HALYARD_ASSERT(state_ != State::kComing);
  allowed_ = 0;  // it will be stale by the next copy
  if (made_ <= in_whole_pages(bytes + bytes / kSlackOfPages + kHugePageBytes)) return;
  const size_t kept = in_whole_pages(bytes);
  if (madvise(&file_[kept], file_.size() - kept, MADV_REMOVE) == 0) made_ = kept;
}

}  // namespace halyard::checkpoint
