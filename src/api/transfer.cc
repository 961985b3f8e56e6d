#include <algorithm>

#include "api/binding_calls.h"
#include "api/boundary.h"
#include "api/checks.h"
#include "api/process.h"

using namespace halyard;

template <>
inline constexpr HandleKind halyard::kHandleKind<Context>{"context"};

namespace {

Context& context_of(Agent& agent, halyard_context handle) {
  return handle ? object_of<Context>(handle) : agent.completion().default_context();
}

// A transfer does not say on whom its caller depends. With no smaller group, that is the whole job.
void note_transfer(Agent& agent) {
  if (agent.waits().is_in_failed_job() && process().groups().has_made_a_subgroup()) [[unlikely]]
    agent.waits().report_going_on();
}

// A transfer of no bytes ignores both pointers.
Address checked_target(Agent& agent, const void* target, const void* local, size_t bytes) {
  if (bytes == 0) return {};
  required(static_cast<const std::byte*>(local), "the local buffer");
  return agent.regions().symmetric_address_of(target, bytes);
}

bool overlaps(const void* data, size_t bytes, const uint64_t* word) {
  return bytes != 0 && reinterpret_cast<uintptr_t>(word) + 7 - reinterpret_cast<uintptr_t>(data) < bytes + 7;
}

[[noreturn]] void fail_overlap(const void* word) {
  fail(HALYARD_INVALID_ARGUMENT, "the signal word at {} lies inside the data that it signals", word);
}

Signal checked_signal(Agent& agent, const uint64_t* word, uint64_t value, const halyard_signal_op& op) {
  return {checked_word(agent, word, 8), value, checked_choice(op, HALYARD_SIGNAL_ADD, "a signal operation")};
}

// The bytes from the start of the first remote block to the end of the last.
size_t remote_extent(const halyard_strides& strides) {
  if (strides.block_bytes == 0 || strides.count[0] == 0 || strides.count[1] == 0) return 0;
  size_t extent = strides.block_bytes;
  for (const int axis : {0, 1}) {
    size_t length = 0;
    if (__builtin_mul_overflow(strides.count[axis] - 1, strides.remote_stride[axis], &length) ||
        __builtin_add_overflow(extent, length, &extent))
      fail(HALYARD_INVALID_ARGUMENT, "the strides reach past the end of memory");
  }
  return extent;
}

// Blocks are moved a row at a time, so a single column becomes a row.
halyard_strides in_long_rows(const halyard_strides& given) {
  if (given.count[0] != 1) return given;
  return {given.block_bytes, {given.count[1], 1}, {given.local_stride[1], 0}, {given.remote_stride[1], 0}};
}

template <typename Visit>
void for_each_block(const halyard_strides& strides, const Visit& visit) {
  for (size_t j = 0; j < strides.count[1]; ++j)
    for (size_t i = 0; i < strides.count[0]; ++i)
      visit(i * strides.local_stride[0] + j * strides.local_stride[1],
            i * strides.remote_stride[0] + j * strides.remote_stride[1]);
}

// A copy goes upwards, so one within this rank would then overwrite what it has yet to read.
bool overtakes_itself(const Agent& agent, int rank, const void* to, const void* from, size_t bytes) {
  return to != from && reinterpret_cast<uintptr_t>(to) - reinterpret_cast<uintptr_t>(from) < bytes &&
         rank == agent.self().rank;
}

// Whether a local block lies among the remote ones, which take up `extent` bytes from `target`.
bool meets_itself(const Agent& agent, int rank, const void* target, size_t extent, const void* local,
                  const halyard_strides& strides) {
  if (rank != agent.self().rank || extent == 0) return false;
  const uintptr_t last = reinterpret_cast<uintptr_t>(local) + strides.block_bytes - 1;
  bool meets = false;
  for_each_block(strides, [&](size_t offset, size_t) {
    meets |= last + offset - reinterpret_cast<uintptr_t>(target) < extent + strides.block_bytes - 1;
  });
  return meets;
}

// A strided transfer's local blocks, side by side in a buffer.
struct Packed {
  explicit Packed(const halyard_strides& given)
      : strides(given), bytes(given.block_bytes * given.count[0] * given.count[1]) {
    strides.local_stride[0] = given.block_bytes;
    strides.local_stride[1] = given.block_bytes * given.count[0];
  }

