#include "collective/heap.h"

#include <fmt/format.h>

#include <bit>

#include "collective/operations.h"
#include "memory/regions.h"
#include "memory/segment.h"

namespace halyard {
namespace {

bool overlap(ByteView a, ByteView b) {
  const auto distance = [](ByteView from, ByteView to) {
    return reinterpret_cast<uintptr_t>(to.data()) - reinterpret_cast<uintptr_t>(from.data());
  };
  return distance(a, b) < a.size() || distance(b, a) < b.size();
}

}  // namespace

Heap::Heap(Group& world)
    : world_(world), region_(world.agent().regions().region(Address::kHeap)), allocator_(region_.size()) {}

std::byte* Heap::allocate(size_t bytes, size_t alignment) {
  if (alignment == 0) alignment = kCacheLine;
  world_.check_arguments([&] {
    if (!std::has_single_bit(alignment) || alignment > Segment::kOwnHeapAlignment)
      fail(HALYARD_INVALID_ARGUMENT, "the alignment is {}, but must be 0 or a power of two up to 1 GiB", alignment);
  });

  std::unique_lock lock(mutex_);
  const std::optional<size_t> offset = allocator_.find(bytes, alignment);
  lock.unlock();
  // Zeroing comes before the agreement, because a peer may write to the block as soon as it has left that.
  if (offset) wipe(region_.subspan(*offset, bytes));
  Rank lacks_room = offset ? kNoRank : world_.agent().self().rank;
  const ByteSpan note = writable_bytes_of(lacks_room);
  allreduce(world_, {CollectiveCall::kAlloc, {bytes, alignment}}, built_in_reduction(HALYARD_INT32, HALYARD_MAX), note,
            note);

  lock.lock();
  if (!offset)
    fail(HALYARD_HEAP_FULL, "the heap of {} bytes has no room for {} more, its largest gap being {}; raise {}",
         region_.size(), bytes, allocator_.largest_gap(), "HALYARD_HEAP_SIZE");
  if (lacks_room != kNoRank)
    fail(HALYARD_HEAP_FULL, "the heap of rank {} has no room for {} more bytes; raise HALYARD_HEAP_SIZE there",
         lacks_room, bytes);
  allocator_.take(*offset, bytes);
  used_bytes_ = std::max(used_bytes_.load(), *offset + bytes);
  if (world_.agent().settings().dump_heap) include_in_core_dumps(region_.first(*offset + bytes));
  return region_.data() + *offset;
}

void Heap::free(const void* memory) {
  // These two break nothing. A free names its block, so this rank's next call can never pass for the one it has missed.
  if (!memory) return;
  const size_t bytes = size_of(memory);
  const size_t offset = offset_of(memory);
  Completion& completion = world_.agent().completion();
  completion.quiet(completion.default_context(), world_.abort_check());

  agree_then({CollectiveCall::kFree, {offset}}, [&] {
    wipe(region_.subspan(offset, bytes));
    const std::lock_guard lock(mutex_);
    allocator_.release(offset);
  });
}

size_t Heap::size_of(const void* memory) const {
  const std::lock_guard lock(mutex_);
  const auto block = allocator_.blocks().find(offset_of(memory));
  if (block == allocator_.blocks().end())
    fail(HALYARD_INVALID_ARGUMENT, "{} did not come from halyard_alloc, or has been freed", memory);
  return block->second;
}

void Heap::add_region(ByteSpan memory) {
  const Regions& regions = world_.agent().regions();
  world_.check_arguments([&] {
    for (uint32_t index = 0; index < regions.count(); ++index)
      if (overlap(memory, regions.region(index)))
        fail(HALYARD_INVALID_ARGUMENT, "part of the {} bytes at {} is symmetric already", memory.size(),
             fmt::ptr(memory.data()));
  });
  const CollectiveCall call{CollectiveCall::kRegister, {memory.size(), Regions::misalignment(memory)}};
  agree_then(call, [&] { world_.agent().add_region(memory); });
  agree_then(call, [] {});  // no rank may write to the region before every rank has added it
}

size_t Heap::offset_of(const void* memory) const {
  return reinterpret_cast<uintptr_t>(memory) - reinterpret_cast<uintptr_t>(region_.data());
}

// The change is a part of the collective call, so the world breaks if it fails here alone.
void Heap::agree_then(const CollectiveCall& call, FunctionRef<void()> change) {
  world_.collectively([&](AbortCheck abort_check) {
    world_.channels().agree(call, abort_check);
    change();
  });
}

}  // namespace halyard
