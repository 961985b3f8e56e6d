// This member's end of one edge of a group's tree. It carries, each way, one short letter for each collective call,
// and a stream of any length through a few slots.
#pragma once

#include "collective/arena.h"
#include "collective/call.h"
#include "collective/meeting.h"

namespace halyard {

struct Letter {
  static constexpr size_t kMaxPayload = 3 * kKiB;

  Ballot ballot;
  alignas(kCacheLine) std::array<std::byte, kMaxPayload> payload;
};

class Lane {
 public:
  static constexpr size_t kSlots = 4;
  static constexpr size_t kSlotBytes = 64 * kKiB;

  // What the partner writes to, in the arena.
  struct Dock {
    Tally emptied;                     // slots of the partner's own dock
    std::array<Tally, kSlots> filled;  // one for each slot, since puts land in any order
    Letter letter;
    alignas(kCacheLine) std::array<std::array<std::byte, kSlotBytes>, kSlots> slots;
  };

  Lane(Agent& agent, Context& context, Rank partner, Dock& dock)
      : agent_(agent), context_(context), partner_(partner), dock_(dock) {}

  const Rank& partner() const { return partner_; }

  // Starts afresh. The partner is to count its letters in `letters`.
  void offer(Meeting& meeting, const Arena& arena, const Tally& letters);
  void accept(Meeting& meeting);

  // The caller knows that the partner has read the previous one.
  void post(const Letter& letter, size_t payload_bytes);
  const Letter& letter() const { return dock_.letter; }

  // Each read is as long as the write that it answers.
  void write(ByteView data, Concern concern);
  void read(ByteSpan data, Concern concern);
  // Returns when the partner has read everything. Nothing more is then on its way to the dock.
  void flush(Concern concern) { await(dock_.emptied, written_, concern); }

 private:
  struct Offer {
    Address dock;
    Address letters;
  };

  void await(const Tally& tally, uint64_t count, Concern concern);
  void put(Address target, ByteView data, Address tally);
  // The place in the partner's dock that matches `field` in this one.
  Address mirror(const void* field) const;

  Agent& agent_;
  Context& context_;
  const Rank partner_;
  Dock& dock_;
  Offer theirs_;
  uint64_t written_ = 0;  // slots
  uint64_t read_ = 0;
};

}  // namespace halyard
