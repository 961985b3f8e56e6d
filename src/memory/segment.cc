#include "memory/segment.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/error.h"
#include "base/proc.h"
#include "base/sanitizer.h"
#include "memory/thresholds.h"

namespace halyard {
namespace {

constexpr long kReadWrite = PROT_READ | PROT_WRITE;
constexpr long kZeros = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
// No other process maps these either, but a private mapping would count in full against ulimit -d.
constexpr long kManyZeros = MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE;

}  // namespace

Fd Segment::make_file(SegmentSizes wanted) {
  const ResourceLimits limits = ResourceLimits::of_this_process();
  if (wanted.arena == 0 && is_under_valgrind()) wanted.arena = thresholds::kValgrindArenaBytes;
  const SegmentSizes sizes = SegmentSizes::choose(wanted, kControlBytes, limits);
  Fd file;
  try {
    file = make_memory_file(kFileName, kControlBytes + sizes.total());
    // A trial mapping finds a limit that is too low while halyard_init can still be called again.
    if (limits.address_bytes != UINT64_MAX) const Mapping trial(file, Mapping::Access::kRead, kOwnHeapAlignment);
  } catch (const Error& error) {
    fail(error.status(), "{}, or lower HALYARD_HEAP_SIZE ({} MiB) or HALYARD_ARENA_SIZE ({} MiB)", error.what(),
         sizes.heap / kMiB, sizes.arena / kMiB);
  }
  if (pwrite(file.get(), &sizes, sizeof sizes, 0) != sizeof sizes) fail_errno("write to shared memory");
  return file;
}

SegmentSizes Segment::read_sizes(const Fd& file) {
  SegmentSizes sizes;
  struct stat facts {};
  if (pread(file.get(), &sizes, sizeof sizes, 0) != sizeof sizes || fstat(file.get(), &facts) != 0 ||
      (sizes.shared_data | sizes.arena | sizes.heap) >> Address::kOffsetBits ||
      std::cmp_not_equal(facts.st_size, kControlBytes + sizes.total()))
    fail(HALYARD_MISMATCH, "a peer's shared memory has another layout; use one version of Halyard for all ranks");
  return sizes;
}

SharedData Segment::make_shared_data(ByteSpan variables, const Fd& file) {
  if (read_sizes(file).shared_data < SharedData::pages_around(variables).size()) return {};
  return {variables, file, kControlBytes};
}

std::optional<uint64_t> Segment::address_limit_needed(const Fd& file) {
  const uint64_t limit = ResourceLimits::of_this_process().address_bytes;
  if (limit == UINT64_MAX) return std::nullopt;
  const uint64_t used = address_bytes_in_use() + kControlBytes + read_sizes(file).total() + kAlignment;
  const uint64_t needed = used + used / (thresholds::kSpareAddressDivisor - 1);
  return needed <= limit ? std::nullopt : std::optional(needed);
}

Segment::Segment(const Fd& file, size_t heap_alignment, const SharedData& shared_data)
    : sizes_(read_sizes(file)),
      mapping_(file, Mapping::Access::kReadWrite, heap_alignment, kControlBytes + sizes_.shared_data + sizes_.arena),
      shared_data_(shared_data) {
  regions_[Address::kArena] = contents().subspan(sizes_.shared_data, sizes_.arena);
  regions_[Address::kHeap] = contents().last(sizes_.heap);
  madvise(mapping_.data(), mapping_.size(), MADV_DONTDUMP);
}

void Segment::on_registered(uint32_t index, ByteView memory) const {
  const ByteSpan pages = shared_data_.pages();
  const uint64_t at = reinterpret_cast<uintptr_t>(memory.data()) - reinterpret_cast<uintptr_t>(pages.data());
  if (memory.empty() || !Regions::fits(pages, at, memory.size()) || control().shared_data_region != 0) return;
  control().shared_data_offset = at - Regions::misalignment(memory);
  control().shared_data_region = index;
}

// The kernel swaps the pages safely under a thread that is using them. This bypasses the C library's mmap, which the
// thread sanitizer would report as a write that races with that thread.
bool Segment::detach() {
  detached_ = true;
  if (syscall(SYS_mmap, contents().data(), contents().size(), kReadWrite, kManyZeros | MAP_FIXED, -1L, 0L) == -1)
    return false;
  madvise(contents().data(), contents().size(), MADV_DONTDUMP);
  return true;
}

void Segment::unblock(const MappingHandle& handle) const {
  handle.unblock(reinterpret_cast<uintptr_t>(contents().data()), contents().size());
}

// The control part is spared, since the writer's failure detector needs it to end the block.
bool Segment::cut_off(WriterGuard& guard, const MappingHandle& handle, const Fd& file) const {
  const uint64_t address = guard.mapped_at() + kControlBytes;
  if (guard.has_pointer_as_buffer()) return handle.has_exited(address);
  guard.note_cut_off();
  const bool is_blocked = handle.cut_off(address, file, kControlBytes, sizes_.total());
  if (!guard.is_unmapped()) return is_blocked;
  handle.unblock(address, sizes_.total());
  return true;
}

// A thread may have chosen this segment and not yet have entered its guard. The copy keeps what that thread will read.
void Segment::release(uint32_t own_guard) {
  HALYARD_ASSERT(!writer_guard(own_guard).is_open());
  const auto* guard_end = reinterpret_cast<const std::byte*>(&writer_guard(own_guard) + 1);
  const size_t kept = round_up(guard_end - start(), getpagesize());
  if (detached_)
    syscall(SYS_mmap, start() + kept, kControlBytes - kept, long{PROT_NONE}, kZeros | MAP_FIXED, -1L, 0L);
  else
    mapping_.truncate(kept);
  const sanitizer::Unwatched unwatched;  // it does not see mremap
  auto* copy = static_cast<Control*>(mmap(nullptr, kept, kReadWrite, kZeros, -1, 0));
  if (copy == MAP_FAILED) return;
  copy->shared_data_region = control().shared_data_region.load();
  copy->shared_data_offset = control().shared_data_offset.load();
  copy->writer_guards[own_guard].close();
  syscall(SYS_mremap, copy, kept, kept, MREMAP_MAYMOVE | MREMAP_FIXED, mapping_.data());
}

void Segment::keep_heap_forever(size_t bytes) {
  mapping_.keep_forever(region(Address::kHeap).first(round_up(bytes, getpagesize())));
}

void Segment::discard_heap() const {
  if (!shared_data_.pages().empty()) madvise(region(Address::kHeap).data(), sizes_.heap, MADV_REMOVE);
}

ByteSpan Segment::sparse_data() const {
  return contents().first(sizes_.shared_data > thresholds::kMostSharedDataCopiedWholeBytes ? sizes_.shared_data : 0);
}

void Segment::make_private(const Fd& file) {
  // No lock orders this copy after the program's stores, and a process that has to stop needs none of the latest.
  // Nor does the thread sanitizer see mremap.
  const sanitizer::Unwatched unwatched;
  shared_data_.make_private(file, !sparse_data().empty());
  for (size_t at = kControlBytes + sizes_.shared_data; at < mapping_.size(); at += thresholds::kPrivateCopyPieceBytes) {
    const size_t bytes = std::min(thresholds::kPrivateCopyPieceBytes, mapping_.size() - at);
    auto* copy = static_cast<std::byte*>(mmap(nullptr, bytes, kReadWrite, kManyZeros, -1, 0));
    if (copy == MAP_FAILED) fail_errno("copy the heap");
    std::byte* const piece = mapping_.data() + at;
    for_each_extent(file.get(), at, bytes,
                    [&](size_t offset, size_t length) { std::copy_n(piece + offset, length, copy + offset); });
    if (mremap(copy, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, piece) == MAP_FAILED) fail_errno("move the heap");
    madvise(piece, bytes, MADV_DONTDUMP);
  }
}

void include_in_core_dumps(ByteSpan memory) {
  const ByteSpan pages = SharedData::pages_around(memory);
  madvise(pages.data(), pages.size(), MADV_DODUMP);
}

}  // namespace halyard
