#include "collective/groups.h"

#include <algorithm>
#include <numeric>

#include "base/digest.h"
#include "collective/creation_barrier.h"
#include "collective/grace_period.h"
#include "memory/regions.h"

namespace halyard {

Groups::Groups(Agent& agent) : agent_(agent), arena_(agent.regions().region(Address::kArena)) {
  std::vector<Rank> everyone(agent.size());
  std::iota(everyone.begin(), everyone.end(), 0);
  // The world has no deadline here: its members cannot disagree about it, and start-up has its own.
  try {
    world_ = &make(intern(std::move(everyone)), 0, nullptr, kNever);
  } catch (const Error& error) {
    // A connection or a message names its own target, which may only have left because of an earlier failure.
    if (error.status() == HALYARD_PEER_FAILED) agent.view().check([](Rank) { return true; });
    throw;
  }
}

Group& Groups::create(std::vector<Rank> ranks, uint64_t tag, const std::shared_ptr<const GroupState>& parent) {
  require_makes_groups(agent_, agent_.self().rank);
  const std::shared_ptr<const Members> members = intern(std::move(ranks));
  // A group with a parent breaks with that parent, so it adds nothing that could outlive a lost rank.
  if (!parent && members->size() < world_->members().size() && !has_subgroup_.exchange(true)) note_first_subgroup();
  const std::vector<Rank> partners = members->partners();
  const Duration timeout = agent_.settings().startup_timeout;
  for (const Time began = now();;) {
    try {
      Group& group = make(members, tag, parent, began + timeout);
      agent_.routes().hold(partners);
      return group;
    } catch (const Error& error) {
      // The attempt may have been over before this call, which then belongs to the next.
      if (error.status() != HALYARD_TIMED_OUT || now() - began >= std::min(timeout, thresholds::kNewsOfATimeout)) throw;
    }
  }
}

void Groups::note_first_subgroup() {
  agent_.bootstrap().report({.kind = Report::Kind::kApart}, {});
  agent_.routes().forget_own_needs(world_->members().partners());
  agent_.routes().release_dropped();
  release_world_tree(kNoAbortCheck);
}

// As with the world's tree, a cut between former partners matters only to a job of several groups.
void Groups::drop_partners(std::span<const Rank> partners) {
  agent_.routes().drop(partners);
  if (has_subgroup_) agent_.routes().release_dropped();
}

void Groups::note_tree_connected(const Group& group) {
  if (has_subgroup_ && &group == world_) completes_without_failure([&] { release_world_tree(world_->abort_check()); });
}

// The world's tree joins ranks of different groups, and a cut between two of them must not cost either group a member.
// A message that is still unacknowledged would tie the two together just as well, so those are waited for first.
void Groups::release_world_tree(AbortCheck abort_check) {
  const std::vector<Rank> partners = world_->members().partners();
  agent_.completion().drain([&](Rank rank) { return std::ranges::count(partners, rank) != 0; }, abort_check);
  agent_.routes().release(partners);
}

void Groups::destroy(Group* group) {
  std::unique_lock lock(mutex_);
  HALYARD_ASSERT(group != world_);
  if (!living_.contains(group)) fail(HALYARD_INVALID_ARGUMENT, "another thread has just destroyed that group");
  if (!group->attachments().living.empty()) fail(HALYARD_INVALID_ARGUMENT, "destroy the group's halo objects first");
  const std::vector<Rank> partners = group->members().partners();
  const auto entry = living_.extract(group);
  lock.unlock();
  drop_partners(partners);
  group->close();
  // Until it is acknowledged a notice is data, for which a cut between the former partners would evict one.
  const auto is_partner = [&](Rank rank) { return std::ranges::count(partners, rank) != 0; };
  if (has_subgroup_) agent_.completion().flush_messages(is_partner, now() + thresholds::kNoticeWait);
}

void Groups::connect(std::span<const Rank> ranks) {
  agent_.view().check([&](Rank rank) { return std::ranges::count(ranks, rank) != 0; });
  agent_.routes().connect(ranks);
  agent_.routes().hold(ranks);
}

std::vector<std::shared_ptr<Group>> Groups::living_groups() const {
  std::vector<std::shared_ptr<Group>> groups;
  const std::lock_guard lock(mutex_);
  for (const auto& [key, group] : living_) groups.push_back(group);
  return groups;
}

void Groups::note_refusal() {
  for (const auto& group : living_groups()) group->note_refusal();
  stop_making_groups(agent_);
}

void Groups::announce_finalize() const {
  for (const auto& group : living_groups()) {
    const std::lock_guard lock(group->attachments().mutex);
    for (const auto& attachment : group->attachments().living) attachment->on_finalize();
  }
}

std::vector<std::shared_ptr<const Members>> Groups::member_lists() const {
  const std::lock_guard lock(mutex_);
  return member_lists_;
}

// Groups of one name are told apart by their order, since the messages between two members keep theirs.
Group& Groups::make(const std::shared_ptr<const Members>& members, uint64_t tag,
                    const std::shared_ptr<const GroupState>& parent, Time deadline) {
  const bool is_world = !world_;
  const uint64_t name = mix(members->digest(), tag, parent ? parent->id() : 0, is_world);
  CreationBarrier creation_barrier(agent_, *members, name, deadline);
  const auto abort_check = [&] {
    members->check(agent_);
    if (parent) parent->check();
    creation_barrier.check();
  };
  const auto long_wait_check = [&](Time began) {
    if (!is_world) creation_barrier.check_long_wait(*this, began);
  };
  ControlExchange control(agent_, *members, mix(name, creation_barrier.attempt()), abort_check, Activity::kSetUp,
                          LongWaitCheck(long_wait_check));
  std::shared_ptr<Group> group;
  const std::exception_ptr fault =
      capture_error([&] { group = std::make_shared<Group>(*this, arena_, members, is_world); });
  try {
    std::array<uint64_t, 3> proposal{fault ? agent_.self().rank + 1U : 0, control.propose_nonce(),
                                     !members->allows_flat_rounds()};
    creation_barrier.enter(control, proposal);
    throw_if_any_failed(fault, static_cast<Rank>(proposal[0]) - 1, "halyard_group_create");
    group->channels().open(control, proposal[2] == 0);
    // No partner may write to memory that an interrupted creation frees. The world's is never used again if that fails,
    // and halyard_init ends with a round of its own.
    if (!is_world) control.sync();
    group->attach_state(std::make_shared<GroupState>(agent_, members, proposal[1], parent));
  } catch (...) {
    if (group) group->close();
    throw;
  }
  const std::lock_guard lock(mutex_);
  living_.emplace(group.get(), group);
  return *group;
}

std::shared_ptr<const Members> Groups::intern(std::vector<Rank> ranks) {
  auto members = std::make_shared<const Members>(agent_, std::move(ranks));
  const std::lock_guard lock(mutex_);
  const auto known = std::ranges::find(member_lists_, members->digest(), &Members::digest);
  if (known != member_lists_.end()) return *std::rotate(known, known + 1, member_lists_.end());
  const auto is_unused = [](const auto& list) { return list.use_count() == 1; };
  if (std::ranges::count_if(member_lists_, is_unused) >= thresholds::kRememberedLists)
    member_lists_.erase(std::ranges::find_if(member_lists_, is_unused));
  return member_lists_.emplace_back(std::move(members));
}

}  // namespace halyard
