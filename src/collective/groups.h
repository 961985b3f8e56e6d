// All of this process's groups, and the states of those that it has destroyed.
#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "collective/group.h"

namespace halyard {

class Groups {
 public:
  // Makes the world group. This is collective, as `create` is.
  explicit Groups(Agent& agent);

  Agent& agent() const { return agent_; }
  Group& world() const { return *world_; }

  // Collective over `ranks`, except in a replacement that has not yet recovered a group which holds them all.
  Group& create(std::vector<Rank> ranks, uint64_t tag, const GroupState* parent = nullptr);
  // This needs no other member.
  void destroy(Group* group);

  // Calls Group::wait_until_idle on every group.
  void wait_until_idle() const;
  // A recovery has waited in vain for this process's replacement, and halyard_finalize is not to wait as long again.
  void note_overdue(Identity failed);
  // Whether the latest such process has still not been replaced.
  bool has_overdue_replacement() const;
  // Tells every group's attachments that this process is entering halyard_finalize.
  void announce_finalize() const;

  // The state of every group that this process has made, destroyed ones included.
  std::vector<GroupState*> states();

 private:
  struct Living {
    std::shared_ptr<Group> group;
    uint64_t name;     // a hash of its list, tag and parent
    uint64_t ordinal;  // among the groups of that name
  };

  // If `incarnations` is empty, the group is made with no communication, and starts broken.
  Group& make(const Members& members, uint64_t name, const std::optional<Incarnations>& incarnations,
              const GroupState* parent = nullptr);
  std::shared_ptr<Group> open(const Members& members, uint64_t name, uint64_t& ordinal,
                              const Incarnations& incarnations, const GroupState* parent);
  void note_first_subgroup();
  std::vector<std::shared_ptr<Group>> living_groups() const;
  const Members& intern(Members&& members);
  std::optional<Incarnations> incarnations_for(const Members& members);
  uint64_t next_ordinal(uint64_t name) const;
  GroupState& state_of(const Members& members, uint64_t name, uint64_t ordinal, const GroupState* parent);

  Agent& agent_;
  std::atomic<bool> has_subgroup_ = false;
  Arena arena_;
  mutable std::mutex mutex_;                  // never held while waiting
  std::map<uint64_t, Members> member_lists_;  // by digest
  // By id. States outlive their groups, because they record which replacements this process has recovered with, and
  // because a replacement may ask to recover a group that the other members have destroyed.
  std::map<uint64_t, GroupState> states_;
  std::map<const Group*, Living> living_;
  std::optional<Identity> overdue_;
  Group* world_ = nullptr;
};

}  // namespace halyard
