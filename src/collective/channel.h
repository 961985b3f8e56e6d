// One member's end of one edge of a group's tree. In each direction it carries one eager message for each collective
// call, and a stream of any length through a ring of slots.
#pragma once

#include "collective/arena.h"
#include "collective/closing_notice.h"
#include "collective/collective_call.h"
#include "collective/control_exchange.h"
#include "collective/thresholds.h"

namespace halyard {

struct EagerMessage {
  static constexpr size_t kMaxPayload = thresholds::kEagerPayloadBytes;

  ArgumentCheck argument_check;
  alignas(kCacheLine) std::array<std::byte, kMaxPayload> payload;
};

class Channel {
 public:
  static constexpr size_t kSlots = thresholds::kRingSlots;
  static constexpr size_t kSlotBytes = thresholds::kRingSlotBytes;

  // The memory in this process's arena that the partner writes to.
  struct ReceiveRing {
    SignalCounter emptied;                     // how many slots of the partner's ring the partner has read
    std::array<SignalCounter, kSlots> filled;  // one for each slot, since puts land in any order
    EagerMessage eager_message;
    alignas(kCacheLine) std::array<std::array<std::byte, kSlotBytes>, kSlots> slots;
  };

  Channel(Agent& agent, Context& context, Rank partner, ReceiveRing& ring)
      : agent_(agent), context_(context), partner_(partner), ring_(ring), notices_(partner) {}

  const Rank& partner() const { return partner_; }

  // Resets the channel, and sends the partner its addresses. The partner will increment `eager_count` with each eager
  // message.
  void send_addresses(ControlExchange& control, const Arena& arena, const SignalCounter& eager_count);
  void receive_addresses(ControlExchange& control);

  // Sends an eager message. The caller guarantees that the partner has read the previous one.
  void post(const EagerMessage& eager_message, size_t payload_bytes);
  const EagerMessage& eager_message() const { return ring_.eager_message; }

  // Each read must have the same length as the partner's matching write.
  void write(ByteView data, AbortCheck abort_check);
  void read(ByteSpan data, AbortCheck abort_check);

  // The call by which the partner has left the group for good, if that is known. All its writes have then landed.
  const std::optional<CollectiveCall>& departure() const { return departure_; }
  // Looks for that, and returns whether it has just been found.
  bool find_departure(bool finalize_counts);
  // The two calls for addresses make the first two steps of their opening.
  ClosingNotices& notices() { return notices_; }

 private:
  struct Addresses {
    Address ring;
    Address eager_count;
  };

  void await(const SignalCounter& counter, uint64_t count, AbortCheck abort_check);
  void put(Address target, ByteView data, Address counter);
  // The address in the partner's ring that corresponds to `field` in this one.
  Address remote_address(const void* field) const;

  Agent& agent_;
  Context& context_;
  const Rank partner_;
  ReceiveRing& ring_;
  Addresses remote_;
  ClosingNotices notices_;
  std::optional<CollectiveCall> departure_;
  uint64_t written_ = 0;  // slots
  uint64_t read_ = 0;
};

}  // namespace halyard
