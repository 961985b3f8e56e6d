// A process whose memory this one stores into directly: another on the same host, or itself.
#pragma once

#include <mutex>
#include <optional>
#include <system_error>

#include "base/endpoint.h"
#include "base/threads.h"
#include "memory/copy_trial.h"
#include "memory/segment.h"
#include "memory/thresholds.h"
#include "memory/words.h"
#include "path/doorbell.h"

namespace halyard {

class LocalPeer {
 public:
  LocalPeer(Identity identity, const Fd& segment_file, uint32_t writer_guard, uint64_t token,
            const MappingHandle& own_handle)
      : identity_(identity),
        mapped_(std::in_place, segment_file),
        wait_queue_(mapped_->wait_queue()),
        writer_guard_(mapped_->writer_guard(writer_guard)),
        token_(token),
        sparse_data_(mapped_->sparse_data()),
        guard_index_(writer_guard),
        own_handle_(&own_handle) {
    writer_guard_.set_mapped_at(mapped_->start());
  }
  // This process itself, all of whose registered regions can be reached.
  LocalPeer(const Segment& own, const Regions& regions, uint64_t token)
      : own_regions_(&regions), wait_queue_(own.wait_queue()), writer_guard_(own_guard_), token_(token) {}
  ~LocalPeer() {
    while (releasing_) std::this_thread::sleep_for(1ms);
  }

  Identity identity() const { return identity_; }
  WriterGuard& writer_guard() const { return writer_guard_; }
  WaitQueue& wait_queue() const { return wait_queue_; }
  CopyTrial& trial() { return trial_; }

  bool holds(Address address) const { return address.shareable() || own_regions_ || mapped_->holds(address); }
  std::byte* locate(Address address, uint64_t bytes) const {
    return own_regions_ ? own_regions_->locate(address, bytes) : mapped_->locate(address, bytes);
  }
  bool contains(const void* pointer) const { return mapped_->contains(pointer); }

  // See Segment::sparse_data.
  bool is_sparse(const std::byte* located) const {
    return reinterpret_cast<uintptr_t>(located) - reinterpret_cast<uintptr_t>(sparse_data_.data()) <
           sparse_data_.size();
  }

  // Wakes the peer's threads whose words may now hold what they wait for. After a poll of this process's own network,
  // it also wakes those that wait for an acknowledgement or a message.
  void wake(const Doorbell& doorbell, bool after_poll) const {
    if (wait_queue_.any()) wake_some(doorbell, after_poll);
  }

  // Whether `wake` has anything to do after a write. The caller is inside the writer guard.
  bool has_sleeper_to_wake() const { return wait_queue_.any() && has_due_sleeper(); }

  // For what must be read from the peer's memory outside its writer guard. Once that is closed, `read` is not run.
  template <typename Read>
  void read_if_open(const Read& read) const {
    ++readers_;  // sequentially consistent, as in WriterGuard
    if (writer_guard_.is_open()) read();
    --readers_;
  }

  // These two need the lock of Progress. The first returns false if the peer may not be given to the program.
  bool allow_pointers() {
    writer_guard_.note_pointer();
    return writer_guard_.is_open();
  }

  // For a peer that has failed. Closing the guard stops the library's threads, within a slice of a copy.
  void detach() {
    writer_guard_.close();
    if (writer_guard_.has_pointer()) cover();
  }
  // Whether a thread of the library may be touching the peer's memory.
  bool is_in_use() const { return writer_guard_.occupied() || readers_ != 0; }

  // After `detach`: frees the peer's addresses and pages. That can take seconds, so it
  // has a thread.
  void release_in_background() {
    releasing_ = true;
    // The thread must not end before it is detached. If the process exited just then, the thread sanitizer would report
    // it as leaked.
    const std::lock_guard starting(release_start_);
    const auto work = [this] {
      { const std::lock_guard detached(release_start_); }
      // The release swaps the mapping of the writer guards for a private copy. A thread still inside the guard would
      // then record its exit in that copy, and a peer that was only paused would see the shared guard occupied for
      // ever.
      for (; is_in_use(); std::this_thread::sleep_for(thresholds::kGuardPollPeriod))
        if (writer_guard_.is_cut_off() && !writer_guard_.is_unmapped()) cover();
      if (!writer_guard_.has_pointer()) writer_guard_.note_unmapped();
      mapped_->release(guard_index_);
      releasing_ = false;
    };
    try {
      start_thread("halyard-release", work).detach();
    } catch (const std::exception&) {
      releasing_ = false;  // the pages are then freed at halyard_finalize
    }
  }

 private:
  // Puts zeros in the place of the peer's memory, where the threads that it has blocked can go on.
  void cover() {
    if (!mapped_->detach()) return;
    writer_guard_.note_unmapped();
    mapped_->unblock(*own_handle_);
  }

  bool is_due(const WakeCondition& wake_on, bool after_poll) const {
    if (wake_on.kind != WakeCondition::Kind::kWord) return after_poll || wake_on.kind == WakeCondition::Kind::kAnyWrite;
    const std::byte* word = locate(wake_on.address, width_of(wake_on.condition.type));
    return word && satisfies(peek_word(word, wake_on.condition.type), wake_on.condition);
  }
  [[gnu::noinline]] bool has_due_sleeper() const {
    bool found = false;
    (void)wait_queue_.wake([&](const WakeCondition& wake_on) { return found |= is_due(wake_on, false), false; });
    return found;
  }
  [[gnu::noinline]] void wake_some(const Doorbell& doorbell, bool after_poll) const {
    read_if_open([&] {
      if (wait_queue_.wake([&](const WakeCondition& wake_on) { return is_due(wake_on, after_poll); }))
        doorbell.ring(token_);
    });
  }

  WriterGuard own_guard_;
  Identity identity_;
  std::optional<Segment> mapped_;
  const Regions* own_regions_ = nullptr;
  WaitQueue& wait_queue_;
  WriterGuard& writer_guard_;
  uint64_t token_;
  ByteSpan sparse_data_;
  CopyTrial trial_;
  uint32_t guard_index_ = 0;
  const MappingHandle* own_handle_ = nullptr;
  mutable std::atomic<int> readers_{0};
  std::atomic<bool> releasing_{false};
  std::mutex release_start_;
};

}  // namespace halyard
