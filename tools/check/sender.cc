#include "check/sender.h"

#include <cstring>

namespace halyard::check {

halyard_strides strides_of(const Piece& piece) {
  size_t count[2] = {1, 1};
  size_t block = piece.bytes;
  size_t axis = 0;
  for (const size_t factor : {2, 3, 2, 5, 2, 7, 4, 4}) {
    if (block == 0 || block % factor != 0) continue;
    block /= factor;
    count[axis++ % 2] *= factor;
  }
  return {block, {count[0], count[1]}, {block * count[1], block}, {block * count[1], block}};
}

Sender::Sender(Epoch& epoch, size_t channel, SenderResources& resources)
    : epoch_(epoch),
      recorder_(epoch.recorder),
      resources_(resources),
      context_(resources.context),
      channel_(channel),
      receiver_(epoch.channels.receiver(channel)),
      words_(epoch.channels.words(channel)),
      random_{epoch.workload.seed, epoch.id, static_cast<uint64_t>(receiver_), channel} {}

void Sender::send_batch() {
  quiet(receiver_);  // takes back the source buffers of the last batch
  const Batch batch(epoch_.workload.seed, {epoch_.id, epoch_.channels.self(), receiver_, sent_},
                    epoch_.workload.batch_bytes);
  batch.fill(resources_.source.get());
  Entry entry = batch.entry(Entry::Kind::kIssued);
  entry.signalled = batch.signalled;
  for (const Piece& piece : batch.pieces) entry.digest += Batch::digest(resources_.source.get(), piece);
  recorder_.note(entry);

  std::byte* target = epoch_.channels.side(channel_, sent_);
  uint64_t* signals = words_.signals[sent_ % 2];
  switch (batch.ordering) {
    case Ordering::kSignalled:
      for (const Piece& piece : batch.pieces)
        put(piece, target, receiver_, {signals++, piece.signal, static_cast<halyard_signal_op>(random_.below(2))});
      break;
    case Ordering::kCounted:
      for (const Piece& piece : batch.pieces)
        put(piece, target, receiver_, {signals, piece.signal, HALYARD_SIGNAL_ADD});
      break;
    case Ordering::kFenced:
      send_fenced(batch, target, signals);
      break;
    case Ordering::kRelayed:
      send_relayed(batch, signals);
      break;
  }
  add_to_pool(batch.pooled);
  if (random_.below(8) == 0) fetch_and_add();
  ++sent_;
  busy_ = true;
}

// The first fence keeps decoys from landing on the data. The second keeps the flag behind the data and an atomic.
void Sender::send_fenced(const Batch& batch, std::byte* target, uint64_t* signals) {
  for (const Piece& piece : batch.pieces) {
    if (random_.below(4) != 0) continue;
    recorder_.call(ApiCall::put, [&] {
      return halyard_put_nbi(context_, target + piece.offset, resources_.decoy, piece.bytes, receiver_);
    });
  }
  fence();
  for (const Piece& piece : batch.pieces) put(piece, target, receiver_, {});
  const uint64_t flag = batch.pieces.front().signal;
  add(&signals[1], batch.signalled - flag);
  fence();
  if (random_.below(2) == 0)
    signal({signals, flag});
  else
    add(signals, flag);
}

void Sender::send_relayed(const Batch& batch, uint64_t* signals) {
  const int relay_area = epoch_.channels.outgoing_relay(channel_);
  for (const Piece& piece : batch.pieces) put(piece, epoch_.channels.relay_area(channel_), relay_area, {});
  if (random_.below(2) == 0)
    quiet(relay_area);
  else
    recorder_.call(ApiCall::quiet, [&] { return halyard_quiet(context_); });
  signal({signals, batch.signalled});
}

// Signals and both forms of atomic all update the pool, from several senders and over every kind of path.
void Sender::add_to_pool(uint64_t amount) {
  uint64_t* pool = &epoch_.channels.shared().pools[epoch_.round % 2];
  switch (random_.below(3)) {
    case 0:
      return signal({pool, amount, HALYARD_SIGNAL_ADD});
    case 1:
      return add(pool, amount);
    default:
      recorder_.call(ApiCall::atomic, [&] {
        return halyard_atomic_nbi(context_, HALYARD_ATOMIC_ADD, pool, 8, amount, 0, &resources_.fetched, receiver_);
      });
  }
}

void Sender::fetch_and_add() {
  Entry entry{.epoch = epoch_.id,
              .pooled = random_.between(1, UINT32_MAX),
              .sender = static_cast<uint32_t>(epoch_.channels.self()),
              .receiver = static_cast<uint32_t>(receiver_),
              .kind = Entry::Kind::kFetched};
  const bool swap = random_.below(2) == 0;
  recorder_.call(ApiCall::atomic, [&] {
    return halyard_atomic(context_, swap ? HALYARD_ATOMIC_COMPARE_SWAP : HALYARD_ATOMIC_ADD, &words_.fetch_counter, 8,
                          entry.pooled + (swap ? fetch_counter_ : 0), fetch_counter_, &entry.signalled, receiver_);
  });
  fetch_counter_ += entry.pooled;
  recorder_.note(entry);
}

halyard_condition Sender::released() const { return {&words_.released, sent_, HALYARD_GE, HALYARD_WORD_U64}; }

void Sender::close() {
  signal({&words_.closed, epoch_.round});
  quiet(receiver_);
}

// No two puts in a row carry the same bytes, so a copy that is taken up again later changes the target.
void Sender::flood(UnixTime until) {
  const size_t bytes = epoch_.workload.batch_bytes;
  const Bytes sources[2] = {Bytes(bytes, std::byte{0x55}), Bytes(bytes, std::byte{0xaa})};
  for (size_t count = 0; unix_now() < until; ++count) {
    recorder_.call(ApiCall::put, [&] {
      return halyard_put(context_, epoch_.channels.spill(channel_), sources[count % 2].data(), bytes, receiver_);
    });
  }
}

void Sender::put(const Piece& piece, std::byte* target, int rank, const Signal& signal) {
  std::byte* source = resources_.source.get() + piece.offset;
  target += piece.offset;
  const bool blocking = piece.form != Piece::Form::kNonBlocking;
  recorder_.call(ApiCall::put, [&] {
    if (piece.form == Piece::Form::kStrided) {
      const halyard_strides strides = strides_of(piece);
      return halyard_put_strided(context_, target, source, &strides, signal.word, signal.value, signal.op, rank);
    }
    if (!signal.word) return (blocking ? halyard_put : halyard_put_nbi)(context_, target, source, piece.bytes, rank);
    return (blocking ? halyard_put_signal : halyard_put_signal_nbi)(context_, target, source, piece.bytes, signal.word,
                                                                    signal.value, signal.op, rank);
  });
  if (blocking) std::memset(source, 0xee, piece.bytes);  // a retransmit must not come from here
}

void Sender::signal(const Signal& signal) {
  recorder_.call(ApiCall::put, [&] {
    return halyard_put_signal(context_, nullptr, nullptr, 0, signal.word, signal.value, signal.op, receiver_);
  });
}

void Sender::add(uint64_t* word, uint64_t amount) {
  recorder_.call(ApiCall::atomic,
                 [&] { return halyard_atomic(context_, HALYARD_ATOMIC_ADD, word, 8, amount, 0, nullptr, receiver_); });
}

void Sender::fence() {
  recorder_.call(ApiCall::fence, [&] { return halyard_fence(context_); });
}

void Sender::quiet(int rank) {
  recorder_.call(ApiCall::quiet, [&] { return halyard_quiet_ranks(context_, &rank, 1); });
}

}  // namespace halyard::check
