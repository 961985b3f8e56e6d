#include "collective/groups.h"

#include <algorithm>
#include <numeric>

#include "collective/digest.h"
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
  return make(members, digest({members.digest(), tag, parent ? parent->id() : 0}), roster_for(members), parent);
}

void Groups::destroy(Group* group) {
  std::unique_lock lock(mutex_);
  if (group == world_) fail(HALYARD_INVALID_ARGUMENT, "HALYARD_WORLD cannot be destroyed");
  if (!living_.contains(group)) fail(HALYARD_INVALID_ARGUMENT, "that is not a group, or it has been destroyed");
  if (!group->halos().living.empty()) fail(HALYARD_INVALID_ARGUMENT, "destroy the group's halo objects first");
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
  const auto group =
      roster ? open(members, name, ordinal, *roster, parent) : std::make_shared<Group>(agent_, arena_, members);
  group->adopt(health_of(members, name, ordinal, parent));
  const std::lock_guard lock(mutex_);
  living_.emplace(group.get(), Living{group, name, ordinal});
  return *group;
}

std::shared_ptr<Group> Groups::open(const Members& members, uint64_t name, uint64_t& ordinal, const Roster& roster,
                                    const Health* parent) {
  const auto concern = [&] {
    roster.check(agent_, members);
    if (parent) parent->check();
  };
  // The parent can break off a meeting without changing its roster, and the next must not hear what was left over.
  Meeting meeting(agent_, members, roster, digest({name, parent ? parent->round() : 0}), concern);
  std::shared_ptr<Group> group;
  const std::exception_ptr trouble = trouble_in([&] { group = std::make_shared<Group>(agent_, arena_, members); });
  try {
    // Members destroy groups when they please, so they may not have the same ordinal free.
    std::array<uint64_t, 2> proposal{ordinal, trouble ? agent_.self().rank + 1U : 0};
    meeting.maximum(proposal);
    share_blame(trouble, static_cast<Rank>(proposal[1]) - 1, "halyard_group_create");
    ordinal = proposal[0];
    group->wiring().open(meeting);

    // An earlier group may have had this id, and the notices of its recoveries must not break this one.
    const std::optional<Notice> notice = agent_.notice(digest({name, ordinal}));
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
// knows that it has, so they agree on whether the call is collective. The world vouches for those who never failed.
std::optional<Roster> Groups::roster_for(const Members& members) {
  // The usual case must not go through every group that there has been.
  if (const std::optional<Roster> roster = world_->health().roster(); roster && !roster->failure(agent_, members))
    return roster->restricted_to(members);
  std::optional<Verdict> latest;
  for (const Health* health : healths()) {
    const std::optional<Roster> roster = health->roster();
    if (!roster || !health->members().covers(members)) continue;
    const std::optional<Verdict> failure = roster->failure(agent_, members);
    if (!failure) return roster->restricted_to(members);
    if (!latest || failure->process.incarnation > latest->process.incarnation) latest = failure;
  }
  if (latest) throw Error(*latest);
  return std::nullopt;
}

uint64_t Groups::next_ordinal(uint64_t name) const {
  const std::lock_guard lock(mutex_);
  uint64_t next = 0;
  for (const auto& [key, living] : living_)
    if (living.name == name) next = std::max(next, living.ordinal + 1);
  return next;
}

Health& Groups::health_of(const Members& members, uint64_t name, uint64_t ordinal, const Health* parent) {
  const uint64_t id = digest({name, ordinal});
  const std::lock_guard lock(mutex_);
  return healths_.try_emplace(id, agent_, members, id, parent).first->second;
}

}  // namespace halyard