  halyard_strides strides;
  Bytes bytes;
};

[[gnu::noinline]] void put_a_copy(Agent& agent, Context& context, Address target, ByteView source,
                                  const Signal* signal) {
  const Bytes copy(source.begin(), source.end());
  agent.transfers().put(context, agent.self().rank, target, copy, signal, Buffer::kReleased);
}

void put_bytes(Agent& agent, halyard_context context, void* target, const void* source, size_t bytes, int rank,
               const Signal* signal, Buffer buffer) {
  Context& stream = context_of(agent, context);
  checked_rank(agent, rank);
  const Address address = checked_target(agent, target, source, bytes);
  const ByteView data{static_cast<const std::byte*>(source), bytes};
  if (overtakes_itself(agent, rank, target, source, bytes)) return put_a_copy(agent, stream, address, data, signal);
  agent.transfers().put(stream, rank, address, data, signal, buffer);
  note_transfer(agent);
}

[[gnu::noinline]] void get_by_a_copy(Agent& agent, Context& context, void* destination, Address target,
                                     const halyard_strides& strides) {
  Packed packed(strides);
  agent.transfers().get_strided(context, agent.self().rank, target, packed.bytes.data(), packed.strides);
  const std::byte* next = packed.bytes.data();
  for_each_block(strides, [&](size_t local, size_t) {
    store_whole_words(static_cast<std::byte*>(destination) + local, {next, strides.block_bytes});
    next += strides.block_bytes;
  });
}

[[gnu::noinline, gnu::flatten]] void in_general(const auto put) { put(); }

// Function calls are much of a small put's cost, so `flatten` inlines everything that is not marked noinline. A short
// put to another rank's heap gets a copy of the code to itself, from which the compiler drops all other cases.
void put_quickly(const Agent& agent, const void* target, size_t bytes, const uint64_t* word, int rank,
                 const auto& put) {
  const Regions& regions = agent.regions();
  if (bytes - 1 < thresholds::kLeastStringMoveBytes && regions.heap_holds(target, bytes) &&
      regions.heap_holds(word, 8) && rank != agent.self().rank) [[likely]]
    return put();
  in_general(put);
}

[[gnu::flatten]] halyard_status put(halyard_context context, void* target, const void* source, size_t bytes, int rank,
                                    Buffer buffer) {
  return guarded([&] { put_bytes(process().agent(), context, target, source, bytes, rank, nullptr, buffer); });
}

[[gnu::flatten]] halyard_status put_signal(halyard_context context, void* target, const void* source, size_t bytes,
                                           uint64_t* word, uint64_t value, const halyard_signal_op& op, int rank,
                                           Buffer buffer) {
  return guarded([&] {
    Agent& agent = process().agent();
    put_quickly(agent, target, bytes, word, rank, [=, &agent, &op] {
      const Signal signal = checked_signal(agent, word, value, op);
      if (overlaps(target, bytes, word)) fail_overlap(word);
      put_bytes(agent, context, target, source, bytes, rank, &signal, buffer);
    });
  });
}

halyard_status get(halyard_context context, void* destination, const void* target, size_t bytes, int rank,
                   Buffer buffer) {
  return guarded([&] {
    Agent& agent = process().agent();
    Context& stream = context_of(agent, context);
    checked_rank(agent, rank);
    const Address address = checked_target(agent, target, destination, bytes);
    if (overtakes_itself(agent, rank, destination, target, bytes))
      return get_by_a_copy(agent, stream, destination, address, {bytes, {1, 1}, {}, {}});
    agent.transfers().get(stream, rank, address, {static_cast<std::byte*>(destination), bytes}, buffer);
    note_transfer(agent);
  });
}

[[gnu::flatten]] halyard_status atomic(halyard_context context, const halyard_atomic_op& op, void* word, size_t width,
                                       uint64_t operand, uint64_t expected, void* fetched, int rank, Buffer buffer) {
  return guarded([&] {
    Agent& agent = process().agent();
    if (width != 4 && width != 8) fail(HALYARD_INVALID_ARGUMENT, "an atomic word has 4 or 8 bytes, not {}", width);
    const Atomic request{checked_choice(op, HALYARD_ATOMIC_READ, "an atomic operation"),
                         checked_word(agent, word, width), width, operand, expected};
    agent.transfers().atomic(context_of(agent, context), checked_rank(agent, rank), request, fetched, buffer);
    note_transfer(agent);
  });
}

}  // namespace

halyard_status halyard_context_create(halyard_context* context) {
  return guarded([&] {
    halyard_context& result = required(context, "context");
    Completion& completion = process().agent().completion();
    NewHandle reserved;
    result = reserved.give_to<halyard_context>(completion.create_context());
  });
}

halyard_status halyard_context_destroy(halyard_context context) {
  return guarded([&] {
    Agent& agent = process().agent();
    if (!context) fail(HALYARD_INVALID_ARGUMENT, "the default context cannot be destroyed");
    Context& doomed = context_of(agent, context);
    retire_handle(context);
    agent.completion().destroy_context(doomed);
  });
}

halyard_status halyard_put(halyard_context context, void* target, const void* source, size_t bytes, int rank) {
  return put(context, target, source, bytes, rank, Buffer::kReleased);
}

halyard_status halyard_put_nbi(halyard_context context, void* target, const void* source, size_t bytes, int rank) {
  return put(context, target, source, bytes, rank, Buffer::kBorrowed);
}

