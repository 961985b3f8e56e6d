// A group as one of its members holds it.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>

#include "collective/attachment.h"
#include "collective/health.h"
#include "collective/wiring.h"

namespace halyard {

class Group {
 public:
  // It needs nobody else, and stays broken until its wiring has been opened and its health restored.
  Group(Agent& agent, Arena& arena, const Members& members);
  ~Group();
  // Members settle a group's id only as they open it. Until then it can only be opened or closed.
  void adopt(Health& health) {
    health_ = &health;
    wiring_.name(health.id());
  }

  Agent& agent() const { return agent_; }
  Arena& arena() const { return arena_; }
  Context& context() const { return wiring_.context(); }
  const Members& members() const { return members_; }
  Health& health() const { return *health_; }
  Wiring& wiring() { return wiring_; }

  void check() const { health_->check(); }
  // What a wait that depends on this group passes to the agent. Make one for each wait.
  auto concern() const { return health_->concern(); }
  // Whether this is a replacement that is still repeating its predecessor's set-up, which needs nobody else.
  bool alone() const { return !health_->roster(); }

  // Held by every call that writes to the members' arenas. It throws if the group is broken.
  class Use {
   public:
    explicit Use(Group& group);
    Use(const Use&) = delete;
    ~Use() { --users_; }

   private:
    std::atomic<int>& users_;
  };
  // If the group is broken, waits until the calls that were using it have noticed and left.
  void settle() const;

  // Runs one collective call. Should it fail here alone, the others are failed too rather than left waiting.
  void collectively(FunctionRef<void(Concern)> body);
  // A collective call that carries no data.
  void agree(const Call& call);

  // The attachments, oldest first, and the memory of those that were destroyed while writes to it were in flight.
  struct Attachments {
    std::mutex mutex;  // a recovery holds it throughout
    std::list<std::unique_ptr<Attachment>> living;
    std::vector<Arena::Block> retired;
    std::atomic<uint64_t> made{0};  // which gives each a name that the members share
  };
  Attachments& attachments() { return attachments_; }

  // What one call to recover leaves for the next.
  struct Recovering {
    std::mutex mutex;                // held throughout
    std::optional<Verdict> vacancy;  // the failure whose replacement it waited for...
    Time since;                      // ...and when that wait began
  };
  Recovering& recovering() { return recovering_; }

  // Lets go of everything, with no help from the other members. Only destruction may follow.
  void close();

 private:
  Agent& agent_;
  Arena& arena_;
  const Members& members_;
  Wiring wiring_;
  Health* health_ = nullptr;
  Attachments attachments_;
  Recovering recovering_;
  std::atomic<int> users_{0};  // sequentially consistent, as Health's suspension is
  std::mutex turn_;            // held through a collective call
};

}  // namespace halyard
