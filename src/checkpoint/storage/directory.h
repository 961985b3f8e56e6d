// The program's `directory`: archive::SharedDirectory, run over a checkpoint object's own messages.
#pragma once

#include <future>

#include "archive/shared_directory.h"
#include "checkpoint/session/identity.h"
#include "checkpoint/session/session.h"

namespace halyard::checkpoint {

// But for `watch`, only the messenger's thread may use it.
class MessengerTeam final : public archive::Team {
 public:
  explicit MessengerTeam(Messenger& messenger) : messenger_(messenger) {}

  void gather(ByteView own, ByteSpan all) override;
  void broadcast(ByteSpan bytes, int root) override;

  // Runs a collective call of the directory.
  void use(FunctionRef<void()> call);
  // For the program's thread, while it waits for such a call. If this member's disk has stood still for the start-up
  // timeout, and another's has not, the launcher is told.
  void watch(const std::filesystem::path& directory);

 private:
  void communicate(FunctionRef<void()> body);

  enum class Phase : uint8_t { kIdle, kOnDisk, kInMessage };

  Messenger& messenger_;
  std::atomic<Phase> phase_ = Phase::kIdle;
  std::atomic<uint64_t> messages_ = 0;  // that have been begun; every member has the same ones
  // These are the watcher's.
  std::tuple<Phase, uint64_t, uint64_t> seen_;
  Time seen_at_{};
  Duration unchanged_for_{};
  std::future<bool> probe_;
};

// Whether this member's launcher is one of the few, far apart, that keep the object's claim between incarnations.
bool is_claim_keeper(const Session& session);

archive::SharedDirectory::Options options_for_files(const Session& session, const Options& options,
                                                    const archive::Layout& layout, bool was_used);

}  // namespace halyard::checkpoint
