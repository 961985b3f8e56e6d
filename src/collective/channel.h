// This member's end of one edge of a group's tree. It carries, each way, one short letter for each collective call,
// and a stream of any length through a few slots.
#pragma once

#include "collective/arena.h"
#include "collective/collective_call.h"
#include "collective/control_exchange.h"

namespace halyard {

struct EagerMessage {
  // Longer data needs a round of its own for the argument check, which at this length adds little to the whole.
  static constexpr size_t kMaxPayload = 64 * kKiB;

  ArgumentCheck argument_check;
  alignas(kCacheLine) std::array<std::byte, kMaxPayload> payload;
};

class Channel {
 public:
  static constexpr size_t kSlots = 4;
  static constexpr size_t kSlotBytes = 64 * kKiB;

  // What the partner writes to, in the arena.
  struct ReceiveRing {
    SignalCounter emptied;                     // slots of the partner's own dock
    std::array<SignalCounter, kSlots> filled;  // one for each slot, since puts land in any order
    EagerMessage eager_message;
    alignas(kCacheLine) std::array<std::array<std::byte, kSlotBytes>, kSlots> slots;
  };

  Channel(Agent& agent, Context& context, Rank partner, ReceiveRing& ring)
      : agent_(agent), context_(context), partner_(partner), ring_(ring) {}

  const Rank& partner() const { return partner_; }

  // Starts afresh. The partner is to count its letters in `eager_count`.
  void send_addresses(ControlExchange& control, const Arena& arena, const SignalCounter& eager_count);
  void receive_addresses(ControlExchange& control);

  // The caller knows that the partner has read the previous one.
  void post(const EagerMessage& eager_message, size_t payload_bytes);
  const EagerMessage& eager_message() const { return ring_.eager_message; }

  // Each read is as long as the write that it answers.
  void write(ByteView data, AbortCheck abort_check);
  void read(ByteSpan data, AbortCheck abort_check);
  // Returns when the partner has read everything. Nothing more is then on its way to the dock.
  void flush(AbortCheck abort_check) { await(ring_.emptied, written_, abort_check); }

 private:
  struct Addresses {
    Address ring;
    Address eager_count;
  };

  void await(const SignalCounter& counter, uint64_t count, AbortCheck abort_check);
  void put(Address target, ByteView data, Address counter);
  // The place in the partner's dock that matches `field` in this one.
  Address remote_address(const void* field) const;

  Agent& agent_;
  Context& context_;
  const Rank partner_;
  ReceiveRing& ring_;
  Addresses remote_;
  uint64_t written_ = 0;  // slots
  uint64_t read_ = 0;
};

}  // namespace halyard
