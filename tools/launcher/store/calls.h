// The calls of this host's ranks that have yet to be answered. The launcher's loop adds them, and the store's thread
// answers. A host may have more ranks than descriptors to spare, so some callers get a ticket, and call again.
#pragma once

#include <mutex>

#include "launcher/store/store.h"

namespace halyard::launcher::store {

class Calls {
 public:
  // Forgets the tickets of incarnations that are over.
  void follow(const record::Record& record, size_t most_sockets);
  // Returns the id for the request.
  uint64_t add(Fd socket, const Request& request);
  // Returns whether the answer is waiting.
  bool call_again(Fd socket, const Request& request);

  // Ends a call that has its answer. Returns nothing while its caller is away, and no socket if it has gone for good.
  std::optional<Fd> end(uint64_t id);
  // Whether a rank waits for a save or a restore.
  bool holds_up(record::WorldId world, Incarnation incarnation) const;

 private:
  struct Call {
    record::WorldId world = 0;
    Incarnation incarnation = 0;
    bool may_take_long = false;
    bool has_answer = false;
    Fd socket;
  };

  mutable std::mutex mutex_;
  std::map<uint64_t, Call> calls_;
  uint64_t last_id_ = 0;
  size_t sockets_ = 0;
  size_t most_sockets_ = 0;  // half of them are kept for answers that are being collected
};

}  // namespace halyard::launcher::store
