#include "status/wait_recorder.h"

#include <unistd.h>

#include <algorithm>

#include "memory/words.h"

namespace halyard {
namespace {

bool try_lock(WaitSlot& slot, uint64_t version) {
  return slot.version.compare_exchange_strong(version, WaitSlot::next(version, WaitSlot::kBusy));
}

bool same_wait(const WaitRecord& a, const WaitRecord& b) {
  return a.activity == b.activity && a.pointer == b.pointer && a.value == b.value && a.compare == b.compare;
}

}  // namespace

void WaitRecorder::show() {
  if (slot_ && shown_first_ == first_rank()) return;
  shown_first_ = first_rank();
  WaitRecord record = describe();
  if (slot_) {
    record.since = slot_->record.load().since;
    mark(WaitSlot::kBusy);
  }
  if (!slot_) resume(record);
  if (!slot_) claim();
  if (slot_) write(record, WaitSlot::kWaiting);
}

void WaitRecorder::note_unsatisfied() {
  unsatisfied_ = true;
  if (!slot_ && latest_ >= recorder_.next_poll_.load(std::memory_order_relaxed)) {
    recorder_.next_poll_.store(latest_ + thresholds::kShowFailedTestEvery, std::memory_order_relaxed);
    show();
  }
  if (!slot_) return;
  WaitRecord record = slot_->record.load();
  record.try_ended_at = latest_;
  mark(WaitSlot::kBusy);
  write(record, WaitSlot::kBetweenTries);
  recorder_.between_tries_ |= bit(*std::exchange(slot_, nullptr));
}

// Unsatisfied tries are not added to the event ring, or a program that retries in a loop would overwrite its history.
void WaitRecorder::end() {
  if (unsatisfied_) return;
  if (!slot_ && recorder_.between_tries_.load(std::memory_order_relaxed) != 0) {
    WaitRecord record = describe();
    resume(record);
  }
  Time since = began_;
  if (slot_) {
    since = slot_->record.load().since;
    mark(WaitSlot::kFree);
  }
  const Time until = began_ == kNever ? recorder_.latest_time() : latest_;
  if (until <= since) return;
  const Address word = conditions_.empty() ? Address() : regions_.find(conditions_[0].word, 1).value_or(Address());
  const Rank peer = reason_.ranks.size() == 1 ? first_rank() : kNoRank;
  recorder_.note({since, word, static_cast<uint64_t>((until - since).count()), peer, reason_.activity});
  if (until - since < thresholds::kLongEvent) return;
  const uint64_t step = recorder_.page_.step_under_way.get(&Span::step);
  recorder_.note_span({since, until - since, until - since, step, Span::Kind::kWait, reason_.activity, peer});
}

Rank WaitRecorder::first_rank() const { return reason_.ranks.empty() ? kNoRank : reason_.ranks.front(); }

WaitRecord WaitRecorder::describe() const {
  WaitRecord record{.activity = reason_.activity,
                    .awaited = reason_.awaited,
                    .object = reason_.object,
                    .since = began_,
                    .began = began_,
                    .thread = static_cast<uint64_t>(gettid())};
  if (reason_.ranks.size() <= WaitRecord::kMaxRanks && first_rank() != kNoRank) {
    record.rank_count = reason_.ranks.size();
    std::ranges::copy(reason_.ranks, record.ranks.begin());
  }
  if (conditions_.empty()) return record;

  const auto [lowest, highest] = std::ranges::minmax(conditions_, {}, &halyard_condition::word);
  record.words = conditions_.size();
  record.compare = lowest.compare;
  record.type = lowest.type;
  record.has_timeout = reason_.has_timeout;
  record.word = regions_.find(lowest.word, 1).value_or(Address());
  record.last_word = regions_.find(highest.word, 1).value_or(Address());
  record.pointer = reinterpret_cast<uintptr_t>(lowest.word);
  record.value = lowest.value;
  record.seen = peek_word(lowest.word, lowest.type);
  return record;
}

// Reuses the slot of an earlier try at the same wait, and frees the slots of waits that were never retried.
void WaitRecorder::resume(WaitRecord& record) {
  const Time present = recorder_.latest_time();
  for (uint32_t bits = recorder_.between_tries_.load(); bits != 0 && !slot_; bits &= bits - 1) {
    WaitSlot& slot = recorder_.page_.waits[std::countr_zero(bits)];
    const uint64_t version = slot.version.load();
    if (WaitSlot::state_of(version) != WaitSlot::kBetweenTries) continue;
    const WaitRecord earlier = slot.record.load();
    const bool stale = present - earlier.try_ended_at > thresholds::kLongestRetryGap;
    if (!(stale || same_wait(earlier, record)) || !try_lock(slot, version)) continue;
    recorder_.between_tries_ &= ~bit(slot);
    if (stale) {
      slot.version = WaitSlot::next(slot.version, WaitSlot::kFree);
      continue;
    }
    slot_ = &slot;
    // A program may test a word only to read it, so polling counts as one wait only while the word is unchanged.
    if (record.activity != Activity::kPoll || record.seen == earlier.seen) record.since = earlier.since;
  }
}

// If no slot is free, this takes one that is between tries, so a program that polls many words cannot use them all up.
void WaitRecorder::claim() {
  for (const WaitSlot::State wanted : {WaitSlot::kFree, WaitSlot::kBetweenTries}) {
    for (WaitSlot& slot : recorder_.page_.waits) {
      const uint64_t version = slot.version.load();
      if (WaitSlot::state_of(version) != wanted || !try_lock(slot, version)) continue;
      if (wanted == WaitSlot::kBetweenTries) recorder_.between_tries_ &= ~bit(slot);
      slot_ = &slot;
      return;
    }
  }
}

void WaitRecorder::write(const WaitRecord& record, WaitSlot::State state) {
  std::atomic_thread_fence(std::memory_order_release);  // a tool that sees any of the record sees kBusy afterwards
  slot_->record.store(record);
  mark(state);
}

void WaitRecorder::mark(WaitSlot::State state) {
  const uint64_t version = slot_->version.load(std::memory_order_relaxed);
  slot_->version.store(WaitSlot::next(version, state), std::memory_order_release);  // pairs with a tool's first load
}

}  // namespace halyard
