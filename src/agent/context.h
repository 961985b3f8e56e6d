#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "base/error.h"
#include "base/function_ref.h"
#include "base/ids.h"
#include "link/operation.h"

namespace halyard {

// The C library's name for a thread would not do, since it passes to the next one.
inline OwnerThread this_lender() {
  static std::atomic<OwnerThread> lenders{0};
  [[gnu::tls_model("initial-exec")]] static thread_local const OwnerThread own = ++lenders;
  return own;
}

// A stream of operations that is fenced and completed apart from the others.
class Context {
 public:
  Context(StreamId stream, Rank ranks) : stream_(stream), touched_((ranks + 63) / 64) {}

  StreamId stream() const { return stream_; }
  Epoch epoch() const {
    return epoch_.load(std::memory_order_relaxed);
  }  // the program orders its fences and puts itself
  void fence() { ++epoch_; }

  // Whether it has ever used a link. One that has not has nothing to wait for in a quiet.
  bool has_sent_frames() const { return sent_frames_.load(std::memory_order_relaxed); }
  void note_frames() { sent_frames_.store(true, std::memory_order_relaxed); }

  // The ranks used since the last quiet, whose failures the next one reports.
  void touch(Rank rank) {
    if (!touched(rank)) touched_[rank / 64].fetch_or(bit(rank), std::memory_order_relaxed);
  }
  bool touched(Rank rank) const { return touched_[rank / 64].load(std::memory_order_relaxed) & bit(rank); }
  void untouch(Rank rank) { touched_[rank / 64].fetch_and(~bit(rank), std::memory_order_relaxed); }
  void untouch_all() {
    for (auto& word : touched_) word.store(0, std::memory_order_relaxed);
  }

  // The agent's lock guards these three.
  std::vector<Rank> lost;  // those that failed while it had operations unfinished with them
  // The failures for which a thread's replies from a living rank were disowned, until that thread has been told.
  std::map<std::pair<OwnerThread, Rank>, Error> disowned;
  bool destroyed = false;  // with operations still under way, which keep its stream from being used again

 private:
  static uint64_t bit(Rank rank) { return uint64_t{1} << rank % 64; }

  StreamId stream_;
  std::atomic<Epoch> epoch_{0};
  std::atomic<bool> sent_frames_{false};
  std::vector<std::atomic<uint64_t>> touched_;
};

}  // namespace halyard
