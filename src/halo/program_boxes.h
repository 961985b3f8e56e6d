// One edge's outbox and inbox, for a program that asks for them and is not lent them. The edge has one section.
//
// A C program may keep a pointer for good, and nothing shows whether it does. So it never sees the alternating buffers,
// but two private ones, at the price of copies. The bindings copy an array at once and keep no pointer, so they get
// whichever buffer saves a copy.
#pragma once

#include <utility>

#include "base/private_pages.h"
#include "halo/edge_buffers.h"

namespace halyard {

// How long the caller may use a pointer.
enum class Use { kForGood, kAtOnce };

// Strips are whole here, with their headers.
class ProgramBoxes {
 public:
  ProgramBoxes() = default;
  explicit ProgramBoxes(const EdgeBuffers& buffers)
      : outbox_(buffers.outgoing(0).size()), inbox_(buffers.incoming(0).size()) {}

  // `next` is the alternating outbox of the next step.
  ByteSpan outbox(Use use, ByteSpan next) {
    if (use == Use::kForGood && !std::exchange(outbox_is_kept_, true)) copy_unless_there(written_, outbox_.span());
    return written_ = outbox_is_kept_ ? outbox_.span() : next;
  }
  // What the program wrote last, at this step or an earlier one.
  ByteSpan strip_to_send(ByteSpan next, bool may_be_private) const {
    return may_be_private && written_.data() == outbox_.data() ? written_ : copy_unless_there(written_, next);
  }
  // The alternating outboxes are about to be overwritten.
  void on_lending() { written_ = outbox_.span(); }

  ByteSpan inbox(Use use) {
    inbox_is_kept_ |= use == Use::kForGood;
    on_received(received_);
    return received_;
  }
  ByteSpan place_to_expand() const { return inbox_.span(); }
  void on_received(ByteSpan strip) { received_ = inbox_is_kept_ ? copy_unless_there(strip, inbox_.span()) : strip; }

  // Those that the program has been given.
  void keep_mapped_forever() {
    if (outbox_is_kept_) outbox_.keep_mapped_forever();
    if (inbox_is_kept_) inbox_.keep_mapped_forever();
  }

 private:
  static ByteSpan copy_unless_there(ByteView from, ByteSpan to) {
    if (from.data() != to.data()) copy_bytes(from, to);
    return to;
  }

  PrivatePages outbox_;
  PrivatePages inbox_;
  ByteSpan written_ = outbox_.span();
  ByteSpan received_ = inbox_.span();
  bool outbox_is_kept_ = false;
  bool inbox_is_kept_ = false;
};

}  // namespace halyard
