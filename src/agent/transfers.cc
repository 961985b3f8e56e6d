// Puts, gets and atomics. Each is either done at once in a neighbour's memory, or handed to a link.
#include <cstring>

#include "agent/agent.h"
#include "base/sanitizer.h"

namespace halyard {
namespace {

// A stream that has queued this many operations makes its caller wait. So does one for which failed quiets have copied
// this much, or a caller that kept on putting could use up all memory.
constexpr size_t kMaxQueued = 256;
constexpr size_t kMaxKeptBytes = 64 * kMiB;

bool can_queue(const Stream& stream) { return stream.queue.size() <= kMaxQueued && stream.kept_bytes <= kMaxKeptBytes; }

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

std::byte* place(const LocalPeer& local_peer, Address address, size_t bytes) {
  std::byte* found = local_peer.locate(address, bytes);
  if (!found)
    fail(HALYARD_MISMATCH, "a peer's heap is smaller than this one; give every rank the same HALYARD_HEAP_SIZE");
  return found;
}

void raise(std::byte* word, const Signal* signal) {
  if (signal) update_word(word, 8, static_cast<halyard_atomic_op>(signal->op), signal->value, 0);
}

size_t remote_extent(const halyard_strides& strides) {
  return (strides.count[0] - 1) * strides.remote_stride[0] + (strides.count[1] - 1) * strides.remote_stride[1] +
         strides.block_bytes;
}

}  // namespace

// The neighbour to store into, or null if the operation must go as frames.
inline LocalPeer* Agent::route(Context& context, Rank rank, Address target, const Signal* signal) {
  const auto is_in = [&](const auto& memory) {
    return memory.holds(target) && (!signal || memory.holds(signal->word));
  };
  context.touch(rank);
  const Peer& peer = peers_[rank];
  LocalPeer* local_peer = peer.local_peer.load(std::memory_order_acquire);  // pairs with the store in on_granted
  // If either flag is being set just now, the gate or the program's own ordering covers for it.
  const bool usual = peer.nearby.load(std::memory_order_relaxed) && is_in(segment_);
  if (!usual || !local_peer || peer.barred.load(std::memory_order_relaxed) ||
      peer.framed.load(std::memory_order_relaxed)) [[unlikely]]
    local_peer = usual || rank == self_.rank ? route_slowly(context, rank) : nullptr;
  return local_peer && is_in(*local_peer) ? local_peer : nullptr;  // a peer need not have an annex because this one has
}

LocalPeer* Agent::route_slowly(Context& context, Rank rank) {
  if (rank == self_.rank) return check_not_evicted(), &own_;
  Peer& peer = peers_[rank];
  check([&](Rank failed) { return failed == rank; });
  if (!peer.local_peer) reach({&rank, 1}, true);

  std::unique_lock lock(loop_.lock());
  const Connection* connection = network_->find(rank);
  const Stream* stream = connection ? connection->link().send_queue().find(context.stream()) : nullptr;
  if (!connection || !connection->link().unfinished()) peer.framed = false;
  if (stream && stream->unfinished != 0 && stream->oldest_epoch != context.epoch()) {  // frames from before a fence
    lock.unlock();
    settle_with(context, rank);
    lock.lock();
  }
  check([&](Rank failed) { return failed == rank; });
  return peer.nearby ? peer.local_peer.load() : nullptr;
}

// `access` must not throw.
template <typename Access>
void Agent::visit(LocalPeer& local_peer, const Access& access) {
  sanitizer::release_to_other_processes();
  WriterGuard& writer_guard = local_peer.writer_guard();
  const WriterGuard::Entry place = writer_guard.enter();
  if (writer_guard.is_open()) [[likely]]
    access();
  sanitizer::acquire_from_other_processes();
  writer_guard.leave(place);
  std::atomic_thread_fence(std::memory_order_acquire);  // what was read is good only if Neighbour::abandon came later
  if (!writer_guard.is_open()) await_failure_of(local_peer.identity());
}

void Agent::after_put(LocalPeer& local_peer, const Signal* signal, size_t bytes) {
  // The writes must come before the look for sleepers. Updating a signal has seen to that already.
  if (!signal) std::atomic_thread_fence(std::memory_order_seq_cst);
  local_peer.wake(loop_.doorbell(), false);
  counters_.direct_writes.add();
  counters_.direct_bytes.add(bytes);
}

void Agent::put(Context& context, Rank rank, Address target, ByteView source, const Signal* signal, Buffer buffer) {
  recorder_.note_put(rank, target, source.size(), signal ? &signal->word : nullptr);
  LocalPeer* local_peer = route(context, rank, target, signal);
  if (!local_peer) return put_as_frames(context, rank, target, source, signal, buffer);
  std::byte* to = place(*local_peer, target, source.size());
  std::byte* word = signal ? place(*local_peer, signal->word, 8) : nullptr;
  visit(*local_peer, [&] {
    const auto copy = [&](bool stream) { stream ? stream_whole_words(to, source) : store_whole_words(to, source); };
    working_set_.store_outgrows_cache(to, source.size()) ? copy(true)
                                                         : local_peer->trial().run(source.size(), copy, now);
    raise(word, signal);
  });
  after_put(*local_peer, signal, source.size());
}

Operation Agent::framed_put(Address target, ByteView source, const Signal* signal, Buffer buffer) {
  return {.header = write_header(target, signal),
          .source = source,
          .copy = buffer != Buffer::kBorrowed,
          .at_once = buffer == Buffer::kCopied,
          .crowded = working_set_.frames_outgrow_cache(source.size())};
}

void Agent::put_as_frames(Context& context, Rank rank, Address target, ByteView source, const Signal* signal,
                          Buffer buffer) {
  send(context, rank, framed_put(target, source, signal, buffer),
       buffer == Buffer::kReleased ? Until::kAdmitted : Until::kAccepted);
}

// On one host a salvo gains nothing that shows, and a put of several fragments would keep the lock for too long.
bool Agent::may_go_together(const BorrowedPut& put) const {
  return host_of(put.rank) != host_of(self_.rank) && put.source.size() <= kMaxPayload;
}

void Agent::put_together(Context& context, std::span<const BorrowedPut> puts) {
  if (puts.empty()) return;
  const std::lock_guard lock(loop_.lock());
  const Time present = now();
  const auto submit = [&] {
    network_->submit(present);
    after_sending(present);
  };
  try {
    for (const auto& [rank, target, source, signal] : puts) {
      recorder_.note_put(rank, target, source.size(), &signal.word);
      context.touch(rank);
      Operation operation = framed_put(target, source, &signal, Buffer::kBorrowed);
      before_sending(context, rank, operation);
      network_->load(rank, context.stream(), operation, present);
    }
  } catch (...) {
    submit();
    throw;
  }
  submit();
}

void Agent::put_strided(Context& context, Rank rank, Address target, const std::byte* source,
                        const halyard_strides& strides, const Signal* signal) {
  const size_t block = strides.block_bytes;
  if (block == 0 || strides.count[0] == 0 || strides.count[1] == 0)
    return put(context, rank, {}, {}, signal, Buffer::kReleased);
  const auto local = [&](size_t i, size_t j) {
    return ByteView(source + i * strides.local_stride[0] + j * strides.local_stride[1], block);
  };
  const auto remote = [&](size_t i, size_t j) { return i * strides.remote_stride[0] + j * strides.remote_stride[1]; };

  recorder_.note_put(rank, target, block * strides.count[0] * strides.count[1], signal ? &signal->word : nullptr);
  if (LocalPeer* local_peer = route(context, rank, target, signal)) {
    std::byte* to = place(*local_peer, target, remote_extent(strides));
    std::byte* word = signal ? place(*local_peer, signal->word, 8) : nullptr;
    visit(*local_peer, [&] {
      for (size_t j = 0; j < strides.count[1]; ++j)
        for (size_t i = 0; i < strides.count[0]; ++i) store_whole_words(to + remote(i, j), local(i, j));
      raise(word, signal);
    });
    return after_put(*local_peer, signal, block * strides.count[0] * strides.count[1]);
  }

  // Small blocks are packed into scatters, a row at a time. A block that fills one goes as a plain write.
  const size_t batch = std::max<size_t>(1, 64 * kKiB / block);
  const uint64_t began = generation();
  Bytes packed;
  for (size_t j = 0; j < strides.count[1]; ++j) {
    for (size_t first = 0; first < strides.count[0]; first += batch) {
      const size_t end = std::min(first + batch, strides.count[0]);
      Operation operation{
          .header = write_header(target + remote(first, j), nullptr), .source = local(first, j), .copy = true};
      if (end - first > 1) {
        packed.resize((end - first) * block);
        for (size_t i = first; i < end; ++i) std::memcpy(&packed[(i - first) * block], local(i, j).data(), block);
        operation.header = {.kind = FrameKind::kScatter,
                            .address = operation.header.address,
                            .operand = block,
                            .extra = strides.remote_stride[0]};
        operation.source = packed;
      }
      send(context, rank, operation, Until::kAdmitted, began);
    }
  }
  if (signal) send(context, rank, {.header = write_header({}, signal), .ordered = true}, Until::kAdmitted, began);
}

void Agent::get(Context& context, Rank rank, Address target, ByteSpan destination, Buffer buffer) {
  recorder_.note_get(rank, target, destination.size());
  if (LocalPeer* local_peer = route(context, rank, target)) {
    const ByteView from(place(*local_peer, target, destination.size()), destination.size());
    return visit(*local_peer, [&] { store_whole_words(destination.data(), from); });
  }
  if (destination.empty()) return check([&](Rank each) { return each == rank; });
  const uint64_t began = generation();
  const bool blocking = buffer == Buffer::kReleased;
  const bool awaited = blocking && destination.size() <= kMaxPayload;  // one request
  for (size_t done = 0; done < destination.size(); done += kMaxPayload) {
    const ByteSpan part = destination.subspan(done, std::min<size_t>(kMaxPayload, destination.size() - done));
    send(context, rank,
         {.header = {.kind = FrameKind::kGet, .address = (target + done).bits(), .operand = part.size()},
          .destination = part,
          .owner_thread = buffer == Buffer::kBorrowed ? this_lender() : 0},
         awaited ? Until::kAnswered : Until::kAccepted);
  }
  if (blocking && !awaited) await_replies(context, rank, began);
}

void Agent::await_replies(Context& context, Rank rank, uint64_t began) {
  if (context.has_sent_frames()) settle_with(context, rank);
  const auto is_target = [&](Rank each) { return each == rank; };
  check(is_target);
  check_since(began, is_target);
}

void Agent::atomic(Context& context, Rank rank, const Atomic& atomic, void* fetched, Buffer buffer) {
  recorder_.note_atomic(rank, atomic.word, atomic.width, atomic.op != HALYARD_ATOMIC_READ);
  if (LocalPeer* local_peer = route(context, rank, atomic.word)) {
    std::byte* word = place(*local_peer, atomic.word, atomic.width);
    uint64_t old = 0;
    visit(*local_peer, [&] { old = update_word(word, atomic.width, atomic.op, atomic.operand, atomic.expected); });
    if (fetched) std::memcpy(fetched, &old, atomic.width);
    if (atomic.op != HALYARD_ATOMIC_READ) local_peer->wake(loop_.doorbell(), false);
    return counters_.direct_writes.add();
  }
  const Header header{.kind = FrameKind::kWrite,
                      .flags = fetched ? Header::kFetch : uint8_t{0},
                      .op = static_cast<uint8_t>(atomic.op),
                      .width = static_cast<uint8_t>(atomic.width),
                      .word = atomic.word.bits(),
                      .operand = atomic.operand,
                      .extra = atomic.expected};
  Operation operation{.header = header};
  if (fetched) operation.destination = {static_cast<std::byte*>(fetched), atomic.width};
  if (fetched && buffer == Buffer::kBorrowed) operation.owner_thread = this_lender();
  send(context, rank, operation, fetched && buffer == Buffer::kReleased ? Until::kAnswered : Until::kAccepted);
}

void Agent::send(Context& context, Rank rank, Operation operation, Until until, std::optional<uint64_t> began) {
  std::unique_lock lock(loop_.lock());
  before_sending(context, rank, operation, began);
  issue(lock, network_->connection(rank), context.stream(), operation, until);
}

void Agent::before_sending(Context& context, Rank rank, Operation& operation, std::optional<uint64_t> began) {
  Peer& peer = peers_[rank];
  if (peer.barred.load(std::memory_order_relaxed)) check([&](Rank failed) { return failed == rank; });
  if (began) check_since(*began, [&](Rank failed) { return failed == rank; });
  peer.framed.store(true, std::memory_order_relaxed);
  context.note_frames();
  operation.epoch = context.epoch();
}

void Agent::after_sending(Time present) {
  if (network_->take_urgent()) loop_.on_needed(present);
  loop_.attend(present, network_->due());
}

void Agent::issue(std::unique_lock<FairLock>& lock, Connection& connection, StreamId stream, const Operation& operation,
                  Until until) {
  const Time present = now();
  const OperationId operation_id = connection.issue(stream, operation, present);
  network_->used(connection);
  after_sending(present);

  const SendQueue& send_queue = connection.link().send_queue();
  if (until != Until::kAnswered) {
    if (send_queue.admitted(stream, operation_id) || (until == Until::kAccepted && can_queue(*send_queue.find(stream))))
      return;
    counters_.window_stalls.add();
  }
  const Identity peer = connection.peer();
  lock.unlock();
  await({until == Until::kAnswered ? Activity::kReply : Activity::kWindow, {&peer.rank, 1}}, [&] {
    view_.check(peer);  // and so the connection is still there
    return until == Until::kAnswered ? send_queue.answered(stream, operation_id)
                                     : send_queue.admitted(stream, operation_id);
  });
}

}  // namespace halyard
