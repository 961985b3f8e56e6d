// A process whose memory this one stores into directly: another on the same host, or itself.
#pragma once

#include <optional>
#include <system_error>

#include "base/card.h"
#include "base/threads.h"
#include "memory/copy_trial.h"
#include "memory/segment.h"
#include "memory/words.h"
#include "path/doorbell.h"

namespace halyard {

class Neighbour {
 public:
  Neighbour(Identity identity, const Fd& heap, uint32_t gate, uint64_t token)
      : identity_(identity),
        mapped_(std::in_place, heap),
        sleepers_(mapped_->sleepers()),
        gate_(mapped_->gate(gate)),
        token_(token),
        gate_index_(gate) {}
  // This process itself, where registered regions can be reached too.
  Neighbour(const Segment& own, const Regions& regions, uint64_t token)
      : own_regions_(&regions), sleepers_(own.sleepers()), gate_(own_gate_), token_(token) {}
  ~Neighbour() {
    while (burying_) std::this_thread::sleep_for(1ms);
  }

  Identity identity() const { return identity_; }
  Gate& gate() const { return gate_; }
  Sleepers& sleepers() const { return sleepers_; }
  CopyTrial& trial() { return trial_; }

  bool holds(Address address) const { return address.shareable() || own_regions_ || mapped_->holds(address); }
  std::byte* locate(Address address, uint64_t bytes) const {
    return own_regions_ ? own_regions_->locate(address, bytes) : mapped_->locate(address, bytes);
  }

  // Wakes the sleepers whose words may now hold what they wait for; and, if asked, those who wait for the agent.
  void wake(const Doorbell& doorbell, bool agent_too) const {
    if (sleepers_.any()) wake_some(doorbell, agent_too);
  }

  // It has failed. Closing our own gate tells any thread that is still inside that what it read is worthless.
  void abandon() {
    gate_.close();
    mapped_->abandon();
  }
  // Frees its memory, for its replacement's sake. Neither the watch nor the loop can spare the time.
  void bury() {
    burying_ = true;
    const auto work = [this] {
      while (gate_.occupied()) std::this_thread::sleep_for(1ms);  // or it would stay so for an owner that wakes up
      mapped_->release(gate_index_);
      burying_ = false;
    };
    try {
      start_thread("halyard-bury", work).detach();
    } catch (const std::system_error&) {
      burying_ = false;  // it is freed when the library ends
    }
  }

 private:
  [[gnu::noinline]] void wake_some(const Doorbell& doorbell, bool agent_too) const {
    const bool ring = sleepers_.wake([&](const Interest& interest) {
      if (interest.kind != Interest::Kind::kWord) return agent_too || interest.kind == Interest::Kind::kAnyWrite;
      const std::byte* word = locate(interest.address, width_of(interest.condition.type));
      return word && satisfies(peek_word(word, interest.condition.type), interest.condition);
    });
    if (ring) doorbell.ring(token_);
  }

  Gate own_gate_;
  Identity identity_;
  std::optional<Segment> mapped_;
  const Regions* own_regions_ = nullptr;
  Sleepers& sleepers_;
  Gate& gate_;
  uint64_t token_;
  CopyTrial trial_;
  uint32_t gate_index_ = 0;
  std::atomic<bool> burying_{false};
};

}  // namespace halyard
