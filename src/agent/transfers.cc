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

size_t remote_extent(const halyard_strides& strides) {
  return remote_offset(strides, strides.count[0] - 1, strides.count[1] - 1) + strides.block_bytes;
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

// WaitQueue requires a full barrier between the writes and the wake-up, which updating a word is already.
template <typename Access>
void Transfers::write_directly(LocalPeer& peer, size_t bytes, bool updates_word, const Access& access) {
  bool must_wake = false;
  inside_guard(peer, [&] {
    access();
    if (!updates_word) std::atomic_thread_fence(std::memory_order_seq_cst);
    must_wake = peer.has_sleeper_to_wake();
  });
  if (must_wake) peer.wake(progress_.doorbell(), false);
  core_.recorder.count_direct_write(bytes);
}

// A closed guard means that either the peer or this process has been declared failed, and the verdict is on its way.
void Transfers::await_verdict(Identity peer) {
  const auto throw_at_verdict = [&](Progress::Locked&) {
    view_.check_rank(peer.rank);
    return false;
  };
  for (;;) progress_.await({Activity::kVerdict, {&peer.rank, 1}}, throw_at_verdict);
}

// For an operation that goes as frames. A peer whose guard is closed may have cut its segment off already.
void Transfers::prepare_buffer(const void* buffer) {
  const LocalPeer* peer = routes_.note_buffer(buffer);
  if (peer && !peer->writer_guard().is_open()) await_verdict(peer->identity());
}

void Transfers::put(Context& context, Rank rank, Address target, ByteView source, const Signal* signal, Buffer buffer) {
  core_.recorder.note_put(rank, target, source.size(), word_of(signal));
  context.touch(rank);
  LocalPeer* peer = routes_.route(context, rank, target, word_of(signal));
  if (!peer) {
    const Signal copy = signal ? *signal : Signal();  // so that a direct put's can stay in registers
    return put_as_frames(context, rank, target, source, signal ? &copy : nullptr, buffer);
  }
  std::byte* to = locate_for_writing(*peer, target, source.size());
  std::byte* word = signal ? locate_for_writing(*peer, signal->word, 8) : nullptr;
  write_directly(*peer, source.size(), signal, [&] {
    const auto copy = [&](bool stream) { copy_in_slices(*peer, to, source, stream); };
    working_set_.store_outgrows_cache(to, source.size()) ? copy(true) : peer->trial().run(source.size(), copy, now);
    apply_signal(*peer, word, signal);
  });
}

struct Transfers::DirectPost {
  LocalPeer* peer;
  std::byte* word;
  uint64_t value;
  WriterGuard::Entry entry;
  bool must_wake;
};

void Transfers::post(Context& context, std::span<const Post> posts, ByteView message) {
  HALYARD_ASSERT(posts.size() <= kMostPosts);
  std::array<DirectPost, kMostPosts> direct;
  size_t count = 0;
  std::exception_ptr failure;
  for (const auto& [rank, word, value] : posts) {
    context.touch(rank);
    if (LocalPeer* peer = message.size() < thresholds::kLeastTimedCopyBytes ? routes_.ready_peer(rank) : nullptr) {
      direct[count++] = {peer, locate_in(*peer, word, sizeof value + message.size()), value, {}, false};
      continue;
    }
    try {
      const Signal signal{word, value, HALYARD_SIGNAL_SET};
      put(context, rank, word + sizeof value, message, &signal, Buffer::kCopied);
    } catch (const Error& error) {
      if (error.status() != HALYARD_PEER_FAILED) throw;
      failure = std::current_exception();
    }
  }
  if (count != 0) post_directly(std::span(direct).first(count), message);
  if (failure) std::rethrow_exception(failure);
}

// As `write_directly`, but inside all the guards at once. No locked instruction then comes between the stores, so their
// cache lines are fetched together.
void Transfers::post_directly(std::span<DirectPost> posts, ByteView message) {
  sanitizer::release_to_other_processes();
  for (DirectPost& post : posts) post.entry = post.peer->writer_guard().enter();
  for (const DirectPost& post : posts) {
    if (!post.peer->writer_guard().is_open()) continue;
    store_whole_words(post.word + sizeof post.value, message);
    store_whole_words(post.word, bytes_of(post.value));
  }
  std::atomic_thread_fence(std::memory_order_seq_cst);
  for (DirectPost& post : posts) {
    post.must_wake = post.peer->writer_guard().is_open() && post.peer->has_sleeper_to_wake();
    post.peer->writer_guard().leave(post.entry);
  }
  sanitizer::acquire_from_other_processes();
  for (const DirectPost& post : posts) {
    if (post.must_wake) post.peer->wake(progress_.doorbell(), false);
    core_.recorder.count_direct_write(message.size());
  }
  for (const DirectPost& post : posts)
    if (!post.peer->writer_guard().is_open()) await_verdict(post.peer->identity());
  progress_.confirm_membership();
}

Operation Transfers::framed_put(Address target, ByteView source, const Signal* signal, Buffer buffer) {
  return {.header = write_header(target, signal),
          .source = source,
          .copy = buffer == Buffer::kReleased || buffer == Buffer::kCopied,
          .at_once = buffer == Buffer::kCopied,
          .is_still = buffer == Buffer::kStill,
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
      Operation operation = framed_put(target, source, &signal, Buffer::kStill);
      // TCP acknowledges two packets in a row with a packet of its own, and a peer that is a step ahead sends two. So
      // the two ends swap paths at every step, and each strip carries the acknowledgement of the last one on its path.
      operation.use_second_path = (step % 2 == 0) == (core_.self.rank < rank);
      operation.header.flags |= Header::kInTurn;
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

  std::byte* to = locate_in(*peer, target, remote_extent(strides));
  if (peer->is_sparse(to)) fill_holes_under_blocks(*peer, to, strides);
  std::byte* word = signal ? locate_for_writing(*peer, signal->word, 8) : nullptr;
  write_directly(*peer, bytes, signal, [&] {
    for (size_t j = 0; j < strides.count[1]; ++j)
      copy_blocks_in_slices(*peer, to + remote_offset(strides, 0, j), local_block(source, strides, 0, j).data(),
                            {strides.count[0], strides.block_bytes, strides.remote_stride[0], strides.local_stride[0]});
    apply_signal(*peer, word, signal);
  });
}

// Packs the blocks of each row into scatter frames. A block that would fill such a frame goes as a plain write.
void Transfers::put_strided_as_frames(Context& context, Rank rank, Address target, const std::byte* source,
                                      const halyard_strides& strides, const Signal* signal) {
  prepare_buffer(source);
  const size_t block = strides.block_bytes;
  const size_t blocks_per_frame = std::max<size_t>(1, thresholds::kScatterFrameBytes / block);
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
      sender_.send(context, rank, operation, Until::kAdmitted);
    }
  }
  if (signal) sender_.send(context, rank, {.header = write_header({}, signal), .ordered = true}, Until::kAdmitted);
}

