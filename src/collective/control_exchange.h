// An exchange of control messages among a group's members, for set-up and recovery. It needs no remote addresses.
//
// The messages' tag is a hash of the subject and of the members' incarnations. So a message from an earlier attempt, or
// from or to an earlier incarnation, is never taken for part of this exchange. All members must send and receive in the
// same order.
#pragma once

#include "collective/incarnations.h"

namespace halyard {

class ControlExchange {
 public:
  // Connects to the parent and children in the tree. `abort_check` must throw when one of `incarnations` fails. The
  // arguments must outlive the exchange.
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

  // These are all-reduces: each returns once every member has called it, with the same result everywhere.
  void sync();
  void sum(std::span<uint64_t> values);
  void maximum(std::span<uint64_t> values, Time deadline = kNever);
  // The member that the latest receive waited for.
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
  bool receiving_ = false;  // stays true if a receive throws
};

}  // namespace halyard
