// A conversation among a group's members, by message, for setting up and recovering. It needs no shared addresses.
//
// Its tag names the subject and the roster, so what was said at an earlier attempt, or by or to an earlier
// incarnation, is never mistaken for part of this one. Everyone must say and hear things in the same order.
#pragma once

#include "collective/incarnations.h"

namespace halyard {

class ControlExchange {
 public:
  // `abort_check` must throw when the roster fails. The references outlive the meeting. It opens the tree's paths.
  ControlExchange(Agent& agent, const Members& members, const Incarnations& incarnations, uint64_t subject,
                  AbortCheck abort_check, Activity activity = Activity::kSetUp);
  ControlExchange(const ControlExchange&) = delete;
  ~ControlExchange();

  void connect(std::span<const Rank> ranks) { agent_.routes().connect(ranks, abort_check_); }

  template <typename T>
  void send_value(Rank rank, const T& value) {
    send(rank, bytes_of(value));
  }
  template <typename T>
  T receive_value(Rank rank) {
    T value;
    receive(rank, writable_bytes_of(value), abort_check_, kNever);
    return value;
  }

  // Each returns once every member has called it, with the same result everywhere.
  void sync();
  void sum(std::span<uint64_t> values);
  void maximum(std::span<uint64_t> values, Time deadline = kNever);
  // The member that it last waited for.
  Identity awaited() const { return awaited_; }

 private:
  void fold(std::span<uint64_t> values, Time deadline, uint64_t (*combine)(uint64_t, uint64_t));
  void send(Rank rank, ByteView body);
  void receive(Rank rank, ByteSpan body, AbortCheck abort_check, Time deadline);

  Agent& agent_;
  const Incarnations& incarnations_;
  const AbortCheck abort_check_;
  const Activity activity_;
  const uint64_t tag_;
  const std::optional<Rank> parent_;
  const std::vector<Rank> children_;
  Identity awaited_;
  bool receiving_ = false;  // still so after a wait that threw
};

}  // namespace halyard
