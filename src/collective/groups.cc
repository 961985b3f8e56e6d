#include "collective/groups.h"

#include <algorithm>
#include <numeric>

#include "base/digest.h"
#include "collective/creation_barrier.h"
#include "collective/set_up.h"
#include "memory/regions.h"

namespace halyard {

Groups::Groups(Agent& agent) : agent_(agent), arena_(agent.regions().region(Address::kArena)) {
  std::vector<Rank> everyone(agent.size());
  std::iota(everyone.begin(), everyone.end(), 0);
  const Members& members = intern(Members(agent, std::move(everyone)));
  world_ =
      &make(members, members.digest(), agent.self().incarnation == 0 ? std::optional(Incarnations()) : std::nullopt);
}

Group& Groups::create(std::vector<Rank> ranks, uint64_t tag, const GroupState* parent) {
  const Members& members = intern(Members(agent_, std::move(ranks)));
  return make(members, mix(members.digest(), tag, parent ? parent->id() : 0), incarnations_for(members), parent);
}

void Groups::destroy(Group* group) {
  std::unique_lock lock(mutex_);
  HALYARD_ASSERT(group != world_);
  if (!living_.contains(group)) fail(HALYARD_INVALID_ARGUMENT, "another thread has just destroyed that group");
  if (!group->attachments().living.empty()) fail(HALYARD_INVALID_ARGUMENT, "destroy the group's halo objects first");
  const auto entry = living_.extract(group);
  lock.unlock();
  group->close();
}

std::vector<std::shared_ptr<Group>> Groups::living_groups() const {
  std::vector<std::shared_ptr<Group>> groups;
  const std::lock_guard lock(mutex_);
  for (const auto& [key, living] : living_) groups.push_back(living.group);
  return groups;
}

void Groups::wait_until_idle() const {
  for (const auto& group : living_groups()) group->wait_until_idle();
}

void Groups::announce_finalize() const {
  for (const auto& group : living_groups()) {
    const std::lock_guard lock(group->attachments().mutex);
    for (const auto& attachment : group->attachments().living) attachment->on_finalize();
  }
}

std::vector<GroupState*> Groups::states() {
  const std::lock_guard lock(mutex_);
  std::vector<GroupState*> all;
  for (auto& [id, state] : states_) all.push_back(&state);
  return all;
}

Group& Groups::make(const Members& members, uint64_t name, const std::optional<Incarnations>& incarnations,
                    const GroupState* parent) {
  uint64_t ordinal = next_ordinal(name);
  std::shared_ptr<Group> group;
  const bool opened =
      incarnations && try_collectively(agent_, [&] { group = open(members, name, ordinal, *incarnations, parent); });
  if (!opened) group = std::make_shared<Group>(agent_, arena_, members);
  GroupState& state = state_of(members, name, ordinal, parent);
  if (incarnations &&
      !opened) {  // the roster says who has failed, and which of the members can still make groups together
    state.restore(*incarnations, state.round());
    state.suspend();
  }
  group->attach_state(state);
  const std::lock_guard lock(mutex_);
  living_.emplace(group.get(), Living{group, name, ordinal});
  return *group;
}

std::shared_ptr<Group> Groups::open(const Members& members, uint64_t name, uint64_t& ordinal,
                                    const Incarnations& incarnations, const GroupState* parent) {
  // The world's members cannot disagree about it, and start-up has deadlines of its own.
  CreationBarrier creation_barrier(agent_, name, world_ ? now() + agent_.settings().startup_timeout : kNever);
  const auto abort_check = [&] {
    incarnations.check(agent_, members);
    if (parent) parent->check();
    creation_barrier.check();
  };
  // The parent can break off a meeting without changing its roster, and the next must not hear what was left over.
  ControlExchange control(agent_, members, incarnations,
                          mix(name, parent ? parent->round() : 0, creation_barrier.attempt()), abort_check);
  std::shared_ptr<Group> group;
  const std::exception_ptr fault = capture_error([&] { group = std::make_shared<Group>(agent_, arena_, members); });
  try {
    // Members destroy groups when they please, so they may not have the same ordinal free.
    std::array<uint64_t, 2> proposal{ordinal, fault ? agent_.self().rank + 1U : 0};
    creation_barrier.enter(control, proposal);
    throw_if_any_failed(fault, static_cast<Rank>(proposal[1]) - 1, "halyard_group_create");
    ordinal = proposal[0];
    group->channels().open(control);

    // An earlier group may have had this id, and the notices of its recoveries must not break this one.
    const std::optional<EpochBroadcast> notice = agent_.view().latest_epoch(mix(name, ordinal));
    uint64_t round = notice ? notice->round : 0;
    control.maximum({&round, 1});
    state_of(members, name, ordinal, parent).restore(incarnations, round);
    return group;
  } catch (...) {
    if (group) group->close();
    throw;
  }
}

const Members& Groups::intern(Members&& members) {
  const std::lock_guard lock(mutex_);
  return member_lists_.try_emplace(members.digest(), std::move(members)).first->second;
}

// A replacement can be in a new group once it has recovered one that holds all the new members. Every one of them then
// knows that it has, so they agree on whether the call is collective. The world vouches for those who never failed. If
// every roster has lost one of them, this is the one with the latest failure.
std::optional<Incarnations> Groups::incarnations_for(const Members& members) {
  // The usual case must not go through every group that there has been.
  if (const std::optional<Incarnations> incarnations = world_->state().incarnations();
      incarnations && !incarnations->failure(agent_, members))
    return incarnations->restricted_to(members);
  std::optional<Incarnations> newest;
  Incarnation latest = 0;
  for (const GroupState* state : states()) {
    const std::optional<Incarnations> incarnations = state->incarnations();
    if (!incarnations || !state->members().covers(members)) continue;
    const std::optional<Verdict> failure = incarnations->failure(agent_, members);
    if (!failure) return incarnations->restricted_to(members);
    if (newest && failure->process.incarnation <= latest) continue;
    newest = incarnations->restricted_to(members);
    latest = failure->process.incarnation;
  }
  return newest;
}

uint64_t Groups::next_ordinal(uint64_t name) const {
  const std::lock_guard lock(mutex_);
  uint64_t next = 0;
  for (const auto& [key, living] : living_)
    if (living.name == name) next = std::max(next, living.ordinal + 1);
  return next;
}

GroupState& Groups::state_of(const Members& members, uint64_t name, uint64_t ordinal, const GroupState* parent) {
  const uint64_t id = mix(name, ordinal);
  const std::lock_guard lock(mutex_);
  return states_.try_emplace(id, agent_, members, id, parent).first->second;
}

}  // namespace halyard
