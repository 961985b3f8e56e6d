// One member's end of one edge between two members. In each direction it carries one eager message for each round, and
// on the tree a stream of any length.
#pragma once

#include "collective/closing_notice.h"
#include "collective/collective_call.h"
#include "collective/control_exchange.h"
#include "collective/pipe.h"
#include "collective/tree.h"

namespace halyard {

// Every cache line that a message takes costs a trip between cores. So one line holds the signal, the call and a word
// of data.
class alignas(kCacheLine) EagerMessage {
 public:
  static constexpr size_t kMaxPayload = thresholds::kEagerPayloadBytes;

  ArgumentCheck check() const;
  // Without the call that differs, if one does.
  const ArgumentCheck::Entry& first() const { return first_; }
  // If the calls differ, that takes the payload's place.
  void set_check(const ArgumentCheck& check);
  // `room` is the most that the round carries.
  ByteSpan payload(size_t room) { return std::span(room <= short_.size() ? short_.data() : long_.data(), room); }
  // All that must be sent, of a message whose payload has that many `bytes`.
  ByteSpan contents(size_t room, size_t bytes);

 private:
  friend class Channel;

  uint64_t round_;  // the signal: how many rounds have used the channel
  ArgumentCheck::Entry first_;
  std::array<std::byte, 8> short_;
  std::array<std::byte, kMaxPayload> long_;
};

class Channel {
 public:
  // The value is its number of inboxes. In a butterfly or a flat round the two are equals, and the partner may be one
  // round ahead, so rounds take two in turn.
  enum Kind : uint64_t { kOfTree = 1, kOfEquals = 2 };

  static constexpr size_t memory_bytes(Kind kind) {
    return kind * sizeof(EagerMessage) + (kind == kOfTree ? Pipe::memory_bytes(thresholds::kTreeSlotBytes) : 0);
  }

  // The partner writes to `memory`, in this process's arena.
  Channel(Agent& agent, Context& context, Kind kind, Rank partner, std::byte* memory)
      : agent_(agent), context_(context), kind_(kind), partner_(partner), memory_(memory), notices_(partner) {}

  const Rank& partner() const { return partner_; }

  void send_address(ControlExchange& control, const Arena& arena);
  void receive_address(ControlExchange& control);

  // Each round that uses the channel begins with this, and has one message each way.
  void begin_round() { ++rounds_; }
  // Where this round's message goes, and what shows that the partner's has come.
  Post post() const { return {partner_, remote_ + turn() * sizeof(EagerMessage), rounds_}; }
  halyard_condition arrival() const { return {&inbox().round_, rounds_, HALYARD_GE, HALYARD_WORD_U64}; }
  bool has_message() const { return load_word(&inbox().round_, HALYARD_WORD_U64) >= rounds_; }
  // It is the caller's to change, from its arrival until the next round.
  EagerMessage& inbox() const { return reinterpret_cast<EagerMessage*>(memory_)[turn()]; }

  Pipe& pipe() { return *pipe_; }

  // The call by which the partner has left the group for good, if that is known. All its writes have then landed.
  const std::optional<CollectiveCall>& departure() const { return departure_; }
  void find_departure(bool finalize_counts);
  // The two calls for addresses make the first two steps of their opening.
  ClosingNotices& notices() { return notices_; }

 private:
  size_t turn() const { return rounds_ & (kind_ - 1); }

  Agent& agent_;
  Context& context_;
  const Kind kind_;
  const Rank partner_;
  std::byte* const memory_;
  Address remote_;
  uint64_t rounds_ = 0;
  std::optional<Pipe> pipe_;
  ClosingNotices notices_;
  std::optional<CollectiveCall> departure_;
};

}  // namespace halyard
