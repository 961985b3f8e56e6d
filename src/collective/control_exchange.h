// An exchange of control messages among a group's members, for set-up. It needs no remote addresses.
//
// The messages' tag is the subject, so a message from an earlier attempt is never taken for part of this exchange. All
// members must send and receive in the same order.
#pragma once

#include "collective/long_wait.h"
#include "collective/members.h"

namespace halyard {

class ControlExchange {
 public:
  // Connects to the parent and children in the tree. `abort_check` must throw when a member fails. The
  // arguments must outlive the exchange.
  ControlExchange(Agent& agent, const Members& members, uint64_t subject, AbortCheck abort_check,
                  Activity activity = Activity::kSetUp, std::optional<LongWaitCheck> long_wait_check = {});
  ControlExchange(const ControlExchange&) = delete;
  ~ControlExchange();

  // The maximum of these over the members is a number that no other exchange is likely to come to.
  uint64_t propose_nonce() const;

  // The final barrier joins ranks that do not depend on each other, so it evicts no peer that it cannot reach at once.
  void connect(std::span<const Rank> ranks, Need need = Need::kOwn) {
    const ContactGrace grace = activity_ == Activity::kFinalize ? ContactGrace::kPatient : ContactGrace::kPrompt;
    agent_.routes().connect(ranks, abort_check_, grace, need);
  }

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
  const AbortCheck abort_check_;
  const std::optional<LongWaitCheck> long_wait_check_;
  const Activity activity_;
  const uint64_t tag_;
  const std::optional<Rank> parent_;
  const std::vector<Rank> children_;
  Identity awaited_;
  bool receiving_ = false;  // stays true if a receive throws
};

}  // namespace halyard
