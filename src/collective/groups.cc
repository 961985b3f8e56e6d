#include "collective/groups.h"

#include <algorithm>
#include <numeric>

#include "base/digest.h"
#include "base/program_threads.h"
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
  Living world = draft(members, 0, nullptr);
  world.numbering.family = mix(members.digest());
  world.numbering.name = group_name(world.numbering.family, 0, nullptr);  // the program may make one with that list
  world_ =
      &make(members, std::move(world), agent.self().incarnation == 0 ? std::optional(Incarnations()) : std::nullopt);
}

Group& Groups::create(std::vector<Rank> ranks, uint64_t tag, const GroupState* parent, const void* variable) {
  const std::shared_ptr<const Members> list =
      intern(refused_creations_.check_arguments(tag, variable, [&] { return Members(agent_, std::move(ranks)); }));
  const Members& members = *list;
  // A group with a parent breaks with that parent, so it adds nothing that could outlive a lost rank.
  if (!parent && members.size() < world_->members().size() && !has_subgroup_.exchange(true)) note_first_subgroup();
  const Living living = draft(members, tag, parent);
  const std::vector<Rank> partners = members.partners();
  Group& group = make(members, living, incarnations_for(members), parent);
  agent_.routes().hold(partners);
  refused_creations_.note_creation(tag, living.numbering.name, variable);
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
  note_destruction(living_.at(group).numbering);
  const auto entry = living_.extract(group);
  lock.unlock();
  drop_partners(partners);
  group->close();
  // Until it is acknowledged a notice is data, for which a cut between the former partners would evict one.
  const auto is_partner = [&](Rank rank) { return std::ranges::count(partners, rank) != 0; };
  if (has_subgroup_) agent_.completion().flush_messages(is_partner, now() + thresholds::kNoticeWait);
  leave_word_of_destruction(*group);
  group->state().note_destroyed();
  forget_old_states(group->state().id());
}

