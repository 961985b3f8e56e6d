#pragma once

#include <atomic>
#include <bit>
#include <map>
#include <vector>

#include "base/error.h"
#include "base/function_ref.h"
#include "base/ids.h"
#include "link/operation.h"

namespace halyard {

// A stream of operations that is fenced and completed apart from the others. Its atomics are relaxed, because a program
// whose threads share a context orders their calls itself.
class Context {
 public:
  Context(StreamId stream, Rank ranks) : stream_(stream), touched_((ranks + 63) / 64), lost_(touched_.size()) {}

  StreamId stream() const { return stream_; }
  // The number of fences so far. A receiver applies no operation before all those of earlier epochs.
  Epoch epoch() const { return epoch_.load(std::memory_order_relaxed); }
  void fence() { ++epoch_; }

  // A context that has never sent a frame has nothing to wait for in a quiet.
  bool has_sent_frames() const { return sent_frames_.load(std::memory_order_relaxed); }
  void note_frames() { sent_frames_.store(true, std::memory_order_relaxed); }

  bool has_cancelled_replies() const { return has_cancelled_.load(std::memory_order_relaxed); }

  // The set of ranks with operations that no call has yet completed, whose failures the next quiet reports.
  void touch(Rank rank) {
    if (!touched(rank)) touched_[rank / 64].fetch_or(bit(rank), std::memory_order_relaxed);
  }
  bool touched(Rank rank) const { return touched_[rank / 64].load(std::memory_order_relaxed) & bit(rank); }
  void untouch(Rank rank) { touched_[rank / 64].fetch_and(~bit(rank), std::memory_order_relaxed); }
  void untouch_if(FunctionRef<bool(Rank)> chosen) {
    for (size_t word = 0; word < touched_.size(); ++word)
      for (uint64_t left = touched_[word].load(std::memory_order_relaxed); left != 0; left &= left - 1)
        if (const auto rank = static_cast<Rank>(64 * word + std::countr_zero(left)); chosen(rank)) untouch(rank);
  }
  // Returns whether any rank had been used.
  bool untouch_all() {
    uint64_t any = 0;
    for (auto& word : touched_) {
      any |= word.load(std::memory_order_relaxed);
      word.store(0, std::memory_order_relaxed);
    }
    return any != 0;
  }

 private:
  friend class Completion;

  static uint64_t bit(Rank rank) { return uint64_t{1} << rank % 64; }

  // The set of ranks that failed while this context had unfinished operations with them. A quiet reads it without the
  // lock; the membership view orders that after the change.
  void note_lost(Rank rank) { lost_[rank / 64].fetch_or(bit(rank), std::memory_order_relaxed); }
  bool lost(Rank rank) const { return lost_[rank / 64].load(std::memory_order_relaxed) & bit(rank); }

  StreamId stream_;
  std::atomic<Epoch> epoch_{0};
  std::atomic<bool> sent_frames_{false};
  std::atomic<bool> has_cancelled_{false};
  std::vector<std::atomic<uint64_t>> touched_;
  std::vector<std::atomic<uint64_t>> lost_;

  // Completion uses the rest, with the lock of Progress held.
  // The living ranks whose replies a failed quiet has cancelled. No later quiet that covers such a rank may succeed, on
  // any thread, until the program has asked it to fill each of those destinations again.
  struct Cancelled {
    Error failure;
    std::map<const std::byte*, const std::byte*> unfilled;  // from the start of each to its end
  };
  std::map<Rank, Cancelled> cancelled_;
  bool destroyed_ = false;  // but its stream cannot be reused until its operations have finished
};

}  // namespace halyard
