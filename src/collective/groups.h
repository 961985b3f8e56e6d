// All of this process's groups, and what it remembers of those that are gone.
#pragma once

#include <map>
#include <memory>

#include "collective/group.h"

namespace halyard {

class Groups {
 public:
  // Makes the world, which is collective as `create` is.
  explicit Groups(Agent& agent);

  Agent& agent() const { return agent_; }
  Group& world() const { return *world_; }

  // Collective over `ranks`, except in a replacement that has not yet recovered a group which holds them all.
  Group& create(std::vector<Rank> ranks, uint64_t tag, const GroupState* parent = nullptr);
  // It needs nobody else.
  void destroy(Group* group);

  // Settles every group that is broken.
  void wait_until_idle() const;
  // Tells every group's attachments that this process is entering halyard_finalize.
  void announce_finalize() const;

  // Of every group that there has been.
  std::vector<GroupState*> states();

 private:
  struct Living {
    std::shared_ptr<Group> group;
    uint64_t name;     // from its list, tag and parent
    uint64_t ordinal;  // among the groups of that name
  };

  // Without a roster, it is made alone.
  Group& make(const Members& members, uint64_t name, const std::optional<Incarnations>& incarnations,
              const GroupState* parent = nullptr);
  std::shared_ptr<Group> open(const Members& members, uint64_t name, uint64_t& ordinal,
                              const Incarnations& incarnations, const GroupState* parent);
  std::vector<std::shared_ptr<Group>> living_groups() const;
  const Members& intern(Members&& members);
  std::optional<Incarnations> incarnations_for(const Members& members);
  uint64_t next_ordinal(uint64_t name) const;
  GroupState& state_of(const Members& members, uint64_t name, uint64_t ordinal, const GroupState* parent);

  Agent& agent_;
  Arena arena_;
  mutable std::mutex mutex_;                  // never held while waiting
  std::map<uint64_t, Members> member_lists_;  // by digest
  // By id. They outlive their groups: they say which replacements this process has met, and a replacement may still
  // ask to recover a group that the others have destroyed.
  std::map<uint64_t, GroupState> states_;
  std::map<const Group*, Living> living_;
  Group* world_ = nullptr;
};

}  // namespace halyard