// A call that waits for its reply leaves nothing for a quiet to report, unless it fails.
void Transfers::get(Context& context, Rank rank, Address target, ByteSpan destination, Buffer buffer) try {
  core_.recorder.note_get(rank, target, destination.size());
  if (buffer == Buffer::kBorrowed) context.touch(rank);
  if (context.has_cancelled_replies()) [[unlikely]]
    completion_.note_refill(context, rank, destination);
  if (LocalPeer* peer = routes_.route(context, rank, target)) {
    const ByteView from(locate_in(*peer, target, destination.size()), destination.size());
    return inside_guard(*peer, [&] { copy_in_slices(*peer, destination.data(), from); });
  }
  if (destination.empty()) return view_.check_rank(rank);
  prepare_buffer(destination.data());
  const bool blocking = buffer == Buffer::kReleased;
  const bool one_blocking_request = blocking && destination.size() <= kMaxPayload;
  request(context, rank, target, destination, buffer, one_blocking_request ? Until::kAnswered : Until::kQueued);
  if (blocking && !one_blocking_request) await_replies(context, rank);
} catch (...) {
  context.touch(rank);
  throw;
}

void Transfers::request(Context& context, Rank rank, Address target, ByteSpan destination, Buffer buffer, Until until) {
  for (size_t done = 0; done < destination.size(); done += kMaxPayload) {
    const ByteSpan part = destination.subspan(done, std::min<size_t>(kMaxPayload, destination.size() - done));
    sender_.send(context, rank,
                 {.header = {.kind = FrameKind::kGet, .address = (target + done).bits(), .operand = part.size()},
                  .destination = part,
                  .cancel_tag = buffer == Buffer::kBorrowed},
                 until);
  }
}

