// Applies each of the peer's fragments exactly once, as soon as it is complete and no fence holds it back.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "link/operation.h"
#include "link/reassembly.h"
#include "link/receive_window.h"
#include "link/requests.h"

namespace halyard {

class Receiver {
 public:
  // Where the replies to the peer's requests go.
  class Replies {
   public:
    virtual void reply(Token token, ByteView payload, bool copy) = 0;
    virtual void reply_word(Token token, uint64_t value, size_t width) = 0;

   protected:
    ~Replies() = default;
  };

  Receiver(Sequence first, Target& target, Requests& requests, Replies& replies, LinkShared& shared)
      : first_(first), target_(target), requests_(requests), replies_(replies), shared_(shared), window_(first) {}

  // Takes in a fragment that was read in one piece.
  void receive(const Header& header, ByteView payload);

  // These take in a fragment that is read in pieces. Each call looks the reassembly up again, since a copy on another
  // path may have completed it meanwhile. `direct_target` says where the socket may write the next bytes directly, and
  // `placed` reports how many it wrote.
  void begin(const Header& header);
  void take(Sequence sequence, size_t offset, ByteView piece);
  ByteSpan direct_target(Sequence sequence, size_t offset, size_t available);
  void placed(Sequence sequence, size_t count);

  // The request has been cancelled. If its reply is partly read, the rest must not be written to its destination.
  void discard_reply(Token token);

  const ReceiveWindow& window() const { return window_; }
  // Of the oldest fragments that are incomplete.
  PartialAcks partial_acks() const;
  bool owes_ack() const { return unacked_fragments_ != 0 || has_unacked_part_; }
  // A quarter of the window is acknowledged at once, so that the sender never has to wait for room.
  bool owes_ack_now() const {
    return ack_now_ || strip_is_ahead_ || unacked_fragments_ >= kWindowFragments / 4 ||
           unacked_bytes_ >= kWindowBytes / 4;
  }
  void on_ack_sent() {
    unacked_fragments_ = unacked_bytes_ = 0, ack_now_ = strip_is_ahead_ = has_unacked_part_ = false;
  }

 private:
  bool is_wanted(const Header& header);
  std::byte* destination(const Header& header);
  Reassembly* find(Sequence sequence);
  void complete(Reassembly& reassembly);
  void apply(const Header& header, ByteView payload);
  void answer_get(const Header& header);
  void record(const Header& header);

  Sequence first_;
  Target& target_;
  Requests& requests_;
  Replies& replies_;
  LinkShared& shared_;
  std::vector<Reassembly> reassembling_;
  std::multimap<uint64_t, Reassembly> held_behind_fence_;  // keyed by the awaited fragment, counted from `first_`
  size_t buffered_bytes_ = 0;                              // in the buffers of both of those
  size_t unacked_fragments_ = 0;
  size_t unacked_bytes_ = 0;
  bool has_unacked_part_ = false;
  bool ack_now_ = false;
  bool strip_is_ahead_ = false;  // it has left a gap, which the sender has not been told of
  ReceiveWindow window_;
};

}  // namespace halyard
