// Teams, active sets and contexts. Each team and each active set has a Halyard group for its collectives.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <tuple>
#include <vector>

#include "shmem/handle.h"

namespace halyard::shmem {

class Team {
 public:
  // `tag` tells this team from others with the same ranks, and is the same on each of them.
  Team(std::vector<int> ranks, int own_rank, uint64_t tag);
  Team(const Team&) = delete;
  Team& operator=(const Team&) = delete;
  ~Team();

  int size() const { return static_cast<int>(ranks_.size()); }
  int me() const { return me_; }
  const std::vector<int>& ranks() const { return ranks_; }
  // These two give -1 for one that is not in the team.
  int rank_of(int pe) const { return pe >= 0 && pe < size() ? ranks_[pe] : -1; }
  int pe_of(int rank) const;

  // The group is made when it is first needed, so a team that has no collectives needs none. Collective.
  halyard_status open();
  halyard_group group() const { return *group_; }
  bool sync() const { return ok(halyard_sync(group())); }
  void use_world_group() { group_ = HALYARD_WORLD; }
  // Opens the paths to every PE of the team, once, under the start-up deadline.
  bool connect();
  // For the collectives' own puts, whose quiet must not wait for the program's.
  halyard_context context();

  // For a child with these PEs of this team.
  uint64_t next_child_tag(int start, int stride, int size);

  static constexpr const char* kKind = "team";
  const Handle<Team> handle{*this};
  int num_contexts = 0;
  // For an active set's. They rise only under the mutex of those.
  uint64_t calls_begun = 0;
  std::atomic<int> calls_under_way{0};

 private:
  std::vector<int> ranks_;
  int me_;
  uint64_t tag_;
  std::map<std::tuple<int, int, int>, uint64_t> children_;  // how many there have been with each start, stride and size
  bool connected_ = false;
  std::optional<halyard_group> group_;
  halyard_context context_ = nullptr;
};

struct Context {
  halyard_context context;
  shmem_team_t team_handle;
  const Team* team;
  const Handle<Context> handle{*this};

  static constexpr const char* kKind = "context";
};

// Owns every team, active set and context of this PE. Any thread may use it.
class Teams {
 public:
  void create_world(int rank, int size);
  void clear();

  Team& world() { return *world_; }
  Team& shared();
  // The team lasts at least until the caller lowers its `calls_under_way`.
  Team& enter_active_set(int start, int log_stride, int size, uint64_t sync_offset);

  Team& add(std::vector<int> ranks, uint64_t tag);
  void remove(const Team& team);

  Context& add(halyard_context context, shmem_team_t team);
  void remove(const Context* context);
  // Those of one team, or all of them.
  void destroy_contexts(const Team* team = nullptr);
  // Visits the program's own contexts. None is being destroyed meanwhile.
  void for_each_context(const std::function<void(halyard_context)>& visit);

 private:
  using TeamsBySync = std::map<uint64_t, Team>;
  halyard_status drop_old_teams(TeamsBySync& teams, Team& fresh);

  std::shared_mutex destroying_;  // shared by the threads that destroy contexts, and taken before `mutex_`
  std::mutex mutex_;
  std::unique_ptr<Team> world_;
  std::unique_ptr<Team> shared_;
  std::list<Team> splits_;  // in the order in which they were made
  std::map<const Context*, std::unique_ptr<Context>> contexts_;

  std::mutex active_sets_mutex_;
  std::map<std::tuple<int, int, int>, TeamsBySync> active_sets_;
};

// Ends the process if the handle is SHMEM_TEAM_INVALID, or names no team.
Team& team_of(shmem_team_t handle);
inline shmem_team_t handle_of(Team& team) { return team.handle.as<shmem_team_t>(); }

// The team that stands for an active set, until the end of the statement.
class ActiveSet {
 public:
  explicit ActiveSet(Team& team) : team_(team) {}
  ActiveSet(const ActiveSet&) = delete;
  ActiveSet& operator=(const ActiveSet&) = delete;
  ~ActiveSet();
  shmem_team_t team() const { return handle_of(team_); }

 private:
  Team& team_;
};
ActiveSet active_set(int start, int log_stride, int size, const long* sync);

// Runs a collective, which takes the team and says whether it succeeded, and gives the standard's return code.
template <typename Body>
int collectively(shmem_team_t handle, const Body& body) {
  Team& team = team_of(handle);
  return ok(team.open()) && body(team) ? 0 : 1;
}

}  // namespace halyard::shmem
