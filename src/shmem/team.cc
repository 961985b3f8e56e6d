#include "shmem/team.h"

#include <algorithm>
#include <array>
#include <initializer_list>
#include <numeric>

#include "shmem/pe.h"
#include "shmem/thresholds.h"

namespace halyard::shmem {
namespace {

// Keeps the tags of different kinds of team apart, and apart from the small ones that a program gives its own groups.
enum Kind : uint64_t { kWorld = 0x73686d656d00, kShared, kActiveSet, kSplit };

uint64_t mix(std::initializer_list<uint64_t> values) {
  uint64_t hash = 0;
  for (const uint64_t value : values) {
    hash = (hash ^ value) * 0x9e3779b97f4a7c15;
    hash ^= hash >> 32;
  }
  return hash;
}

}  // namespace

Team::Team(std::vector<int> ranks, int own_rank, uint64_t tag)
    : ranks_(std::move(ranks)), me_(pe_of(own_rank)), tag_(tag) {}

Team::~Team() {
  if (group_ && *group_ != HALYARD_WORLD) halyard_group_destroy(*group_);
  if (context_) halyard_context_destroy(context_);
}

int Team::pe_of(int rank) const {
  // Splitting keeps ranks in order, or reverses them.
  const auto found = ranks_.front() < ranks_.back()
                         ? std::lower_bound(ranks_.begin(), ranks_.end(), rank)
                         : std::lower_bound(ranks_.begin(), ranks_.end(), rank, std::greater{});
  return found != ranks_.end() && *found == rank ? static_cast<int>(found - ranks_.begin()) : -1;
}

halyard_status Team::open() {
  if (group_) return HALYARD_OK;
  halyard_group group = nullptr;
  // The group is a child of the world, so it breaks whenever the world does. Otherwise a PE that has given up after a
  // failure would leave the rest of an unharmed team waiting.
  const auto create = [&] {
    return halyard_group_create_within(HALYARD_WORLD, ranks_.data(), ranks_.size(), tag_, &group);
  };
  halyard_status status = create();
  // This may be the first collective on an active set, and a PE may come to that as late as it likes.
  while (status == HALYARD_TIMED_OUT && halyard_last_error()->rank >= 0) status = create();
  if (status == HALYARD_OK) group_ = group;
  return status;
}

bool Team::connect() {
  if (!connected_) connected_ = ok(halyard_connect(ranks_.data(), ranks_.size()));
  return connected_;
}

halyard_context Team::context() {
  if (!context_) ok(halyard_context_create(&context_));
  return context_;
}

uint64_t Team::next_child_tag(int start, int stride, int size) {
  return mix(
      {tag_, uint64_t(ranks_.front()), uint64_t(ranks_.back()), ranks_.size(), ++children_[{start, stride, size}]});
}

void Teams::create_world(int rank, int size) {
  std::vector<int> ranks(size);
  std::iota(ranks.begin(), ranks.end(), 0);
  world_ = std::make_unique<Team>(std::move(ranks), rank, mix({kWorld}));
  world_->use_world_group();
}

void Teams::clear() {
  const std::lock_guard lock(mutex_);
  active_sets_.clear();
  splits_.clear();
  shared_.reset();
  world_.reset();
}

Team& Teams::shared() {
  const std::lock_guard lock(mutex_);
  if (!shared_) shared_ = std::make_unique<Team>(this_pe().shared_ranks, world_->me(), mix({kShared}));
  return *shared_;
}

Team& Teams::enter_active_set(int start, int log_stride, int size, uint64_t sync_offset) {
  std::unique_lock lock(active_sets_mutex_);
  const auto enter = [](Team& team) -> Team& {
    ++team.calls_begun;
    ++team.calls_under_way;
    return team;
  };
  TeamsBySync& teams = active_sets_[{start, log_stride, size}];
  if (const auto found = teams.find(sync_offset); found != teams.end()) return enter(found->second);

  std::vector<int> ranks(size);
  for (int i = 0; i < size; ++i) ranks[i] = start + (i << log_stride);
  Team& team =
      teams.try_emplace(sync_offset, std::move(ranks), world_->me(), mix({kActiveSet, sync_offset})).first->second;
  enter(team);
  lock.unlock();
  if (team.me() < 0) fatal("this PE is not in the active set (%d, %d, %d) that it named", start, log_stride, size);
  if (ok(team.open())) ok(drop_old_teams(teams, team));
  return team;
}

// A program may give each call a pSync of its own, so a set's teams cannot all be kept. One goes at all its PEs or at
// none, once they have all finished the same calls on it. Every PE has come to `fresh` and votes without waiting, even
// for the lock, so the calls that this holds back cannot hold up the vote.
halyard_status Teams::drop_old_teams(TeamsBySync& teams, Team& fresh) {
  std::unique_lock lock(active_sets_mutex_, std::try_to_lock);
  int32_t drops = lock && teams.size() > kMostTeamsOfAnActiveSet;
  if (lock && !drops) lock.unlock();
  halyard_status status = halyard_allreduce(fresh.group(), &drops, &drops, 1, HALYARD_INT32, HALYARD_MIN);
  if (status != HALYARD_OK || !drops) return status;

  // The PEs' lists may differ, so they compare them by buckets. Each has a digest, and then its complement.
  constexpr size_t kBuckets = 256;
  std::array<uint64_t, 2 * kBuckets> most{};
  const auto bucket_of = [&](uint64_t offset) { return &most[mix({offset}) % kBuckets * 2]; };
  for (const auto& [offset, team] : teams) bucket_of(offset)[0] += mix({kActiveSet, offset, team.calls_begun});
  for (size_t at = 0; at < most.size(); at += 2) most[at + 1] = ~most[at];
  for (const auto& [offset, team] : teams)
    if (team.calls_under_way != 0) std::fill_n(bucket_of(offset), 2, UINT64_MAX);
  status = halyard_allreduce(fresh.group(), most.data(), most.data(), most.size(), HALYARD_UINT64, HALYARD_MAX);
  if (status == HALYARD_OK)
    std::erase_if(teams, [&](const auto& each) { return bucket_of(each.first)[0] == ~bucket_of(each.first)[1]; });
  return status;
}

Team& Teams::add(std::vector<int> ranks, uint64_t tag) {
  const std::lock_guard lock(mutex_);
  return splits_.emplace_back(std::move(ranks), world_->me(), tag);
}

void Teams::remove(const Team& team) {
  destroy_contexts(&team);
  std::list<Team> removed;  // destroyed once the lock is released
  const std::lock_guard lock(mutex_);
  const auto found = std::find_if(splits_.begin(), splits_.end(), [&](const Team& split) { return &split == &team; });
  if (found == splits_.end()) fatal("shmem_team_destroy was given a predefined team");
  removed.splice(removed.end(), splits_, found);
}

Context& Teams::add(halyard_context context, shmem_team_t team) {
  std::unique_ptr<Context> owned(new Context{context, team, &team_of(team)});
  Context& added = *owned;
  const std::lock_guard lock(mutex_);
  contexts_.emplace(&added, std::move(owned));
  return added;
}

void Teams::remove(const Context* context) {
  std::shared_lock destroying(destroying_);
  std::unique_lock lock(mutex_);
  const auto removed = contexts_.extract(context);
  lock.unlock();
  if (!removed) fatal("shmem_ctx_destroy was given a context that another thread is destroying");
  const halyard_status status = halyard_context_destroy(context->context);
  destroying.unlock();  // an error may run exit handlers
  ok(status);
}

void Teams::for_each_context(const std::function<void(halyard_context)>& visit) {
  const std::lock_guard keep(destroying_);
  std::vector<halyard_context> all;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [context, owner] : contexts_) all.push_back(context->context);
  }
  for (const halyard_context context : all) visit(context);
}

