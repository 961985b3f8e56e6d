#include "shmem/alltoall.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "shmem/pe.h"
#include "shmem/thresholds.h"

namespace halyard::shmem {
namespace {

// A block is what one PE sends to another: `count` elements. Strides are in bytes, and hold between blocks too.
struct Exchange {
  std::byte* dest;
  const std::byte* source;
  size_t dest_stride;
  size_t source_stride;
  size_t count;
  size_t element_bytes;

  size_t block_bytes() const { return count * element_bytes; }
  std::byte* dest_block(int index) const { return dest + index * count * dest_stride; }
  const std::byte* source_block(int index) const { return source + index * count * source_stride; }

  void copy_block(std::byte* to, size_t to_stride, const std::byte* from, size_t from_stride) const {
    for (size_t i = 0; i < count; ++i) std::memcpy(to + i * to_stride, from + i * from_stride, element_bytes);
  }
};

bool exchange_directly(Team& team, const Exchange& exchange) {
  // When every PE connects to every other, a first contact can outlast the failure timeout, which this call is not held
  // to.
  if (!team.connect()) return false;
  // The standard makes the caller see to it that every `dest` is ready, but programs that loop often do not.
  if (!team.sync()) return false;
  const halyard_strides block{
      exchange.element_bytes, {exchange.count, 1}, {exchange.source_stride, 0}, {exchange.dest_stride, 0}};
  for (int step = 1; step <= team.size(); ++step) {
    const int pe = (team.me() + step) % team.size();  // so that no PE is everyone's first target
    if (!ok(halyard_put_strided(team.context(), exchange.dest_block(team.me()), exchange.source_block(pe), &block,
                                nullptr, 0, HALYARD_SIGNAL_SET, team.rank_of(pe)))) {
      return false;
    }
  }
  return ok(halyard_quiet(team.context())) && team.sync();
}

// The PEs of a host have agreed on whether they share memory, so all of a team's give the same answer.
bool is_worth_gathering(const Team& team, const Exchange& exchange) {
  const auto fits = [&](size_t bytes) { return exchange.block_bytes() <= bytes / team.size() / team.size(); };
  const auto is_shared = [](int rank) { return std::ranges::binary_search(this_pe().shared_ranks, rank); };
  return fits(kLargestGatheredLocalExchangeBytes) ||
         (fits(kLargestGatheredExchangeBytes) && !std::ranges::all_of(team.ranks(), is_shared));
}

// Every PE gets every block, and keeps its own. That is one collective call, where puts need two and a quiet.
bool exchange_by_gathering(Team& team, const Exchange& exchange) {
  const size_t block = exchange.block_bytes();
  const size_t row = team.size() * block;
  const auto all = std::make_unique_for_overwrite<std::byte[]>(team.size() * row);
  std::byte* const own = &all[team.me() * row];
  for (int pe = 0; pe < team.size(); ++pe)
    exchange.copy_block(own + pe * block, exchange.element_bytes, exchange.source_block(pe), exchange.source_stride);
  if (!ok(halyard_allgather(team.group(), own, all.get(), row))) return false;
  for (int pe = 0; pe < team.size(); ++pe) {
    exchange.copy_block(exchange.dest_block(pe), exchange.dest_stride, &all[pe * row + team.me() * block],
                        exchange.element_bytes);
  }
  return true;
}

// Bruck's algorithm, which needs logarithmically many peers. Slot i of `dest` holds a block whose destination is i PEs
// after its source, and there is a round for each bit of i.
bool exchange_by_relay(Team& team, const Exchange& exchange) {
  const int size = team.size();
  const size_t packed_stride = exchange.element_bytes;
  std::vector<std::byte> packed(size * exchange.block_bytes());
  const auto packed_block = [&](int slot) { return &packed[slot * exchange.block_bytes()]; };
  const halyard_strides all_slots =
      exchange.dest_stride == packed_stride
          ? halyard_strides{packed.size(), {1, 1}, {}, {}}
          : halyard_strides{packed_stride, {size * exchange.count, 1}, {packed_stride, 0}, {exchange.dest_stride, 0}};

  for (int slot = 0; slot < size; ++slot) {
    exchange.copy_block(exchange.dest_block(slot), exchange.dest_stride,
                        exchange.source_block((team.me() + slot) % size), exchange.source_stride);
  }
  for (int distance = 1; distance < size; distance *= 2) {
    const int from = team.rank_of((team.me() + size - distance) % size);
    if (!team.sync() || !ok(halyard_get_strided(team.context(), packed.data(), exchange.dest, &all_slots, from)) ||
        !team.sync()) {
      return false;
    }
    for (int slot = 0; slot < size; ++slot) {
      if (slot & distance)
        exchange.copy_block(exchange.dest_block(slot), exchange.dest_stride, packed_block(slot), packed_stride);
    }
  }

  // Slot i now holds the block from i PEs back.
  for (int slot = 0; slot < size; ++slot)
    exchange.copy_block(packed_block(slot), packed_stride, exchange.dest_block(slot), exchange.dest_stride);
  for (int slot = 0; slot < size; ++slot) {
    exchange.copy_block(exchange.dest_block((team.me() + size - slot) % size), exchange.dest_stride, packed_block(slot),
                        packed_stride);
  }
  return true;
}

}  // namespace

int alltoall(shmem_team_t handle, void* dest, const void* source, ptrdiff_t dest_stride, ptrdiff_t source_stride,
             size_t count, size_t element_bytes) {
  if (dest_stride < 1 || source_stride < 1) {
    fatal("the strides of an alltoalls must be at least 1, not %td and %td", dest_stride, source_stride);
  }
  if (dest_stride == 1 && source_stride == 1) element_bytes *= std::exchange(count, 1);
  const Exchange exchange{static_cast<std::byte*>(dest),
                          static_cast<const std::byte*>(source),
                          dest_stride * element_bytes,
                          source_stride * element_bytes,
                          count,
                          element_bytes};
  return collectively(handle, [&](Team& team) {
    if (exchange.block_bytes() == 0) return true;
    if (is_worth_gathering(team, exchange)) return exchange_by_gathering(team, exchange);
    const bool relay = team.size() > kLargestDirectTeam && exchange.block_bytes() <= kLargestRelayedBlockBytes;
    return relay ? exchange_by_relay(team, exchange) : exchange_directly(team, exchange);
  });
}

}  // namespace halyard::shmem
