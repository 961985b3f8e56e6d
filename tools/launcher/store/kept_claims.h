// Keeps the claims of this host's ranks on shared directories, so that they last between incarnations.
//
// Each is a locked file that lies unread in a socket. The launcher never has the file's own descriptor, which every
// child would close, and so wait for a file system that may hang. A thread for each touches the file by its path, for
// machines that cannot see the lock.
#pragma once

#include <future>
#include <map>
#include <memory>

#include "base/handles.h"
#include "bootstrap/store_protocol.h"
#include "launcher/record/record.h"

namespace halyard::launcher::store {

class KeptClaims {
 public:
  // Answers StoreRequest::Kind::kClaim and kLastMount, and no other.
  std::optional<StoreAnswer> serve(record::WorldId world, Rank rank, const StoreRequest& asked, Fd& envelope);
  void drop_ended(const record::Record& record);
  void drop_all() {
    for (auto& [key, kept] : kept_) kept.keeper.reset();
  }

 private:
  // Its thread gives up the claim some time after this has been destroyed.
  class Keeper {
   public:
    explicit Keeper(Fd envelope);
    Keeper(const Keeper&) = delete;
    ~Keeper() { living_.set_value(); }

   private:
    std::promise<void> living_;
  };
  struct Kept {
    record::ObjectId object = 0;
    uint64_t mount = 0;
    std::unique_ptr<Keeper> keeper;
  };

  // A rank may make inner objects without end, so they take turns in one place.
  std::map<std::tuple<record::WorldId, Rank, record::ObjectId>, Kept> kept_;
};

}  // namespace halyard::launcher::store