void Teams::destroy_contexts(const Team* team) {
  std::vector<const Context*> chosen;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [context, owner] : contexts_) {
      if (!team || context->team == team) chosen.push_back(context);
    }
  }
  for (const Context* context : chosen) remove(context);
}

Team& team_of(shmem_team_t handle) {
  Teams& teams = initialized_pe().teams;
  if (handle == SHMEM_TEAM_WORLD) return teams.world();
  if (handle == SHMEM_TEAM_SHARED) return teams.shared();
  if (handle == SHMEM_TEAM_INVALID) fatal("a collective was called on SHMEM_TEAM_INVALID");
  return Handle<Team>::find(handle);
}

ActiveSet::~ActiveSet() { --team_.calls_under_way; }

ActiveSet active_set(int start, int log_stride, int size, const long* sync) {
  Pe& pe = initialized_pe();
  if (start < 0 || log_stride < 0 || log_stride > 30 || size < 1 ||
      start + ((int64_t{size} - 1) << log_stride) >= pe.size) {
    fatal("the active set (%d, %d, %d) does not fit in a job of %d PEs", start, log_stride, size, pe.size);
  }
  // Threads may run collectives on one set at once if each has its own pSync, so each pSync has its own group.
  return ActiveSet(pe.teams.enter_active_set(start, size == 1 ? 0 : log_stride, size, symmetric_offset(sync)));
}

}  // namespace halyard::shmem
