// Streams of any length, through slots in the reader's arena. A member writes one stream and reads another: on an edge
// of the tree both are with the same partner, and on the ring they are with the next member and the previous one.
#pragma once

#include "agent/agent.h"
#include "collective/arena.h"
#include "collective/thresholds.h"

namespace halyard {

class Pipe {
 public:
  static constexpr size_t kSlots = thresholds::kPipeSlots;

  // Another member, and where the memory of its pipe begins.
  struct End {
    Rank rank = kNoRank;
    Address memory;
  };

  static constexpr size_t memory_bytes(size_t slot_bytes) { return sizeof(Counters) + kSlots * slot_bytes; }

  // `memory` starts as zeros.
  Pipe(Agent& agent, Context& context, std::byte* memory, size_t slot_bytes, End writer, End reader)
      : agent_(agent), context_(context), memory_(memory), slot_bytes_(slot_bytes), writer_(writer), reader_(reader) {}

  // Each read must have the same length as its write.
  // If there is a `lender`, the puts are that context's, and borrow `data` until its next quiet.
  void write(ByteView data, AbortCheck abort_check, Context* lender = nullptr);
  void read(ByteSpan data, AbortCheck abort_check);
  // Reads one slot where it lies. `use` may change it.
  void read_in_place(size_t bytes, FunctionRef<void(ByteSpan)> use, AbortCheck abort_check);
  // Ends a call. Once it returns, nothing is on its way to this pipe's memory.
  void settle(AbortCheck abort_check);

 private:
  // The slots follow these.
  struct Counters {
    SignalCounter emptied;                     // how many slots the reader has given back
    std::array<SignalCounter, kSlots> filled;  // one for each slot, since puts land in any order
  };

  const Counters& counters() const { return *reinterpret_cast<const Counters*>(memory_); }
  void await(const SignalCounter& counter, uint64_t count, const End& from, AbortCheck abort_check);
  void give_back_slots();

  Agent& agent_;
  Context& context_;
  std::byte* const memory_;
  const size_t slot_bytes_;
  const End writer_;  // of what this member reads
  const End reader_;
  uint64_t written_ = 0;  // slots
  uint64_t read_ = 0;
  uint64_t given_back_ = 0;
};

}  // namespace halyard