halyard_status halyard_put_signal(halyard_context context, void* target, const void* source, size_t bytes,
                                  uint64_t* signal, uint64_t value, halyard_signal_op op, int rank) {
  return put_signal(context, target, source, bytes, signal, value, op, rank, Buffer::kReleased);
}

halyard_status halyard_put_signal_nbi(halyard_context context, void* target, const void* source, size_t bytes,
                                      uint64_t* signal, uint64_t value, halyard_signal_op op, int rank) {
  return put_signal(context, target, source, bytes, signal, value, op, rank, Buffer::kBorrowed);
}

halyard_status halyard_put_strided(halyard_context context, void* target, const void* source,
                                   const halyard_strides* strides, uint64_t* signal, uint64_t value,
                                   halyard_signal_op op, int rank) {
  return guarded([&] {
    Agent& agent = process().agent();
    const size_t extent = remote_extent(required(strides, "strides"));
    const Address address = checked_target(agent, target, source, extent);
    const Signal checked = signal ? checked_signal(agent, signal, value, op) : Signal();
    if (signal && overlaps(target, extent, signal)) {  // the signal is allowed to lie between two blocks
      for_each_block(*strides, [&](size_t, size_t remote) {
        if (overlaps(static_cast<std::byte*>(target) + remote, strides->block_bytes, signal)) fail_overlap(signal);
      });
    }
    const auto put_from = [&](const std::byte* blocks, const halyard_strides& shape) {
      agent.transfers().put_strided(context_of(agent, context), checked_rank(agent, rank), address, blocks, shape,
                                    signal ? &checked : nullptr);
      note_transfer(agent);
    };
    const auto* const first = static_cast<const std::byte*>(source);
    if (!meets_itself(agent, rank, target, extent, source, *strides)) return put_from(first, in_long_rows(*strides));
    Packed packed(*strides);
    std::byte* next = packed.bytes.data();
    for_each_block(*strides,
                   [&](size_t local, size_t) { next = std::copy_n(first + local, strides->block_bytes, next); });
    put_from(packed.bytes.data(), packed.strides);
  });
}

halyard_status halyard_get(halyard_context context, void* destination, const void* target, size_t bytes, int rank) {
  return get(context, destination, target, bytes, rank, Buffer::kReleased);
}

halyard_status halyard_get_nbi(halyard_context context, void* destination, const void* target, size_t bytes, int rank) {
  return get(context, destination, target, bytes, rank, Buffer::kBorrowed);
}

halyard_status halyard_get_strided(halyard_context context, void* destination, const void* target,
                                   const halyard_strides* strides, int rank) {
  return guarded([&] {
    Agent& agent = process().agent();
    Context& stream = context_of(agent, context);
    const size_t extent = remote_extent(required(strides, "strides"));
    const Address address = checked_target(agent, target, destination, extent);
    checked_rank(agent, rank);
    if (extent == 0) return;
    if (meets_itself(agent, rank, target, extent, destination, *strides))
      return get_by_a_copy(agent, stream, destination, address, *strides);
    agent.transfers().get_strided(stream, rank, address, static_cast<std::byte*>(destination), in_long_rows(*strides));
    note_transfer(agent);
  });
}

halyard_status halyard_atomic(halyard_context context, halyard_atomic_op op, void* word, size_t width, uint64_t operand,
                              uint64_t expected, void* fetched, int rank) {
  return atomic(context, op, word, width, operand, expected, fetched, rank, Buffer::kReleased);
}

halyard_status halyard_atomic_nbi(halyard_context context, halyard_atomic_op op, void* word, size_t width,
                                  uint64_t operand, uint64_t expected, void* fetched, int rank) {
  return atomic(context, op, word, width, operand, expected, fetched, rank, Buffer::kBorrowed);
}

halyard_status halyard_fence(halyard_context context) {
  return guarded([&] {
    Agent& agent = process().agent();
    context_of(agent, context).fence();
  });
}

halyard_status halyard_quiet(halyard_context context) {
  return guarded([&] {
    Agent& agent = process().agent();
    agent.completion().quiet(context_of(agent, context));
    note_transfer(agent);
  });
}

int halyard_private_quiet_at_once(halyard_context context) {
  bool may_wait = false;
  const int status = guarded([&] { may_wait = context_of(process().agent(), context).has_sent_frames(); });
  return status != HALYARD_OK ? status : may_wait ? -1 : halyard_quiet(context);
}

halyard_status halyard_quiet_ranks(halyard_context context, const int* ranks, size_t count) {
  return guarded([&] {
    Agent& agent = process().agent();
    const auto chosen = checked_ranks(agent, ranks, count);
    const auto is_chosen = [&](Rank rank) { return contains(chosen, rank); };
    Context& stream = context_of(agent, context);
    agent.completion().quiet_ranks(stream, is_chosen);
    stream.untouch_if(is_chosen);
    note_transfer(agent);
  });
}
