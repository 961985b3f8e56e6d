// The program's `directory`: archive::SharedDirectory, run over a checkpoint object's own messages.
#pragma once

#include "archive/shared_directory.h"
#include "checkpoint/identity.h"
#include "checkpoint/session.h"

namespace halyard::checkpoint {

// Only the messenger's thread may use it.
class MessengerTeam final : public archive::Team {
 public:
  explicit MessengerTeam(Messenger& messenger) : messenger_(messenger) {}

  void gather(ByteView own, ByteSpan all) override;
  void broadcast(ByteSpan bytes, int root) override;

 private:
  void communicate(FunctionRef<void()> body);

  Messenger& messenger_;
};

// Whether this member's launcher is one of the few, far apart, that keep the object's claim between incarnations.
bool is_claim_keeper(const Session& session);

archive::SharedDirectory::Options options_for_files(const Session& session, const Options& options,
                                                    const archive::Layout& layout, bool was_used);

}  // namespace halyard::checkpoint
