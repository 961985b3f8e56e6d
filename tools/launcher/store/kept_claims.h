// Keeps the claims of this host's ranks on shared directories, so that they last between incarnations.
//
// Each is a locked file that lies unread in a socket. The launcher never has the file's own descriptor, which every
// child would close, and so wait for a file system that may hang.
#pragma once

#include <map>

#include "base/handles.h"
#include "bootstrap/store_protocol.h"
#include "launcher/record/record.h"

namespace halyard::launcher::store {

class KeptClaims {
 public:
  // Answers StoreRequest::Kind::kClaim and kLastMount, and no other.
  std::optional<StoreAnswer> serve(record::WorldId world, Rank rank, const StoreRequest& asked, Fd& envelope);
  void drop_ended(const record::Record& record);

 private:
  struct Kept {
    record::ObjectId object = 0;
    uint64_t mount = 0;
    Fd envelope;
  };

  // A rank may make inner objects without end, so they take turns in one place.
  std::map<std::tuple<record::WorldId, Rank, record::ObjectId>, Kept> kept_;
};

}  // namespace halyard::launcher::store