void Transfers::get_strided(Context& context, Rank rank, Address target, std::byte* destination,
                            const halyard_strides& strides) try {
  core_.recorder.note_get(rank, target, strides.block_bytes * strides.count[0] * strides.count[1]);
  LocalPeer* peer = routes_.route(context, rank, target);
  for (size_t j = 0; context.has_cancelled_replies() && j < strides.count[1]; ++j)
    for (size_t i = 0; i < strides.count[0]; ++i)
      completion_.note_refill(context, rank, local_block(destination, strides, i, j));
  if (!peer) return get_strided_as_frames(context, rank, target, destination, strides);
  const std::byte* from = locate_in(*peer, target, remote_extent(strides));
  inside_guard(*peer, [&] {
    for (size_t j = 0; j < strides.count[1]; ++j)
      copy_blocks_in_slices(*peer, destination + j * strides.local_stride[1], from + remote_offset(strides, 0, j),
                            {strides.count[0], strides.block_bytes, strides.local_stride[0], strides.remote_stride[0]});
  });
} catch (...) {
  context.touch(rank);
  throw;
}

// The target packs the blocks of each row into its replies. A block that would nearly fill one goes as a plain get.
void Transfers::get_strided_as_frames(Context& context, Rank rank, Address target, std::byte* destination,
                                      const halyard_strides& strides) {
  prepare_buffer(destination);
  const size_t block = strides.block_bytes;
  const size_t row_bytes = block * strides.count[0];
  const size_t blocks_per_frame = std::max<size_t>(1, kMaxGather / block);
  const bool unpacks = blocks_per_frame > 1 && strides.local_stride[0] != block;
  const auto packed = std::make_unique_for_overwrite<std::byte[]>(unpacks ? row_bytes * strides.count[1] : 0);
  for (size_t j = 0; j < strides.count[1]; ++j) {
    for (size_t first = 0; first < strides.count[0]; first += blocks_per_frame) {
      const Address from = target + remote_offset(strides, first, j);
      const ByteSpan part(unpacks ? &packed[j * row_bytes + first * block]
                                  : destination + first * strides.local_stride[0] + j * strides.local_stride[1],
                          std::min(blocks_per_frame, strides.count[0] - first) * block);
      const Header gather{.kind = FrameKind::kGet,
                          .address = from.bits(),
                          .word = block,
                          .operand = part.size(),
                          .extra = strides.remote_stride[0]};
      part.size() == block ? request(context, rank, from, part, Buffer::kReleased, Until::kQueued)
                           : sender_.send(context, rank, {.header = gather, .destination = part}, Until::kQueued);
    }
  }
  await_replies(context, rank);
  for (size_t j = 0; unpacks && j < strides.count[1]; ++j)
    store_blocks(destination + j * strides.local_stride[1], &packed[j * row_bytes],
                 {strides.count[0], block, strides.local_stride[0], block});
}

void Transfers::await_replies(Context& context, Rank rank) {
  completion_.flush(context, rank);
  progress_.confirm_membership();
  view_.check_rank(rank);
}

void Transfers::atomic(Context& context, Rank rank, const Atomic& atomic, void* fetched, Buffer buffer) try {
  if (!fetched || buffer != Buffer::kReleased) context.touch(rank);
  core_.recorder.note_atomic(rank, atomic.word, atomic.width, atomic.op != HALYARD_ATOMIC_READ);
  if (atomic.op == HALYARD_ATOMIC_READ && rank == core_.self.rank) progress_.assist();
  if (LocalPeer* peer = routes_.route(context, rank, atomic.word)) {
    std::byte* word = locate_for_writing(*peer, atomic.word, atomic.width);
    uint64_t old = 0;
    write_directly(*peer, 0, true,
                   [&] { old = update_word(word, atomic.width, atomic.op, atomic.operand, atomic.expected); });
    if (fetched) std::memcpy(fetched, &old, atomic.width);
    return;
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
  if (fetched && context.has_cancelled_replies()) completion_.note_refill(context, rank, operation.destination);
  operation.cancel_tag = fetched && buffer == Buffer::kBorrowed;
  sender_.send(context, rank, operation, fetched && buffer == Buffer::kReleased ? Until::kAnswered : Until::kQueued);
} catch (...) {
  context.touch(rank);
  throw;
}

}  // namespace halyard
