// One request to the host's store. See bootstrap/store_protocol.h.
#pragma once

#include "bootstrap/store_protocol.h"
#include "checkpoint/session/session.h"

namespace halyard::checkpoint {

// A new socket in which that packet lies unread.
Fd socket_with(ByteView packet, const Fd* attachment, Fd& other_end);

// Throws if the session has broken, or the launcher is cut off.
void check_wait_for_launcher(const Session& session);

class StoreCall {
 public:
  // Fills in which object and member the request is about, and sends it.
  StoreCall(const Session& session, StoreRequest request, const Fd* part = nullptr);

  // Waits for the answer. Throws if the session breaks first, or the deadline passes.
  StoreAnswer await(Time deadline = kNever);
  // What the answer carried.
  Fd& part() { return part_; }

 private:
  void send(const StoreRequest& request, const Fd* part);
  StoreAnswer receive(Time deadline);
  void check(Time deadline) const;

  const Session& session_;
  Fd socket_;
  Fd part_;
};

}  // namespace halyard::checkpoint
