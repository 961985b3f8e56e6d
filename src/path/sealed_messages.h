// Whole messages of any length, both ways on a proven connection. Launchers and tools use it; ranks' paths have frames.
//
// A message begins a record, with its 32-bit length, and fills as many more as it needs. Records are sealed only as the
// socket takes them, through a buffer that stays in the cache, so a long message is read once here and written once
// there. Nothing is believed, or allocated, on the word of a record that has not been checked.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "base/handles.h"
#include "path/handshake.h"
#include "seal/record_reader.h"

namespace halyard {

// Shared, so that a roster for a thousand hosts is held once.
using SharedBytes = std::shared_ptr<const Bytes>;

class SealedMessages {
 public:
  // A message that is longer than `longest` ends the reading, with EMSGSIZE.
  SealedMessages(Seals seals, size_t longest)
      : sealer_(std::move(seals.outgoing)), reader_(std::move(seals.incoming), pool_), longest_(longest) {}

  static size_t bytes_on_wire(size_t message_bytes);

  void queue(SharedBytes message) { outbox_.push_back(std::move(message)); }
  // Sends what the socket takes, which must not block. Returns the errno if it has failed, and otherwise 0.
  int flush(const Fd& socket);
  bool drained() const { return outbox_.empty() && unsent_.empty(); }

  struct Reading {
    std::vector<Bytes> messages;  // those that are now whole
    size_t bytes = 0;
    bool has_ended = false;
    int error = 0;  // that ended it; EBADMSG for damage
  };
  Reading read(const Fd& socket);
  // On the wire, since a message last came whole.
  size_t arrived() const { return arrived_; }

 private:
  using Length = uint32_t;

  ByteView seal_some(ByteSpan room);
  void take(ByteView content, std::vector<Bytes>& messages);

  Sealer sealer_;
  std::list<SharedBytes> outbox_;
  size_t sealed_ = 0;  // of the first in the outbox
  Bytes unsent_;       // records, or the end of one

  BlockPool pool_;
  RecordReader reader_;
  size_t longest_;
  Bytes message_;       // the one that is arriving
  size_t missing_ = 0;  // of that
  size_t arrived_ = 0;
  bool is_malformed_ = false;
};

}  // namespace halyard
