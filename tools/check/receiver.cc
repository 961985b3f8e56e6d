#include "check/receiver.h"

#include <algorithm>
#include <atomic>
#include <cstring>

namespace halyard::check {
namespace {

// Relaxed, so that only the library's own ordering is tested.
uint64_t take(uint64_t& word) {
  const std::atomic_ref atomic(word);
  return atomic.load(std::memory_order_relaxed) == 0 ? 0 : atomic.exchange(0, std::memory_order_relaxed);
}

size_t count_written(const std::byte* area, size_t bytes) {
  if (bytes == 0 || (area[0] == std::byte{0} && std::memcmp(area, area + 1, bytes - 1) == 0)) return 0;
  return bytes - std::count(area, area + bytes, std::byte{0});
}

}  // namespace

Receiver::Receiver(Epoch& epoch, size_t channel, ByteSpan fetched)
    : epoch_(epoch),
      recorder_(epoch.recorder),
      channel_(channel),
      sender_(epoch.channels.sender(channel)),
      words_(epoch.channels.words(channel)),
      fetched_(fetched) {
  expect(0);
}

halyard_condition Receiver::closed() const { return {&words_.closed, epoch_.round, HALYARD_GE, HALYARD_WORD_U64}; }

void Receiver::expect(uint64_t number) {
  const Batch& batch =
      batch_.emplace(epoch_.workload.seed, Batch::Name{epoch_.id, sender_, epoch_.channels.self(), number},
                     epoch_.workload.batch_bytes);
  seen_ = batch.entry(Entry::Kind::kSeen);
  seen_.expected = batch.signalled;
  const size_t words = batch.ordering == Ordering::kSignalled ? batch.pieces.size() : 1;
  const uint64_t least = batch.ordering == Ordering::kCounted ? batch.signalled : 1;
  for (size_t index = 0; index < words; ++index)
    awaited_.push_back({&words_.signals[number % 2][index], least, HALYARD_GE, HALYARD_WORD_U64});
}

void Receiver::read(size_t index) {
  if (batch_->ordering != Ordering::kSignalled) {
    if (batch_->ordering == Ordering::kRelayed) fetch_relayed();
    const std::byte* area = batch_->ordering == Ordering::kRelayed ? fetched_.data() : side();
    std::for_each(batch_->pieces.rbegin(), batch_->pieces.rend(), [&](const Piece& p) { read_piece(area, p); });
    return finish();
  }

  const uint64_t* signals = words_.signals[batch_->name.number % 2];
  const halyard_wait_options options{.size = sizeof options, .ranks = &sender_, .rank_count = 1};
  for (int met = 1; met;) {
    read_piece(side(), batch_->pieces[static_cast<const uint64_t*>(awaited_[index].word) - signals]);
    awaited_[index] = awaited_.back();
    awaited_.pop_back();
    if (awaited_.empty()) return finish();
    recorder_.call(ApiCall::test,
                   [&] { return halyard_test_any(awaited_.data(), awaited_.size(), &options, &met, &index); });
  }
}

void Receiver::read_piece(const std::byte* area, const Piece& piece) {
  seen_.wrong += batch_->count_wrong(area, piece);
  seen_.digest += Batch::digest(area, piece);
}

void Receiver::fetch_relayed() {
  int relay_area = epoch_.channels.incoming_relay(channel_);
  halyard_context context = HALYARD_DEFAULT_CONTEXT;
  for (const Piece& piece : batch_->pieces) {
    std::byte* destination = fetched_.data() + piece.offset;
    const std::byte* target = epoch_.channels.relay_area(channel_) + piece.offset;
    recorder_.call(ApiCall::get, [&] {
      if (piece.form == Piece::Form::kBlocking)
        return halyard_get(context, destination, target, piece.bytes, relay_area);
      if (piece.form == Piece::Form::kNonBlocking)
        return halyard_get_nbi(context, destination, target, piece.bytes, relay_area);
      const halyard_strides strides = strides_of(piece);
      return halyard_get_strided(context, destination, target, &strides, relay_area);
    });
  }
  recorder_.call(ApiCall::quiet, [&] { return halyard_quiet_ranks(context, &relay_area, 1); });
}

// Records the batch, wipes it, and gives the sender its buffer back.
void Receiver::finish() {
  const uint64_t number = batch_->name.number;
  for (uint64_t& word : words_.signals[number % 2]) seen_.signalled += take(word);
  for (uint64_t& word : words_.signals[(number + 1) % 2]) seen_.stale += take(word) == 0 ? 0 : sizeof word;
  seen_.stale += count_written(epoch_.channels.side(channel_, number + 1), wiped_bytes_);
  recorder_.note(seen_);

  wiped_bytes_ = batch_->ordering == Ordering::kRelayed ? 0 : batch_->bytes();
  std::memset(side(), 0, wiped_bytes_);
  awaited_.clear();
  expect(number + 1);
  recorder_.call(ApiCall::put, [&] {
    return halyard_put_signal(HALYARD_DEFAULT_CONTEXT, nullptr, nullptr, 0, &words_.released, 1, HALYARD_SIGNAL_ADD,
                              sender_);
  });
}

}  // namespace halyard::check
