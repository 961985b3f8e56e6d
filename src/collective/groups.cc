#include "collective/groups.h"

#include <algorithm>
#include <numeric>

#include "base/digest.h"
#include "collective/creation_barrier.h"
#include "collective/gossip.h"
#include "collective/grace_period.h"
#include "collective/peer_states.h"
#include "collective/set_up.h"
#include "memory/regions.h"

namespace halyard {

Groups::Groups(Agent& agent) : agent_(agent), arena_(agent.regions().region(Address::kArena)) {
  std::vector<Rank> everyone(agent.size());
  std::iota(everyone.begin(), everyone.end(), 0);
  const Members& members = *intern(Members(agent, std::move(everyone)));
  world_ =
      &make(members, 0, members.digest(), agent.self().incarnation == 0 ? std::optional(Incarnations()) : std::nullopt);
}

Group& Groups::create(std::vector<Rank> ranks, uint64_t tag, const GroupState* parent, const void* variable) {
  const std::shared_ptr<const Members> list =
      intern(refused_creations_.check_arguments(tag, variable, [&] { return Members(agent_, std::move(ranks)); }));
  const Members& members = *list;
  // A group with a parent breaks with that parent, so it adds nothing that could outlive a lost rank.
  if (!parent && members.size() < world_->members().size() && !has_subgroup_.exchange(true)) note_first_subgroup();
  const uint64_t name = mix(members.digest(), tag, parent ? parent->id() : 0);
  const std::vector<Rank> partners = members.partners();
  Group& group = make(members, tag, name, incarnations_for(members), parent);
  agent_.routes().hold(partners);
  refused_creations_.note_creation(tag, name, variable);
  return group;
}

void Groups::note_first_subgroup() {
  agent_.bootstrap().report_subgroup();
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
  const bool has_ended_well = !group->state().has_failed_a_call();
  group->close();
  leave_word_of_destruction(*group, has_ended_well);
  group->state().note_destroyed();
  forget_old_states(group->state().id());
}

// A plain state is needed only to refuse a recovery in halyard_finalize, and a recovery can ask instead. That is
// slower, so the latest are kept.
void Groups::forget_old_states(uint64_t destroyed_id) {
  const std::lock_guard lock(mutex_);
  std::erase(destroyed_, destroyed_id);
  destroyed_.push_back(destroyed_id);
  for (int tries = 0; tries < 2 && destroyed_.size() > thresholds::kRememberedGroups; ++tries) {
    const auto found = states_.find(destroyed_.front());
    destroyed_.pop_front();
    if (found == states_.end() || found->second.use_count() > 1 || !found->second->is_plain()) continue;
    if (found->second->has_children()) {
      destroyed_.push_back(found->first);
      continue;
    }
    const auto list = member_lists_.find(found->second->members().digest());
    found->second->set_parent(nullptr);
    states_.erase(found);
    if (list->second.use_count() == 1) member_lists_.erase(list);
    has_forgotten_ = true;
  }
}

// One that is destroyed and whole is kept, since other members may still have it.
const GroupState* Groups::effective_parent(const GroupState& state) const {
  const auto is_living = [&](const GroupState* parent) {
    const std::lock_guard lock(mutex_);
    return std::ranges::any_of(living_, [&](const auto& entry) { return &entry.first->state() == parent; });
  };
  const GroupState* child = &state;
  while (const GroupState* const parent = child->parent()) {
    if (!child->has_outlived_parent() && (is_living(parent) || !parent->fault())) return parent;
    child = parent;
  }
  return nullptr;
}

void Groups::check_living_parent(const GroupState& state) const {
  for (;;) {
    const GroupState* const parent = effective_parent(state);
    if (!parent || !parent->fault()) return;
    if (parent == effective_parent(state)) parent->check();  // otherwise it is destroyed, and has only just broken
  }
}

void Groups::connect(std::span<const Rank> ranks) {
  const auto has_joined = [](const auto& state) { return state->incarnations().has_value(); };
  const bool may_go_alone = may_set_up_alone(*world_) || std::ranges::none_of(states(), has_joined);
  if (!may_go_alone) agent_.view().check([&](Rank rank) { return std::ranges::count(ranks, rank) != 0; });
  std::vector<Rank> living(ranks.begin(), ranks.end());
  while (!try_collectively(agent_, may_go_alone, [&] { agent_.routes().connect(living); }))
    std::erase_if(living, [&](Rank rank) { return !agent_.view().peer_status(rank).alive; });
  agent_.routes().hold(ranks);
}

std::vector<std::shared_ptr<Group>> Groups::living_groups() const {
  std::vector<std::shared_ptr<Group>> groups;
  const std::lock_guard lock(mutex_);
  for (const auto& [key, living] : living_) groups.push_back(living.group);
  return groups;
}

void Groups::note_left_out(CollectiveCall::Kind kind, const Members* members) {
  refused_creations_.note_call_on_no_group();
  for (const auto& group : living_groups())
    if (!members || (members->size() == group->members().size() && members->covers(group->members())))
      group->note_left_out(kind);
}

void Groups::wait_until_idle() const {
  for (const auto& group : living_groups()) group->wait_until_idle();
}

void Groups::note_overdue(Identity failed) {
  const std::lock_guard lock(mutex_);
  overdue_ = failed;
}

bool Groups::has_overdue_replacement() const {
  const std::lock_guard lock(mutex_);
  return overdue_ && agent_.view().peer_status(overdue_->rank).incarnation == overdue_->incarnation;
}

void Groups::announce_finalize() const {
  // A machine that this rank has left may be staying in case it should restore from the files there.
  if (const Identity self = agent_.self(); self.incarnation > 0)
    agent_.bootstrap().report_taken_over({.rank = self.rank, .incarnation = self.incarnation});
  agent_.bootstrap().report_finalizing();
  for (const auto& group : living_groups()) {
    const std::lock_guard lock(group->attachments().mutex);
    for (const auto& attachment : group->attachments().living) attachment->on_finalize();
  }
}

std::vector<std::shared_ptr<GroupState>> Groups::states() {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<GroupState>> all;
  all.reserve(states_.size());
  for (const auto& [id, state] : states_) all.push_back(state);
  return all;
}

Group& Groups::make(const Members& members, uint64_t tag, uint64_t name,
                    const std::optional<Incarnations>& incarnations, const GroupState* parent) {
  const uint64_t own_ordinal = next_ordinal(name, &Living::own_ordinal);
  uint64_t ordinal = incarnations ? next_ordinal(name, &Living::ordinal) : predecessors_ordinal(name, own_ordinal);
  std::shared_ptr<Group> group;
  const bool may_go_alone = world_ ? may_set_up_alone(*world_) : agent_.settings().set_up_despite_failure;
  const bool opened = incarnations && try_collectively(agent_, may_go_alone, [&] {
                        group = open(members, tag, name, own_ordinal, ordinal, *incarnations, parent);
                      });
  if (opened)
    group->note_opened();
  else
    group = std::make_shared<Group>(*this, arena_, members, !world_);
  const bool may_be_low = !opened && follows_destroyed_group(name, ordinal);
  if (!opened) group->attach_state(state_of(members, name, ordinal, parent));
  GroupState& state = group->state();
  if (incarnations && !opened) {
    // A failure interrupted the creation. Recording the incarnations keeps that failure as the group's fault, and shows
    // which members can still make groups together.
    state.restore(*incarnations, state.round(), state.opening());
    state.suspend();
  }
  if (!opened) withdraw_word_of_destruction(agent_, state);  // this group may stand in for that one
  state.set_finished_loop(0);                                // an earlier group may have had this id
  const std::lock_guard lock(mutex_);
  living_.emplace(group.get(), Living{group, tag, name, ordinal, own_ordinal, may_be_low});
  return *group;
}

std::shared_ptr<Group> Groups::open(const Members& members, uint64_t tag, uint64_t name, uint64_t own_ordinal,
                                    uint64_t& ordinal, const Incarnations& incarnations, const GroupState* parent) {
  // The world has no deadline here: its members cannot disagree about it, and start-up has its own.
  CreationBarrier creation_barrier(agent_, name, world_ ? now() + agent_.settings().startup_timeout : kNever);
  const auto abort_check = [&] {
    incarnations.check(agent_, members);
    if (parent) parent->check();
    creation_barrier.check();
  };
  const auto long_wait_check = [&](Time began) {
    if (world_) creation_barrier.check_long_wait(*this, members, began);
  };
  // The parent's opening is in the subject because a broken parent can interrupt an exchange with no change of
  // incarnations, and the next attempt must not receive its leftover messages.
  ControlExchange control(agent_, members, incarnations,
                          mix(name, parent ? parent->opening() : 0, creation_barrier.attempt()), abort_check,
                          Activity::kSetUp, LongWaitCheck(long_wait_check));
  std::shared_ptr<Group> group;
  const std::exception_ptr fault =
      capture_error([&] { group = std::make_shared<Group>(*this, arena_, members, !world_); });
  try {
    // Members destroy groups at different times, so their lowest free ordinals may differ. They take the highest.
    const RefusedCreations::Record refusals = refused_creations_.record(tag, members);
    std::array<uint64_t, 4> proposal{ordinal, fault ? agent_.self().rank + 1U : 0, control.propose_nonce(),
                                     refusals.recent.used};
    creation_barrier.enter(control, proposal);
    throw_if_any_failed(fault, static_cast<Rank>(proposal[1]) - 1, "halyard_group_create");
    if (const auto rank = proposal[3] == 0 ? std::nullopt : find_member_gone_on(control, agent_.self(), refusals)) {
      refused_creations_.note_mismatch(tag, name);
      fail(HALYARD_MISMATCH,
           "rank {} has gone on after its halyard_group_create was refused, so it is a group away from the others; use "
           "another tag, or call halyard_recover on a group that has all the members",
           *rank);
    }
    ordinal = proposal[0];
    publish_ordinal(control, members, name, own_ordinal, ordinal);
    group->channels().open(control);

    // An earlier group may have had this id. Starting from its last round keeps its recovery requests from breaking
    // this one.
    const std::optional<EpochBroadcast> broadcast = agent_.view().latest_epoch(mix(name, ordinal));
    uint64_t round = broadcast ? broadcast->round : 0;
    control.maximum({&round, 1});
    std::shared_ptr<GroupState> state = state_of(members, name, ordinal, parent);
    state->restore(incarnations, round, proposal[2]);
    group->attach_state(std::move(state));
    return group;
  } catch (...) {
    if (group) group->close();
    throw;
  }
}

// A replacement makes the group alone, and must learn that other members had raised its predecessor's ordinal. The
// member's partners publish that too, since it may fail before its own gossip has left.
void Groups::publish_ordinal(ControlExchange& control, const Members& members, uint64_t name, uint64_t own_ordinal,
                             uint64_t agreed) {
  const auto publish = [&](Rank rank, uint64_t ordinal) {
    const GossipTopic topic(agent_, Gossip::kOrdinal, name, rank, ordinal);
    if (topic.value().value_or(ordinal) != agreed) topic.assign(agreed);
  };
  publish(agent_.self().rank, own_ordinal);
  const std::vector<Rank> partners = members.partners();
  for (const Rank partner : partners) control.send_value(partner, own_ordinal);
  for (const Rank partner : partners) publish(partner, control.receive_value<uint64_t>(partner));
}

std::shared_ptr<const Members> Groups::intern(Members&& members) {
  const std::lock_guard lock(mutex_);
  const uint64_t digest = members.digest();
  if (!member_lists_.contains(digest))
    member_lists_.emplace(digest, std::make_shared<const Members>(std::move(members)));
  return member_lists_.at(digest);
}

// Chooses the incarnations with which to make a new group, or nothing if this process is to make it alone. A
// replacement can join a new group once it has recovered one that contains all the new members. They all took part in
// that recovery, so they agree that the call is collective. The world's incarnations serve if none of the new members
// has failed since. If every candidate has lost a member, the one with the latest failure is chosen.
std::optional<Incarnations> Groups::incarnations_for(const Members& members) {
  // The usual case is tried first, since a process may have made very many groups.
  if (const std::optional<Incarnations> incarnations = world_->state().incarnations();
      incarnations && !incarnations->failure(agent_, members))
    return incarnations->restricted_to(members);
  std::optional<Incarnations> newest;
  Incarnation latest = 0;
  for (const auto& state : states()) {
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

uint64_t Groups::next_ordinal(uint64_t name, uint64_t Living::*kind) const {
  const std::lock_guard lock(mutex_);
  uint64_t next = 0;
  for (const auto& [key, living] : living_)
    if (living.name == name) next = std::max(next, living.*kind + 1);
  return next;
}

uint64_t Groups::predecessors_ordinal(uint64_t name, uint64_t own_ordinal) const {
  uint64_t ordinal =
      GossipTopic(agent_, Gossip::kOrdinal, name, agent_.self().rank, own_ordinal).value().value_or(own_ordinal);
  const std::lock_guard lock(mutex_);
  const auto has_it = [&](const auto& entry) { return entry.second.name == name && entry.second.ordinal == ordinal; };
  while (std::ranges::any_of(living_, has_it)) ++ordinal;
  return ordinal;
}

bool Groups::follows_destroyed_group(uint64_t name, uint64_t ordinal) const {
  const std::lock_guard lock(mutex_);
  const auto does = [&](const auto& entry) { return entry.second.name == name && entry.second.may_be_low; };
  return states_.contains(mix(name, ordinal)) || std::ranges::any_of(living_, does);
}

// Members may differ in the older groups of a name that they still have, but they have made the same newer ones.
std::optional<uint64_t> Groups::find_higher_ordinal(const Group& group, const Incarnations& incarnations) const {
  std::unique_lock lock(mutex_);
  const auto found = living_.find(&group);
  if (found == living_.end()) return std::nullopt;
  const Living own = found->second;
  const auto is_newer = [&](const auto& entry) {
    return entry.second.name == own.name && entry.second.ordinal > own.ordinal;
  };
  const auto was_opened = [&](const auto& entry) { return is_newer(entry) && entry.first->was_opened(); };
  const GossipTopic topic(agent_, Gossip::kOrdinalInRecovery, own.name, std::ranges::count_if(living_, is_newer),
                          incarnations.digest());
  const uint64_t highest = topic.number();
  // If these members have recovered the group of that ordinal already, that is where the number came from.
  const auto other = states_.find(mix(own.name, highest));
  const std::optional<Incarnations> opened_by = other == states_.end() ? std::nullopt : other->second->incarnations();
  const bool is_stale = opened_by && other->second->round() != 0 && opened_by->digest() == incarnations.digest();
  if (highest > own.ordinal && own.may_be_low && !group.was_opened() && !is_stale &&
      std::ranges::none_of(living_, was_opened))
    return highest;
  lock.unlock();
  topic.raise_to(own.ordinal);
  return std::nullopt;
}

Groups::Position Groups::position_of(const Group& group) const {
  const std::lock_guard lock(mutex_);
  Position position;
  const auto found = living_.find(&group);
  if (found == living_.end()) return position;
  for (const auto& [other, living] : living_) {
    if (living.name != found->second.name) continue;
    position.newer += living.ordinal > found->second.ordinal;
    position.may_have_an_older_ones_id |=
        living.ordinal < found->second.ordinal && living.may_be_low && !other->was_opened() && !group.was_opened();
  }
  return position;
}

void Groups::raise_ordinal(const Group& group, uint64_t ordinal) {
  const std::lock_guard lock(mutex_);
  Living& living = living_.at(&group);
  rename(living, living.name, ordinal);
}

// Newer groups make way, and children follow, since their names come from their parent's id.
void Groups::rename(Living& living, uint64_t name, uint64_t ordinal) {
  for (auto& [key, newer] : living_)
    if (name == living.name && newer.name == name && newer.ordinal > living.ordinal && newer.ordinal <= ordinal)
      rename(newer, name, newer.ordinal + ordinal - living.ordinal);
  GroupState& state = living.group->state();
  const uint64_t id = mix(name, ordinal);
  auto own = states_.extract(state.id());
  if (auto destroyed = states_.extract(id)) {
    destroyed.mapped()->set_id(destroyed.key() = own.key());
    states_.insert(std::move(destroyed));
  }
  state.set_id(own.key() = id);
  states_.insert(std::move(own));
  living.group->channels().name(id);
  living.name = name;
  living.ordinal = ordinal;
  for (auto& [key, child] : living_)
    if (key->state().parent() == &state && !key->was_opened())
      rename(child, mix(key->members().digest(), child.tag, id), child.ordinal);
}

std::shared_ptr<GroupState> Groups::state_of(const Members& members, uint64_t name, uint64_t ordinal,
                                             const GroupState* parent) {
  const uint64_t id = mix(name, ordinal);
  const std::lock_guard lock(mutex_);
  if (!states_.contains(id))
    states_.emplace(id, std::make_shared<GroupState>(agent_, member_lists_.at(members.digest()), id));
  states_.at(id)->note_new_group();
  states_.at(id)->set_parent(parent);
  return states_.at(id);
}

}  // namespace halyard
