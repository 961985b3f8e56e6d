// A process whose memory this one stores into directly: another on the same host, or itself.
#pragma once

#include <optional>
#include <system_error>

#include "base/endpoint.h"
#include "base/threads.h"
#include "memory/copy_trial.h"
#include "memory/segment.h"
#include "memory/words.h"
#include "path/doorbell.h"

namespace halyard {

class LocalPeer {
 public:
  LocalPeer(Identity identity, const Fd& heap, uint32_t writer_guard, uint64_t token)
      : identity_(identity),
        mapped_(std::in_place, heap),
        wait_queue_(mapped_->wait_queue()),
        writer_guard_(mapped_->writer_guard(writer_guard)),
        token_(token),
        guard_index_(writer_guard) {}
  // This process itself, where registered regions can be reached too.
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

  // Wakes the sleepers whose words may now hold what they wait for; and, if asked, those who wait for the agent.
  void wake(const Doorbell& doorbell, bool agent_too) const {
    if (wait_queue_.any()) wake_some(doorbell, agent_too);
  }

  // It has failed. Closing our own gate tells any thread that is still inside that what it read is worthless.
  void detach() {
    writer_guard_.close();
    mapped_->detach();
  }
  // Frees its memory, for its replacement's sake. Neither the watch nor the loop can spare the time.
  void release_in_background() {
    releasing_ = true;
    const auto work = [this] {
      while (writer_guard_.occupied())
        std::this_thread::sleep_for(1ms);  // or it would stay so for an owner that wakes up
      mapped_->release(guard_index_);
      releasing_ = false;
    };
    try {
      start_thread("halyard-bury", work).detach();
    } catch (const std::system_error&) {
      releasing_ = false;  // it is freed when the library ends
    }
  }

 private:
  [[gnu::noinline]] void wake_some(const Doorbell& doorbell, bool agent_too) const {
    const bool ring = wait_queue_.wake([&](const WakeCondition& interest) {
      if (interest.kind != WakeCondition::Kind::kWord)
        return agent_too || interest.kind == WakeCondition::Kind::kAnyWrite;
      const std::byte* word = locate(interest.address, width_of(interest.condition.type));
      return word && satisfies(peek_word(word, interest.condition.type), interest.condition);
    });
    if (ring) doorbell.ring(token_);
  }

  WriterGuard own_guard_;
  Identity identity_;
  std::optional<Segment> mapped_;
  const Regions* own_regions_ = nullptr;
  WaitQueue& wait_queue_;
  WriterGuard& writer_guard_;
  uint64_t token_;
  CopyTrial trial_;
  uint32_t guard_index_ = 0;
  std::atomic<bool> releasing_{false};
};

}  // namespace halyard
