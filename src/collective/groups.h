// All of this process's groups, and the states of those that it has destroyed.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>

#include "collective/group.h"
#include "collective/like_groups.h"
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

  // These serve the recovery of a group whose members may not have agreed on its id (see like_groups.h).
  //
  // Publishes the group's id, or takes a higher one from another member, which may change those of like groups too.
  void reconcile_id(const Group& group, const Incarnations& incarnations);
  // Returns the round in which to recover the group, or nothing if it no longer has that id.
  std::optional<uint64_t> request_recovery(const Group& group, uint64_t id);
  Numbering numbering_of(const Group& group) const;
  PairingEvidence evidence_for(const Group& group) const;
  // Keeps the group's id from changing. Returns false if it is no longer that one.
  bool pin_id(const Group& group, uint64_t id);
  void unpin_id(const Group& group);
  // Whether the latest recovery in the group's family could not tell which of its groups the members meant.
  bool is_family_in_doubt(const Group& group) const;
  void set_family_in_doubt(const Group& group, bool is);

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

  // The latest checkpoint loops that this process has ended, by a digest of their titles and their groups' families.
  void note_ended_loop(uint64_t digest);
  bool has_ended_loop(uint64_t digest) const;

  // The latest collective call that has succeeded here, on any group, by GroupState::name_of_call. After a recovery, 1.
  uint64_t latest_call() const { return latest_call_; }
  void set_latest_call(uint64_t call) { latest_call_ = call; }

  std::vector<std::shared_ptr<Group>> living_groups() const;
  // The state of every group that this process has made, destroyed ones included, unless it has forgotten them.
  std::vector<std::shared_ptr<GroupState>> states();
  bool has_forgotten_groups() const { return has_forgotten_; }

 private:
  struct Living {
    std::shared_ptr<Group> group;
    uint64_t tag;
    Numbering numbering;
    uint64_t own_ordinal;  // what its ordinal would have been, had this process made all of its name alone
    bool is_in_doubt = false;
  };
  struct Destroyed {
    uint64_t family;
    uint64_t serial;
  };

  // Numbers a new group as far as this process can by itself.
  Living draft(const Members& members, uint64_t tag, const GroupState* parent);
  // If `incarnations` is empty, the group is made with no communication, and starts broken.
  Group& make(const Members& members, Living living, const std::optional<Incarnations>& incarnations,
              const GroupState* parent = nullptr);
  std::shared_ptr<Group> open(const Members& members, Living& living, const Incarnations& incarnations,
                              const GroupState* parent);
  void publish_ordinal(ControlExchange& control, const Members& members, uint64_t name, uint64_t own_ordinal,
                       uint64_t agreed);
  void note_first_subgroup();
  void release_world_tree(AbortCheck abort_check);
  void forget_old_states(uint64_t destroyed_id);
  std::shared_ptr<const Members> intern(Members&& members);
  std::optional<Incarnations> incarnations_for(const Members& members);
  uint64_t predecessors_ordinal(uint64_t name, uint64_t own_ordinal) const;
  bool follows_destroyed_group(uint64_t name, uint64_t ordinal) const;
  std::vector<Numbering> find_higher_id(const Group& group, const Incarnations& incarnations) const;
  // These are called with the mutex held.
  std::vector<Numbering> family_of(const Group& group) const;
  void note_destruction(const Numbering& numbering);
  void renumber(std::vector<Numbering> changed, std::vector<uint64_t>& former_ids);
  std::shared_ptr<GroupState> state_of(const Members& members, uint64_t name, uint64_t ordinal,
                                       const GroupState* parent);

  Agent& agent_;
  Standstill standstill_{agent_};
  RefusedCreations refused_creations_;
  std::atomic<bool> has_subgroup_ = false;
  std::atomic<bool> has_caught_up_ = false;
  std::atomic<bool> has_forgotten_ = false;
  std::atomic<uint64_t> latest_call_ = 1;
  Arena arena_;
  mutable std::mutex mutex_;                                         // never held while waiting
  std::map<uint64_t, std::shared_ptr<const Members>> member_lists_;  // by digest
  // By id. States outlive their groups, because they record which replacements this process has recovered with, and
  // because a replacement may ask to recover a group that the other members have destroyed. Plain ones go in the end.
  std::map<uint64_t, std::shared_ptr<GroupState>> states_;
  std::deque<uint64_t> destroyed_;  // the ids of the latest, oldest first
  std::deque<Destroyed> serials_;   // of the latest that were destroyed, oldest first
  std::map<const Group*, Living> living_;
  uint64_t made_ = 0;
  std::deque<uint64_t> ended_loops_;
  std::mutex renumbering_mutex_;  // taken before `mutex_`; no attempt to recover begins under an id that is changing
  std::optional<Identity> overdue_;
  Group* world_ = nullptr;
};

}  // namespace halyard
