// All of this process's groups.
#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "collective/group.h"
#include "collective/standstill.h"

namespace halyard {

class Groups {
 public:
  // Makes the world group. This is collective, as `create` is.
  explicit Groups(Agent& agent);

  Agent& agent() const { return agent_; }
  Group& world() const { return *world_; }
  Standstill& standstill() { return standstill_; }
  bool has_made_a_subgroup() const { return has_subgroup_; }

  // Collective over `ranks`.
  Group& create(std::vector<Rank> ranks, uint64_t tag, const std::shared_ptr<const GroupState>& parent = nullptr);
  // This needs no other member.
  void destroy(Group* group);

  // halyard_connect.
  void connect(std::span<const Rank> ranks);
  // A new halo object has connected the group's tree again. A process that is in a smaller group must not depend on the
  // world's.
  void note_tree_connected(const Group& group);
  // A group or a halo object that had these partners is being destroyed.
  void drop_partners(std::span<const Rank> partners);

  // A call has been refused that has no group to break: a creation, or one whose handle names nothing. It counts as a
  // refusal on every group, and this process makes no more.
  void note_refusal();
  // Tells every group's attachments that this process is entering halyard_finalize.
  void announce_finalize() const;

  std::vector<std::shared_ptr<Group>> living_groups() const;
  // The lists of the living groups, and of the latest destroyed ones, whose other members may still be using them.
  std::vector<std::shared_ptr<const Members>> member_lists() const;

 private:
  Group& make(const std::shared_ptr<const Members>& members, uint64_t tag,
              const std::shared_ptr<const GroupState>& parent, Time deadline);
  void note_first_subgroup();
  void release_world_tree(AbortCheck abort_check);
  std::shared_ptr<const Members> intern(std::vector<Rank> ranks);

  Agent& agent_;
  Standstill standstill_{agent_};
  std::atomic<bool> has_subgroup_ = false;
  Arena arena_;
  mutable std::mutex mutex_;                                  // never held while waiting
  std::vector<std::shared_ptr<const Members>> member_lists_;  // the latest to be used is last
  std::map<const Group*, std::shared_ptr<Group>> living_;
  Group* world_ = nullptr;
};

}  // namespace halyard
