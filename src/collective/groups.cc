#include "collective/groups.h"

#include <algorithm>
#include <numeric>

#include "base/digest.h"
#include "collective/roll_call.h"
#include "collective/set_up.h"
#include "memory/regions.h"

namespace halyard {

Groups::Groups(Agent& agent) : agent_(agent), arena_(agent.regions().region(Address::kArena)) {
  std::vector<Rank> everyone(agent.size());
  std::iota(everyone.begin(), everyone.end(), 0);
  const Members& members = intern(Members(agent, std::move(everyone)));
  world_ = &make(members, members.digest(), agent.self().incarnation == 0 ? std::optional(Roster()) : std::nullopt);
}

Group& Groups::create(std::vector<Rank> ranks, uint64_t tag, const Health* parent) {
  const Members& members = intern(Members(agent_, std::move(ranks)));
  return make(members, mix(members.digest(), tag, parent ? parent->id() : 0), roster_for(members), parent);
}

void Groups::destroy(Group* group) {
  std::unique_lock lock(mutex_);
  if (group == world_) fail(HALYARD_INVALID_ARGUMENT, "HALYARD_WORLD cannot be destroyed");
  if (!living_.contains(group)) fail(HALYARD_INVALID_ARGUMENT, "that is not a group, or it has been destroyed");
  if (!group->attachments().living.empty()) fail(HALYARD_INVALID_ARGUMENT, "destroy the group's halo objects first");
  const auto entry = living_.extract(group);
  lock.unlock();
  group->close();
}

void Groups::settle() const {
  std::vector<std::shared_ptr<Group>> groups;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [key, living] : living_) groups.push_back(living.group);
  }
  for (const auto& group : groups) group->settle();
}

std::vector<Health*> Groups::healths() {
  const std::lock_guard lock(mutex_);
  std::vector<Health*> all;
  for (auto& [id, health] : healths_) all.push_back(&health);
  return all;
}

Group& Groups::make(const Members& members, uint64_t name, const std::optional<Roster>& roster, const Health* parent) {
  uint64_t ordinal = next_ordinal(name);
  std::shared_ptr<Group> group;
  const bool opened = roster && with_the_others(agent_, [&] { group = open(members, name, ordinal, *roster, parent); });
  if (!opened) group = std::make_shared<Group>(agent_, arena_, members);
  Health& health = health_of(members, name, ordinal, parent);
  if (roster && !opened) {  // the roster says who has failed, and which of the members can still make groups together
    health.restore(*roster, health.round());
    health.suspend();
  }
  group->adopt(health);
  const std::lock_guard lock(mutex_);
  living_.emplace(group.get(), Living{group, name, ordinal});
  return *group;
}

std::shared_ptr<Group> Groups::open(const Members& members, uint64_t name, uint64_t& ordinal, const Roster& roster,
                                    const Health* parent) {
  // The world's members cannot disagree about it, and start-up has deadlines of its own.
  RollCall roll_call(agent_, name, world_ ? now() + agent_.settings().startup_timeout : kNever);
  const auto concern = [&] {
    roster.check(agent_, members);
    if (parent) parent->check();
    roll_call.check();
  };
  // The parent can break off a meeting without changing its roster, and the next must not hear what was left over.
  Meeting meeting(agent_, members, roster, mix(name, parent ? parent->round() : 0, roll_call.attempt()), concern);
  std::shared_ptr<Group> group;
  const std::exception_ptr trouble = trouble_in([&] { group = std::make_shared<Group>(agent_, arena_, members); });
  try {
    // Members destroy groups when they please, so they may not have the same ordinal free.
    std::array<uint64_t, 2> proposal{ordinal, trouble ? agent_.self().rank + 1U : 0};
    roll_call.hold(meeting, proposal);
    share_blame(trouble, static_cast<Rank>(proposal[1]) - 1, "halyard_group_create");
    ordinal = proposal[0];
    group->wiring().open(meeting);

    // An earlier group may have had this id, and the notices of its recoveries must not break this one.
    const std::optional<Notice> notice = agent_.notice(mix(name, ordinal));
    uint64_t round = notice ? notice->round : 0;
    meeting.maximum({&round, 1});
    health_of(members, name, ordinal, parent).restore(roster, round);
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
std::optional<Roster> Groups::roster_for(const Members& members) {
  // The usual case must not go through every group that there has been.
  if (const std::optional<Roster> roster = world_->health().roster(); roster && !roster->failure(agent_, members))
    return roster->restricted_to(members);
  std::optional<Roster> newest;
  Incarnation latest = 0;
  for (const Health* health : healths()) {
    const std::optional<Roster> roster = health->roster();
    if (!roster || !health->members().covers(members)) continue;
    const std::optional<Verdict> failure = roster->failure(agent_, members);
    if (!failure) return roster->restricted_to(members);
    if (newest && failure->process.incarnation <= latest) continue;
    newest = roster->restricted_to(members);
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

Health& Groups::health_of(const Members& members, uint64_t name, uint64_t ordinal, const Health* parent) {
  const uint64_t id = mix(name, ordinal);
  const std::lock_guard lock(mutex_);
  return healths_.try_emplace(id, agent_, members, id, parent).first->second;
}

}  // namespace halyard
