#include "agent/transfers.h"

#include <cstring>

#include "agent/thresholds.h"
#include "base/sanitizer.h"

namespace halyard {
namespace {

static_assert(int{HALYARD_SIGNAL_SET} == HALYARD_ATOMIC_SET && int{HALYARD_SIGNAL_ADD} == HALYARD_ATOMIC_ADD &&
              HALYARD_ATOMIC_READ == Header::kLastOp);

Header write_header(Address target, const Signal* signal) {
  if (!signal) return {.kind = FrameKind::kWrite, .address = target.bits()};
  return {.kind = FrameKind::kWrite,
          .op = static_cast<uint8_t>(signal->op),
          .width = 8,
          .address = target.bits(),
          .word = signal->word.bits(),
          .operand = signal->value};
}

const Address* word_of(const Signal* signal) { return signal ? &signal->word : nullptr; }

std::byte* locate_in(const LocalPeer& peer, Address address, size_t bytes) {
  std::byte* found = peer.locate(address, bytes);
  if (!found)
    fail(HALYARD_MISMATCH, "a peer's heap is smaller than this one; give every rank the same HALYARD_HEAP_SIZE");
  return found;
}

// Calls `visit(offset, bytes)` for each slice of the `bytes` at `start`, until the peer's guard is closed. No slice
// ends within a word.
template <typename Visit>
void in_slices(const LocalPeer& peer, const std::byte* start, size_t bytes, const Visit& visit) {
  size_t at = 0;
  while (bytes - at > thresholds::kDirectCopySliceBytes) [[unlikely]] {
      const size_t slice = thresholds::kDirectCopySliceBytes - reinterpret_cast<uintptr_t>(start + at) % kCacheLine;
      visit(at, slice);
      if (!peer.writer_guard().is_open()) return;
      at += slice;
    }
  visit(at, bytes - at);
}

void copy_in_slices(const LocalPeer& peer, std::byte* to, ByteView from, bool stream = false) {
  in_slices(peer, to, from.size(), [&](size_t at, size_t bytes) {
    stream ? stream_whole_words(to + at, from.subspan(at, bytes)) : store_whole_words(to + at, from.subspan(at, bytes));
  });
}

// As `store_blocks`, until the peer's guard is closed.
void copy_blocks_in_slices(const LocalPeer& peer, std::byte* to, const std::byte* from, Blocks blocks) {
  // A block may touch a page of its own, which takes as long as copying one.
  const size_t per_slice = thresholds::kDirectCopySliceBytes / std::max(blocks.bytes, 4 * kKiB);
  for (size_t left = blocks.count; left != 0 && peer.writer_guard().is_open(); left -= blocks.count) {
    blocks.count = std::clamp<size_t>(per_slice, 1, left);
    per_slice != 0 ? store_blocks(to, from, blocks) : copy_in_slices(peer, to, {from, blocks.bytes});
    to += blocks.count * blocks.to_stride;
    from += blocks.count * blocks.from_stride;
  }
}

[[gnu::noinline]] void fill_holes(const LocalPeer& peer, const std::byte* start, size_t bytes) {
  peer.read_if_open([&] {
    in_slices(peer, start, bytes, [&](size_t at, size_t slice) { SharedData::fill_holes({start + at, slice}); });
  });
}

// Call this before entering the peer's writer guard.
std::byte* locate_for_writing(const LocalPeer& peer, Address address, size_t bytes) {
  std::byte* found = locate_in(peer, address, bytes);
  if (peer.is_sparse(found)) [[unlikely]]
    fill_holes(peer, found, bytes);
  return found;
}

// A closed guard may have cut the copy short.
void apply_signal(const LocalPeer& peer, std::byte* word, const Signal* signal) {
  if (signal && peer.writer_guard().is_open())
    update_word(word, 8, static_cast<halyard_atomic_op>(signal->op), signal->value, 0);
}

ByteView local_block(const std::byte* source, const halyard_strides& strides, size_t i, size_t j) {
  return {source + i * strides.local_stride[0] + j * strides.local_stride[1], strides.block_bytes};
}

size_t remote_offset(const halyard_strides& strides, size_t i, size_t j) {
  return i * strides.remote_stride[0] + j * strides.remote_stride[1];
}

void fill_holes_under_blocks(const LocalPeer& peer, const std::byte* target, const halyard_strides& strides) {
  for (size_t j = 0; j < strides.count[1]; ++j)
    for (size_t i = 0; i < strides.count[0]; ++i)
      fill_holes(peer, target + remote_offset(strides, i, j), strides.block_bytes);
}

}  // namespace

// Runs `access`, which must not throw, unless the peer's writer guard is closed.
template <typename Access>
void Transfers::inside_guard(LocalPeer& peer, const Access& access) {
  sanitizer::release_to_other_processes();
  WriterGuard& guard = peer.writer_guard();
  const WriterGuard::Entry entry = guard.enter();
  if (guard.is_open()) [[likely]]
    access();
  sanitizer::acquire_from_other_processes();
  guard.leave(entry);
  // Closing the guard cuts a long copy short, and comes before any replacement of the peer's pages. So `access` was
  // complete, and what it read is valid, if the guard is still open afterwards.
  std::atomic_thread_fence(std::memory_order_acquire);
  if (!guard.is_open()) await_verdict(peer.identity());
  // The guard stays open if the peer is this process itself, or was paused or cut off together with it.
  progress_.confirm_membership();
}

// A closed guard means that either the peer or this process has been declared failed, and the verdict is on its way.
void Transfers::await_verdict(Identity peer) {
  const auto throw_at_verdict = [&](Progress::Locked&) {
    view_.check(peer);
    return false;
  };
  for (;;) progress_.await({Activity::kVerdict, {&peer.rank, 1}}, throw_at_verdict);
}

// For an operation that goes as frames. A peer whose guard is closed may have cut its segment off already.
void Transfers::prepare_buffer(const void* buffer) {
  const LocalPeer* peer = routes_.note_buffer(buffer);
  if (peer && !peer->writer_guard().is_open()) await_verdict(peer->identity());
}

void Transfers::after_direct_put(LocalPeer& peer, const Signal* signal, size_t bytes) {
  // WaitQueue requires a full barrier between the writes and the wake-up. Updating a signal is one already.
  if (!signal) std::atomic_thread_fence(std::memory_order_seq_cst);
  peer.wake(progress_.doorbell(), false);
  core_.counters.direct_writes.add();
  core_.counters.direct_bytes.add(bytes);
}

void Transfers::put(Context& context, Rank rank, Address target, ByteView source, const Signal* signal, Buffer buffer) {
  core_.recorder.note_put(rank, target, source.size(), word_of(signal));
  context.touch(rank);
  LocalPeer* peer = routes_.route(context, rank, target, word_of(signal));
  if (!peer) return put_as_frames(context, rank, target, source, signal, buffer);
  std::byte* to = locate_for_writing(*peer, target, source.size());
  std::byte* word = signal ? locate_for_writing(*peer, signal->word, 8) : nullptr;
  inside_guard(*peer, [&] {
    const auto copy = [&](bool stream) { copy_in_slices(*peer, to, source, stream); };
    working_set_.store_outgrows_cache(to, source.size()) ? copy(true) : peer->trial().run(source.size(), copy, now);
    apply_signal(*peer, word, signal);
  });
  after_direct_put(*peer, signal, source.size());
}

Operation Transfers::framed_put(Address target, ByteView source, const Signal* signal, Buffer buffer) {
  return {.header = write_header(target, signal),
          .source = source,
          .copy = buffer != Buffer::kBorrowed,
          .at_once = buffer == Buffer::kCopied,
          .exceeds_cache = working_set_.frames_outgrow_cache(source.size())};
}

void Transfers::put_as_frames(Context& context, Rank rank, Address target, ByteView source, const Signal* signal,
                              Buffer buffer) {
  prepare_buffer(source.data());
  sender_.send(context, rank, framed_put(target, source, signal, buffer),
               buffer == Buffer::kReleased ? Until::kAdmitted : Until::kQueued);
}

// Within one host a shared system call showed no gain, and a put of several fragments would hold the lock too long.
bool Transfers::may_go_together(const BorrowedPut& put) const {
  return !same_machine(view_.endpoint(put.rank), core_.endpoint()) && put.source.size() <= kMaxPayload;
}

void Transfers::put_together(Context& context, std::span<const BorrowedPut> puts) {
  if (puts.empty()) return;
  Progress::Guard guard(progress_);
  const Time present = now();
  const auto submit = [&] {
    guard.complete_or_resign([&] {
      guard.network().submit(present);
      guard.after_sending(present);
    });
  };
  try {
    for (const auto& [rank, target, source, signal, step] : puts) {
      core_.recorder.note_put(rank, target, source.size(), &signal.word);
      context.touch(rank);
      Operation operation = framed_put(target, source, &signal, Buffer::kBorrowed);
      // TCP acknowledges two packets in a row with a packet of its own, and a peer that is a step ahead sends two. So
      // the two ends swap paths at every step, and each strip carries the acknowledgement of the last one on its path.
      operation.use_second_path = (step % 2 == 0) == (core_.self.rank < rank);
      sender_.prepare(guard, context, rank, operation);
      Connection& connection = guard.network().connection(rank);
      guard.complete_or_resign([&] { guard.network().add_to_batch(connection, context.stream(), operation, present); });
    }
  } catch (...) {
    submit();
    throw;
  }
  submit();
}

void Transfers::put_strided(Context& context, Rank rank, Address target, const std::byte* source,
                            const halyard_strides& strides, const Signal* signal) {
  if (strides.block_bytes == 0 || strides.count[0] == 0 || strides.count[1] == 0)
    return put(context, rank, {}, {}, signal, Buffer::kReleased);
  const size_t bytes = strides.block_bytes * strides.count[0] * strides.count[1];
  core_.recorder.note_put(rank, target, bytes, word_of(signal));
  context.touch(rank);
  LocalPeer* peer = routes_.route(context, rank, target, word_of(signal));
  if (!peer) return put_strided_as_frames(context, rank, target, source, strides, signal);

  const size_t extent = remote_offset(strides, strides.count[0] - 1, strides.count[1] - 1) + strides.block_bytes;
  std::byte* to = locate_in(*peer, target, extent);
  if (peer->is_sparse(to)) fill_holes_under_blocks(*peer, to, strides);
  std::byte* word = signal ? locate_for_writing(*peer, signal->word, 8) : nullptr;
  inside_guard(*peer, [&] {
    for (size_t j = 0; j < strides.count[1]; ++j)
      copy_blocks_in_slices(*peer, to + remote_offset(strides, 0, j), local_block(source, strides, 0, j).data(),
                            {strides.count[0], strides.block_bytes, strides.remote_stride[0], strides.local_stride[0]});
    apply_signal(*peer, word, signal);
  });
  after_direct_put(*peer, signal, bytes);
}

// Packs the blocks of each row into scatter frames. A block that would fill such a frame goes as a plain write.
void Transfers::put_strided_as_frames(Context& context, Rank rank, Address target, const std::byte* source,
                                      const halyard_strides& strides, const Signal* signal) {
  prepare_buffer(source);
  const size_t block = strides.block_bytes;
  const size_t blocks_per_frame = std::max<size_t>(1, thresholds::kScatterFrameBytes / block);
  const uint64_t began = view_.generation();
  Bytes packed;
  for (size_t j = 0; j < strides.count[1]; ++j) {
    for (size_t first = 0; first < strides.count[0]; first += blocks_per_frame) {
      const size_t end = std::min(first + blocks_per_frame, strides.count[0]);
      Operation operation{.header = write_header(target + remote_offset(strides, first, j), nullptr),
                          .source = local_block(source, strides, first, j),
                          .copy = true};
      if (end - first > 1) {
        packed.resize((end - first) * block);
        store_blocks(packed.data(), operation.source.data(), {end - first, block, block, strides.local_stride[0]});
        operation.header = {.kind = FrameKind::kScatter,
                            .address = operation.header.address,
                            .operand = block,
                            .extra = strides.remote_stride[0]};
        operation.source = packed;
      }
      sender_.send(context, rank, operation, Until::kAdmitted, began);
    }
  }
  if (signal)
    sender_.send(context, rank, {.header = write_header({}, signal), .ordered = true}, Until::kAdmitted, began);
}

// A call that waits for its reply leaves nothing for a quiet to report, unless it fails.
void Transfers::get(Context& context, Rank rank, Address target, ByteSpan destination, Buffer buffer) try {
  core_.recorder.note_get(rank, target, destination.size());
  if (buffer == Buffer::kBorrowed) context.touch(rank);
  if (LocalPeer* peer = routes_.route(context, rank, target)) {
    const ByteView from(locate_in(*peer, target, destination.size()), destination.size());
    return inside_guard(*peer, [&] { copy_in_slices(*peer, destination.data(), from); });
  }
  if (destination.empty()) return view_.check_rank(rank);
  prepare_buffer(destination.data());
  const uint64_t began = view_.generation();
  const bool blocking = buffer == Buffer::kReleased;
  const bool one_blocking_request = blocking && destination.size() <= kMaxPayload;
  for (size_t done = 0; done < destination.size(); done += kMaxPayload) {
    const ByteSpan part = destination.subspan(done, std::min<size_t>(kMaxPayload, destination.size() - done));
    sender_.send(context, rank,
                 {.header = {.kind = FrameKind::kGet, .address = (target + done).bits(), .operand = part.size()},
                  .destination = part,
                  .owner_thread = buffer == Buffer::kBorrowed ? this_owner_thread() : 0},
                 one_blocking_request ? Until::kAnswered : Until::kQueued);
  }
  if (blocking && !one_blocking_request) await_replies(context, rank, began);
} catch (...) {
  context.touch(rank);
  throw;
}

void Transfers::await_replies(Context& context, Rank rank, uint64_t began) try {
  if (context.has_sent_frames()) completion_.flush(context, rank);
  progress_.confirm_membership();
  view_.check_rank(rank);
  view_.check_since(began, [&](Rank failed) { return failed == rank; });
} catch (...) {
  context.touch(rank);
  throw;
}

void Transfers::atomic(Context& context, Rank rank, const Atomic& atomic, void* fetched, Buffer buffer) try {
  if (!fetched || buffer != Buffer::kReleased) context.touch(rank);
  core_.recorder.note_atomic(rank, atomic.word, atomic.width, atomic.op != HALYARD_ATOMIC_READ);
  if (atomic.op == HALYARD_ATOMIC_READ && rank == core_.self.rank) progress_.assist();
  if (LocalPeer* peer = routes_.route(context, rank, atomic.word)) {
    std::byte* word = locate_for_writing(*peer, atomic.word, atomic.width);
    uint64_t old = 0;
    inside_guard(*peer, [&] { old = update_word(word, atomic.width, atomic.op, atomic.operand, atomic.expected); });
    if (fetched) std::memcpy(fetched, &old, atomic.width);
    if (atomic.op != HALYARD_ATOMIC_READ) peer->wake(progress_.doorbell(), false);
    return core_.counters.direct_writes.add();
  }
  const Header header{.kind = FrameKind::kWrite,
                      .flags = fetched ? Header::kFetch : uint8_t{0},
                      .op = static_cast<uint8_t>(atomic.op),
                      .width = static_cast<uint8_t>(atomic.width),
                      .word = atomic.word.bits(),
                      .operand = atomic.operand,
                      .extra = atomic.expected};
  prepare_buffer(fetched);
  Operation operation{.header = header};
  if (fetched) operation.destination = {static_cast<std::byte*>(fetched), atomic.width};
  if (fetched && buffer == Buffer::kBorrowed) operation.owner_thread = this_owner_thread();
  sender_.send(context, rank, operation, fetched && buffer == Buffer::kReleased ? Until::kAnswered : Until::kQueued);
} catch (...) {
  context.touch(rank);
  throw;
}

}  // namespace halyard