void Groups::note_destruction(const Numbering& numbering) {
  serials_.push_back({numbering.family, numbering.serial});
  if (serials_.size() > thresholds::kRememberedGroups) serials_.pop_front();
  for (auto& [key, living] : living_) {
    if (living.numbering.family == numbering.family) living.is_in_doubt = false;
    if (living.numbering.is_child_of(numbering)) living.numbering.is_orphan = !numbering.is_agreed;
  }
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

void Groups::note_ended_loop(uint64_t digest) {
  const std::lock_guard lock(mutex_);
  std::erase(ended_loops_, digest);
  ended_loops_.push_back(digest);
  if (ended_loops_.size() > thresholds::kRememberedGroups) ended_loops_.pop_front();
}

bool Groups::has_ended_loop(uint64_t digest) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::count(ended_loops_, digest) != 0;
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

Groups::Living Groups::draft(const Members& members, uint64_t tag, const GroupState* parent) {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find(living_, parent, [](const auto& entry) { return &entry.first->state(); });
  if (parent && found == living_.end()) fail(HALYARD_INVALID_ARGUMENT, "another thread has just destroyed the parent");
  const Numbering* const above = parent ? &found->second.numbering : nullptr;
  Living result{nullptr, tag, {}, 0};
  Numbering& own = result.numbering;
  own.family = mix(members.digest(), tag, above ? above->family : 0);
  own.name = group_name(members.digest(), tag, above);
  if (above) own.lineage = above->lineage;
  own.lineage.push_back(made_++);
  for (const auto [family, serial] : serials_)
    if (family == own.family) own.serial = std::max(own.serial, serial + 1);
  for (const auto& [key, living] : living_) {
    if (living.numbering.family == own.family) own.serial = std::max(own.serial, living.numbering.serial + 1);
    if (living.numbering.name != own.name) continue;
    own.ordinal = std::max(own.ordinal, living.numbering.ordinal + 1);
    result.own_ordinal = std::max(result.own_ordinal, living.own_ordinal + 1);
  }
  return result;
}

Group& Groups::make(const Members& members, Living living, const std::optional<Incarnations>& incarnations,
                    const GroupState* parent) {
  Numbering& own = living.numbering;
  if (!incarnations) own.ordinal = predecessors_ordinal(own.name, living.own_ordinal);
  std::shared_ptr<Group> group;
  const bool may_go_alone = world_ ? may_set_up_alone(*world_) : agent_.settings().set_up_despite_failure;
  const bool opened = incarnations && try_collectively(agent_, may_go_alone,
                                                       [&] { group = open(members, living, *incarnations, parent); });
  if (opened)
    group->note_opened();
  else
    group = std::make_shared<Group>(*this, arena_, members, !world_);
  own.is_agreed = opened;
  own.may_be_low = !opened && follows_destroyed_group(own.name, own.ordinal);
  own.may_skip = !opened && agent_.self().incarnation > 0;
  if (!opened) group->attach_state(state_of(members, own.name, own.ordinal, parent));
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
  living.group = group;
  living_.emplace(group.get(), std::move(living));
  return *group;
}

std::shared_ptr<Group> Groups::open(const Members& members, Living& living, const Incarnations& incarnations,
                                    const GroupState* parent) {
  const uint64_t tag = living.tag;
  const uint64_t name = living.numbering.name;
  uint64_t& ordinal = living.numbering.ordinal;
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
    std::array<uint64_t, 5> proposal{ordinal, fault ? agent_.self().rank + 1U : 0, control.propose_nonce(),
                                     refusals.recent.used, living.numbering.serial};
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
    living.numbering.serial = proposal[4];
    publish_ordinal(control, members, name, living.own_ordinal, ordinal);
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

uint64_t Groups::predecessors_ordinal(uint64_t name, uint64_t own_ordinal) const {
  uint64_t ordinal =
      GossipTopic(agent_, Gossip::kOrdinal, name, agent_.self().rank, own_ordinal).value().value_or(own_ordinal);
  const std::lock_guard lock(mutex_);
  const auto has_it = [&](const auto& entry) {
    return entry.second.numbering.name == name && entry.second.numbering.ordinal == ordinal;
  };
  while (std::ranges::any_of(living_, has_it)) ++ordinal;
  return ordinal;
}

bool Groups::follows_destroyed_group(uint64_t name, uint64_t ordinal) const {
  const std::lock_guard lock(mutex_);
  const auto does = [&](const auto& entry) {
    return entry.second.numbering.name == name && entry.second.numbering.may_be_low;
  };
  return states_.contains(mix(name, ordinal)) || std::ranges::any_of(living_, does);
}

std::vector<Numbering> Groups::family_of(const Group& group) const {
  const uint64_t wanted = living_.at(&group).numbering.family;
  std::vector<Numbering> family;
  for (const auto& [key, living] : living_) {
    if (living.numbering.family != wanted) continue;
    family.push_back(living.numbering);
    family.back().is_broken = key->state().fault().has_value();
  }
  return family;
}

// Members may differ in the older groups of a name that they still have, but they have made the same newer ones.
std::vector<Numbering> Groups::find_higher_id(const Group& group, const Incarnations& incarnations) const {
  std::unique_lock lock(mutex_);
  if (!living_.contains(&group)) return {};
  const Numbering own = living_.at(&group).numbering;
  const std::vector<Numbering> family = family_of(group);
  const Position in_name = position_in_name(family, own);
  const GossipTopic ordinals(agent_, Gossip::kOrdinalInRecovery, own.name, in_name.newer, incarnations.digest());
  const OrdinalOffer offer = OrdinalOffer::unpack(ordinals.number());
  // If these members have recovered the group of that ordinal already, that is where the number came from.
  const auto other = states_.find(mix(own.name, offer.ordinal));
  const std::optional<Incarnations> opened_by = other == states_.end() ? std::nullopt : other->second->incarnations();
  const bool is_stale = opened_by && other->second->round() != 0 && opened_by->digest() == incarnations.digest();
  lock.unlock();

  const Position in_family = position_in_family(family, own);
  const GossipTopic names(agent_, Gossip::kNameInRecovery, own.family, in_family.older, in_family.newer,
                          incarnations.digest());
  if (const uint64_t name = names.number(); own.is_orphan && name > own.name)
    if (auto changed = with_higher_name(family, own, name); !changed.empty()) return changed;
  if (has_raised_name(own)) names.raise_to(own.name);

  const bool has_threads = family.size() > 1 && !has_one_program_thread();
  if (!is_stale && is_to_be_taken(offer, own, in_name, has_threads))
    return with_higher_ordinal(family, own, offer.ordinal);
  if (own.ordinal != 0) ordinals.raise_to(OrdinalOffer{own.ordinal, in_name.older, own.serial, has_threads}.pack());
  return {};
}

// An attempt under a former id has sent messages, which must not pass for those of the group that has the id next.
void Groups::reconcile_id(const Group& group, const Incarnations& incarnations) {
  const std::lock_guard only(renumbering_mutex_);
  std::vector<Numbering> changed = find_higher_id(group, incarnations);
  std::vector<uint64_t> former_ids;
  {
    const std::lock_guard lock(mutex_);
    renumber(std::move(changed), former_ids);
  }
  for (const uint64_t id : former_ids)
    if (const std::optional<EpochBroadcast> request = agent_.view().latest_epoch(id))
      agent_.fencing().broadcast_epoch(id, request->round + 1);
}

// Children follow, since their names come from their parent's id. A destroyed group's state changes places.
void Groups::renumber(std::vector<Numbering> changed, std::vector<uint64_t>& former_ids) {
  for (size_t next = 0; next < changed.size(); ++next) {
    const Numbering numbering = changed[next];
    for (auto& [key, living] : living_) {
      if (living.numbering.is_child_of(numbering) && !living.numbering.is_agreed) {
        changed.push_back(living.numbering);
        changed.back().name = group_name(key->members().digest(), living.tag, &numbering);
      }
      if (living.numbering.lineage != numbering.lineage) continue;
      GroupState& state = key->state();
      const uint64_t id = group_id(numbering);
      former_ids.push_back(group_id(living.numbering));
      living.numbering = numbering;
      living.group->channels().name(id);
      auto own = states_.extract(state.id());
      if (auto other = states_.extract(id)) {
        other.mapped()->set_id(other.key() = own.key());
        states_.insert(std::move(other));
      }
      state.set_id(own.key() = id);
      states_.insert(std::move(own));
    }
  }
}

std::optional<uint64_t> Groups::request_recovery(const Group& group, uint64_t id) {
  const std::lock_guard only(renumbering_mutex_);
  return group.state().id() == id ? std::optional(group.state().request_recovery()) : std::nullopt;
}

Numbering Groups::numbering_of(const Group& group) const {
  const std::lock_guard lock(mutex_);
  return living_.contains(&group) ? living_.at(&group).numbering : Numbering();
}

// Threads matter only where they have several groups to choose from, and could begin before this recovery has ended.
PairingEvidence Groups::evidence_for(const Group& group) const {
  std::unique_lock lock(mutex_);
  if (!living_.contains(&group)) return {};
  const Numbering own = living_.at(&group).numbering;
  const std::vector<Numbering> family = family_of(group);
  lock.unlock();
  return pairing_evidence(family, own, family.size() > 1 && !are_other_threads_idle());
}

bool Groups::pin_id(const Group& group, uint64_t id) {
  const std::scoped_lock lock(renumbering_mutex_, mutex_);
  if (group.state().id() != id) return false;
  if (const auto found = living_.find(&group); found != living_.end()) found->second.numbering.is_agreed = true;
  return true;
}

void Groups::unpin_id(const Group& group) {
  const std::lock_guard lock(mutex_);
  if (const auto found = living_.find(&group); found != living_.end())
    found->second.numbering.is_agreed = group.was_opened();
}

bool Groups::is_family_in_doubt(const Group& group) const {
  const std::lock_guard lock(mutex_);
  return living_.contains(&group) && living_.at(&group).is_in_doubt;
}

void Groups::set_family_in_doubt(const Group& group, bool is) {
  const std::lock_guard lock(mutex_);
  if (!living_.contains(&group)) return;
  const uint64_t family = living_.at(&group).numbering.family;
  for (auto& [key, living] : living_)
    if (living.numbering.family == family) living.is_in_doubt = is;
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
