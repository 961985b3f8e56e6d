#include "memory/segment.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/error.h"

namespace halyard {
namespace {

constexpr long kReadWrite = PROT_READ | PROT_WRITE;
constexpr long kZeros = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

}  // namespace

Fd Segment::make_file(size_t heap_bytes) {
  if (heap_bytes >> Address::kOffsetBits) fail(HALYARD_NO_RESOURCES, "no heap can have {} bytes", heap_bytes);
  return make_memory_file("halyard-heap", kHeapOffset + round_up(heap_bytes, getpagesize()));
}

Segment::Segment(const Fd& file, size_t heap_alignment, const SharedData& shared_data)
    : mapping_(file, Mapping::Access::kReadWrite, heap_alignment, kHeapOffset), shared_data_(shared_data) {
  if (mapping_.size() < kHeapOffset) fail(HALYARD_MISMATCH, "a peer's heap has another layout");
  regions_[Address::kArena] = contents().subspan(SharedData::kMostBytes, kArenaBytes);
  regions_[Address::kHeap] = contents().subspan(SharedData::kMostBytes + kArenaBytes);
  madvise(mapping_.data(), mapping_.size(), MADV_DONTDUMP);  // a core dump would fill in every hole
}

void Segment::on_registered(uint32_t index, ByteView memory) const {
  const uint64_t at =
      reinterpret_cast<uintptr_t>(memory.data()) - reinterpret_cast<uintptr_t>(shared_data_.pages().data());
  if (memory.empty() || !Regions::fits(shared_data_.pages(), at, memory.size()) || control().shared_data_region != 0)
    return;
  control().shared_data_offset = at - Regions::skew(memory);
  control().shared_data_region = index;
}

// The kernel swaps the pages safely under a thread that is using them. The thread sanitizer would take the C library's
// mmap for a write that races with that thread.
void Segment::detach() {
  syscall(SYS_mmap, contents().data(), contents().size(), kReadWrite, kZeros | MAP_FIXED, -1L, 0L);
}

// A thread may still be on its way to the gate, and must find there what it would have before.
void Segment::release(uint32_t own_guard) {
  auto* copy = static_cast<Control*>(mmap(nullptr, kControlBytes, kReadWrite, kZeros, -1, 0));
  if (copy == MAP_FAILED) return;
  copy->shared_data_region = control().shared_data_region.load();
  copy->shared_data_offset = control().shared_data_offset.load();
  copy->writer_guards[own_guard].close();
  syscall(SYS_mremap, copy, kControlBytes, kControlBytes, MREMAP_MAYMOVE | MREMAP_FIXED, mapping_.data());
}

void Segment::make_private(const Fd& file) {
  shared_data_.make_private(file);
  auto* copy = static_cast<std::byte*>(mmap(nullptr, contents().size(), kReadWrite, kZeros, -1, 0));
  if (copy == MAP_FAILED) fail_errno("copy the heap");
  for (off_t from = kControlBytes, to = 0; (from = lseek(file.get(), from, SEEK_DATA)) >= 0; from = to) {
    to = lseek(file.get(), from, SEEK_HOLE);
    std::copy(mapping_.data() + from, mapping_.data() + to, copy + (from - kControlBytes));
  }
  if (mremap(copy, contents().size(), contents().size(), MREMAP_MAYMOVE | MREMAP_FIXED, contents().data()) ==
      MAP_FAILED)
    fail_errno("move the heap");
}

}  // namespace halyard
