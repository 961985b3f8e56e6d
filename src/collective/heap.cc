#include "collective/heap.h"

#include <fmt/format.h>

#include <bit>

#include "base/digest.h"
#include "collective/set_up.h"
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
  world_.check_arguments(CollectiveCall::kAlloc, [&] {
    if (!std::has_single_bit(alignment) || alignment > Segment::kOwnHeapAlignment)
      fail(HALYARD_INVALID_ARGUMENT, "the alignment is {}, but must be 0 or a power of two up to 1 GiB", alignment);
  });

  std::unique_lock lock(mutex_);
  const std::optional<size_t> offset = allocator_.find(bytes, alignment);
  lock.unlock();
  // Zeroing comes before the agreement, because a peer may write to the block as soon as it has left that.
  if (offset) wipe(region_.subspan(*offset, bytes));
  agree_then({CollectiveCall::kAlloc, {bytes, alignment, region_.size()}}, [&] {
    if (!offset) return;
    const std::lock_guard changing(mutex_);
    allocator_.take(*offset, bytes);
    twins_freed_before_[*offset] = twins_freed_;
    ++blocks_of_size_[bytes];
  });

  lock.lock();
  if (!offset)
    fail(HALYARD_HEAP_FULL, "the heap of {} bytes has no room for {} more, its largest gap being {}; raise {}",
         region_.size(), bytes, allocator_.largest_gap(), "HALYARD_HEAP_SIZE");
  if (world_.agent().settings().dump_heap) include_in_core_dumps(region_.first(*offset + bytes));
  return region_.data() + *offset;
}

void Heap::free(const void* memory) {
  if (!memory) return world_.note_left_out(CollectiveCall::kFree);
  size_t bytes = 0;
  world_.check_arguments(CollectiveCall::kFree, [&] { bytes = size_of(memory); });
  const size_t offset = offset_of(memory);
  Completion& completion = world_.agent().completion();
  // A replacement that has recovered only a smaller group can have puts under way, which may be read from this block.
  if (world_.is_unjoined())
    completion.free_buffers(completion.default_context(), kNoAbortCheck);
  else if (may_set_up_alone(world_))
    completion.free_buffers(completion.default_context(), world_.abort_check());
  else
    completion.quiet(completion.default_context(), world_.abort_check());

  agree_then({CollectiveCall::kFree, {offset}}, [&] {
    wipe(region_.subspan(offset, bytes));
    const std::lock_guard lock(mutex_);
    allocator_.release(offset);
    twins_freed_before_.erase(offset);
    if (--blocks_of_size_[bytes] == 0)
      blocks_of_size_.erase(bytes);
    else
      ++twins_freed_;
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
  world_.check_arguments(CollectiveCall::kRegister, [&] {
    for (uint32_t index = 0; index < regions.count(); ++index)
      if (overlap(memory, regions.region(index)))
        fail(HALYARD_INVALID_ARGUMENT, "part of the {} bytes at {} is symmetric already", memory.size(),
             fmt::ptr(memory.data()));
  });
  const CollectiveCall call{CollectiveCall::kRegister, {memory.size(), Regions::misalignment(memory)}};
  agree_then(call, [&] { world_.agent().add_region(memory); });
  agree_then(call, [] {});  // no rank may write to the region before every rank has added it
}

uint64_t Heap::layout() const {
  world_.wait_until_idle();
  const std::lock_guard lock(mutex_);
  uint64_t layout = 0;
  for (const auto& [offset, bytes] : allocator_.blocks())
    layout = mix(layout, offset, bytes, blocks_of_size_.at(bytes) > 1 ? twins_freed_before_.at(offset) : 0);
  const Regions& regions = world_.agent().regions();
  // The sizes of the arena and the heap follow each machine's limits. Only an allocation needs the latter to be equal.
  for (uint32_t index = 0; index < regions.count(); ++index)
    if (index != Address::kArena && index != Address::kHeap)
      layout = mix(layout, regions.region(index).size(), Regions::misalignment(regions.region(index)));
  return layout;
}

uint64_t Heap::twins_freed() const {
  const std::lock_guard lock(mutex_);
  return twins_freed_;
}

void Heap::set_twins_freed(uint64_t count) {
  const std::lock_guard lock(mutex_);
  twins_freed_ = count;
}

size_t Heap::offset_of(const void* memory) const {
  return reinterpret_cast<uintptr_t>(memory) - reinterpret_cast<uintptr_t>(region_.data());
}

// The change is a part of the collective call, so a recovery that has waited for the world to be idle sees it.
void Heap::agree_then(const CollectiveCall& call, FunctionRef<void()> change) {
  const auto together = [&] {
    world_.collectively(call.kind, [&](AbortCheck abort_check) {
      world_.channels().agree(call, abort_check);
      change();
    });
  };
  if (world_.is_unjoined() || !try_collectively(world_, together)) change();
}

}  // namespace halyard
