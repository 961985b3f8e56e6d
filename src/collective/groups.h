// All of this process's groups, and the states of those that it has destroyed.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>

#include "collective/group.h"
#include "collective/refused_creations.h"
#include "collective/standstill.h"

namespace halyard {

class Groups {
 public:
  // Makes the world group. This is collective, as `create` is.
  explicit Groups(Agent& agent);

  Agent& agent() const { return agent_; }
  Group& world() const { return *world_; }
  Standstill& standstill() { return standstill_; }
  RefusedCreations& refused_creations() { return refused_creations_; }

  // Collective over `ranks`, except in a replacement that has not yet recovered a group which holds them all.
  // `variable` is where the program will keep the handle.
  Group& create(std::vector<Rank> ranks, uint64_t tag, const GroupState* parent = nullptr,
                const void* variable = nullptr);
  // This needs no other member.
  void destroy(Group* group);

  // The parent that a recovery leaves the group with. A broken one that this process has destroyed can never recover,
  // so its own takes its place.
  const GroupState* effective_parent(const GroupState& state) const;
  // Throws if the program must recover that one first.
  void check_living_parent(const GroupState& state) const;

  // For a recovery that has waited long. Members that made a group alone have not agreed on its ordinal, so this
  // publishes this member's, or returns another's that it is to take.
  std::optional<uint64_t> find_higher_ordinal(const Group& group, const Incarnations& incarnations) const;
  void raise_ordinal(const Group& group, uint64_t ordinal);
  // Among this process's groups of the same name.
  struct Position {
    uint64_t newer = 0;
    bool may_have_an_older_ones_id = false;  // the id that other members gave that one
  };
  Position position_of(const Group& group) const;

  // halyard_connect, which is a set-up call: where those go ahead alone, it leaves out the ranks that are missing.
  void connect(std::span<const Rank> ranks);

  // A recovery or a new halo object has connected the group's tree again. A process that is in a smaller group must
  // not depend on the world's.
  void note_tree_connected(const Group& group);
  // A group or a halo object that had these partners is being destroyed.
  void drop_partners(std::span<const Rank> partners);

  // A collective call had a handle that names nothing, so it may have been meant for any group, or for any
  // of these members.
  void note_left_out(CollectiveCall::Kind kind, const Members* members = nullptr);

  // Calls Group::wait_until_idle on every group.
  void wait_until_idle() const;
  // A recovery has waited in vain for this process's replacement, and halyard_finalize is not to wait as long again.
  void note_overdue(Identity failed);
  // Whether the latest such process has still not been replaced.
  bool has_overdue_replacement() const;
  // Tells every group's attachments that this process is entering halyard_finalize.
  void announce_finalize() const;

  // Whether this process is where the job is. A replacement may be repeating what its predecessor had done, until it
  // has outlived another failure or finished a checkpoint loop.
  bool has_caught_up() const { return has_caught_up_ || agent_.self().incarnation == 0; }
  void note_caught_up() { has_caught_up_ = true; }

  std::vector<std::shared_ptr<Group>> living_groups() const;
  // The state of every group that this process has made, destroyed ones included, unless it has forgotten them.
  std::vector<std::shared_ptr<GroupState>> states();
  bool has_forgotten_groups() const { return has_forgotten_; }

 private:
  struct Living {
    std::shared_ptr<Group> group;
    uint64_t tag;
    uint64_t name;         // a hash of its list, tag and parent
    uint64_t ordinal;      // among the groups of that name
    uint64_t own_ordinal;  // what that would have been, had this process made all of them alone
    bool may_be_low;       // it was made alone, after one of its name had been destroyed that others may still have had
  };

  // If `incarnations` is empty, the group is made with no communication, and starts broken.
  Group& make(const Members& members, uint64_t tag, uint64_t name, const std::optional<Incarnations>& incarnations,
              const GroupState* parent = nullptr);
  std::shared_ptr<Group> open(const Members& members, uint64_t tag, uint64_t name, uint64_t own_ordinal,
                              uint64_t& ordinal, const Incarnations& incarnations, const GroupState* parent);
  void publish_ordinal(ControlExchange& control, const Members& members, uint64_t name, uint64_t own_ordinal,
                       uint64_t agreed);
  void note_first_subgroup();
  void release_world_tree(AbortCheck abort_check);
  void forget_old_states(uint64_t destroyed_id);
  std::shared_ptr<const Members> intern(Members&& members);
  std::optional<Incarnations> incarnations_for(const Members& members);
  uint64_t next_ordinal(uint64_t name, uint64_t Living::*kind) const;
  uint64_t predecessors_ordinal(uint64_t name, uint64_t own_ordinal) const;
  bool follows_destroyed_group(uint64_t name, uint64_t ordinal) const;
  void rename(Living& living, uint64_t name, uint64_t ordinal);  // with the mutex held
  std::shared_ptr<GroupState> state_of(const Members& members, uint64_t name, uint64_t ordinal,
                                       const GroupState* parent);

  Agent& agent_;
  Standstill standstill_{agent_};
  RefusedCreations refused_creations_;
  std::atomic<bool> has_subgroup_ = false;
  std::atomic<bool> has_caught_up_ = false;
  std::atomic<bool> has_forgotten_ = false;
  Arena arena_;
  mutable std::mutex mutex_;                                         // never held while waiting
  std::map<uint64_t, std::shared_ptr<const Members>> member_lists_;  // by digest
  // By id. States outlive their groups, because they record which replacements this process has recovered with, and
  // because a replacement may ask to recover a group that the other members have destroyed. Plain ones go in the end.
  std::map<uint64_t, std::shared_ptr<GroupState>> states_;
  std::deque<uint64_t> destroyed_;  // the ids of the latest, oldest first
  std::map<const Group*, Living> living_;
  std::optional<Identity> overdue_;
  Group* world_ = nullptr;
};

}  // namespace halyard
