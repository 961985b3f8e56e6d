// Making teams, and asking about them.
#include <algorithm>
#include <span>
#include <string>

#include "shmem/pe.h"

namespace halyard::shmem {
namespace {

// A team that a split asks for, in the parent's numbering.
struct Child {
  int start;
  int stride;
  int size;
  const shmem_team_config_t* config;
  long config_mask;
  shmem_team_t* handle;

  bool fits(const Team& parent) const {
    const int64_t last = start + (int64_t{size} - 1) * stride;
    return size > 0 && (stride != 0 || size == 1) && std::min<int64_t>(start, last) >= 0 &&
           std::max<int64_t>(start, last) < parent.size();
  }
  bool has_valid_config() const {
    return config_mask == 0 || (config_mask == SHMEM_TEAM_NUM_CONTEXTS && config && config->num_contexts >= 0);
  }
};

// Sets the child's handle if this PE is in it.
halyard_status join(const Child& child, Team& parent, Pe& pe) {
  const uint64_t tag = parent.next_child_tag(child.start, child.size == 1 ? 1 : child.stride, child.size);
  std::vector<int> ranks(child.size);
  for (int i = 0; i < child.size; ++i) ranks[i] = parent.rank_of(child.start + i * child.stride);
  if (std::find(ranks.begin(), ranks.end(), pe.rank) == ranks.end()) return HALYARD_OK;

  Team& team = pe.teams.add(std::move(ranks), tag);
  *child.handle = handle_of(team);
  if (child.config_mask != 0 && child.config) team.num_contexts = child.config->num_contexts;
  return team.open();
}

// Either every PE of the parent gets its children, or none does.
int split(Team& parent, std::span<const Child> children) {
  Pe& pe = this_pe();
  if (!ok(parent.open())) return 1;

  // A PE that lacks room refuses its call, which the others see as a mismatch. So the later cause here explains the
  // earlier.
  enum Outcome : int32_t { kMade, kRefused, kMismatch, kNoRoom };
  int32_t failed = kMade;
  std::string mismatch = "the PEs' arguments to a team's split differ";
  for (const Child& child : children) {
    const halyard_status status = join(child, parent, pe);
    if (status == HALYARD_MISMATCH) mismatch = halyard_last_error()->message;
    const Outcome outcome = status == HALYARD_NO_RESOURCES           ? kNoRoom
                            : status == HALYARD_MISMATCH             ? kMismatch
                            : ok(status) && child.has_valid_config() ? kMade
                                                                     : kRefused;
    failed = std::max<int32_t>(failed, outcome);
  }
  if (!ok(halyard_allreduce(parent.group(), &failed, &failed, 1, HALYARD_INT32, HALYARD_MAX))) failed = kRefused;
  if (failed == kMismatch) fatal("%s: %s", halyard_status_name(HALYARD_MISMATCH), mismatch.c_str());
  for (const Child& child : children) {
    if (!failed || *child.handle == SHMEM_TEAM_INVALID) continue;
    pe.teams.remove(team_of(*child.handle));
    *child.handle = SHMEM_TEAM_INVALID;
  }
  return failed ? 1 : 0;
}

}  // namespace
}  // namespace halyard::shmem

using namespace halyard::shmem;

SHMEMI_CALL(int, shmem_team_split_strided,
            (shmem_team_t parent_team, int start, int stride, int size, const shmem_team_config_t* config,
             long config_mask, shmem_team_t* new_team)) {
  *new_team = SHMEM_TEAM_INVALID;
  if (parent_team == SHMEM_TEAM_INVALID) return 1;
  Team& parent = team_of(parent_team);
  const Child child{start, stride, size, config, config_mask, new_team};
  return child.fits(parent) ? split(parent, {&child, 1}) : 1;
}

SHMEMI_CALL(int, shmem_team_split_2d,
            (shmem_team_t parent_team, int xrange, const shmem_team_config_t* xaxis_config, long xaxis_mask,
             shmem_team_t* xaxis_team, const shmem_team_config_t* yaxis_config, long yaxis_mask,
             shmem_team_t* yaxis_team)) {
  *xaxis_team = *yaxis_team = SHMEM_TEAM_INVALID;
  if (parent_team == SHMEM_TEAM_INVALID || xrange < 1) return 1;
  Team& parent = team_of(parent_team);
  const int width = std::min(xrange, parent.size());
  const int x = parent.me() % width;
  const int row_start = parent.me() - x;
  const Child row_and_column[] = {
      {row_start, 1, std::min(width, parent.size() - row_start), xaxis_config, xaxis_mask, xaxis_team},
      {x, width, (parent.size() - x - 1) / width + 1, yaxis_config, yaxis_mask, yaxis_team}};
  return split(parent, row_and_column);
}

SHMEMI_CALL(void, shmem_team_destroy, (shmem_team_t team)) {
  if (team != SHMEM_TEAM_INVALID) this_pe().teams.remove(team_of(team));
}

SHMEMI_CALL(int, shmem_team_my_pe, (shmem_team_t team)) { return team == SHMEM_TEAM_INVALID ? -1 : team_of(team).me(); }

SHMEMI_CALL(int, shmem_team_n_pes, (shmem_team_t team)) {
  return team == SHMEM_TEAM_INVALID ? -1 : team_of(team).size();
}

SHMEMI_CALL(int, shmem_team_translate_pe, (shmem_team_t src_team, int src_pe, shmem_team_t dest_team)) {
  if (src_team == SHMEM_TEAM_INVALID || dest_team == SHMEM_TEAM_INVALID) return -1;
  return team_of(dest_team).pe_of(team_of(src_team).rank_of(src_pe));
}

SHMEMI_CALL(int, shmem_team_get_config, (shmem_team_t team, long config_mask, shmem_team_config_t* config)) {
  if (team == SHMEM_TEAM_INVALID) return 1;
  if (config_mask == 0) return 0;
  if (config_mask != SHMEM_TEAM_NUM_CONTEXTS || !config) return 1;
  config->num_contexts = team_of(team).num_contexts;
  return 0;
}
