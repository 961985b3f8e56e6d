// Applies each of the peer's fragments exactly once, as soon as it is whole and its fence has been passed.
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
    virtual void reply(Token token, ByteView payload) = 0;
    virtual void reply_word(Token token, uint64_t value, size_t width) = 0;

   protected:
    ~Replies() = default;
  };

  Receiver(Sequence first, Target& target, Requests& requests, Replies& replies, LinkShared& shared)
      : first_(first), target_(target), requests_(requests), replies_(replies), shared_(shared), window_(first) {}

  // A fragment that came in one piece.
  void receive(const Header& header, ByteView payload);

  // One that comes in pieces. Each piece looks its arrival up afresh, since another copy may have completed meanwhile.
  void begin(const Header& header);
  void take(Sequence sequence, size_t offset, ByteView piece);
  ByteSpan placement(Sequence sequence, size_t offset, size_t available);
  void placed(Sequence sequence, size_t count);

  // The request has been disowned. If its reply is half read, the rest must go nowhere.
  void discard_reply(Token token);

  const ReceiveWindow& window() const { return window_; }
  bool owes_ack() const { return unacked_fragments_ != 0; }
  bool owes_ack_now() const {
    return ack_now_ || unacked_fragments_ >= kWindowFragments / 4 || unacked_bytes_ >= kWindowBytes / 4;
  }
  // `alone`: in a frame of its own, and not on a fragment.
  void acked(bool alone) { unacked_fragments_ = unacked_bytes_ = 0, ack_now_ = false, acked_alone_ = alone; }

 private:
  bool is_wanted(const Header& header);
  std::byte* destination(const Header& header);
  Reassembly* find(Sequence sequence);
  void complete(Reassembly& reassembly);
  void apply(const Header& header, ByteView payload);
  void record(const Header& header);

  Sequence first_;
  Target& target_;
  Requests& requests_;
  Replies& replies_;
  LinkShared& shared_;
  std::vector<Reassembly> reassembling_;
  std::multimap<uint64_t, Reassembly> held_behind_fence_;  // by the fragment that each waits for, counted from first_
  size_t buffered_bytes_ = 0;
  size_t unacked_fragments_ = 0;
  size_t unacked_bytes_ = 0;
  bool ack_now_ = false;
  bool acked_alone_ = true;
  ReceiveWindow window_;
};

}  // namespace halyard
