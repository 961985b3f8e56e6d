#include "team.h"

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <stdexcept>

#include "variables.h"

namespace audit {
namespace {

int team_of(int rank, int teams) {
  int host = 0;
  must(halyard_host_of(rank, &host));
  return host % teams;
}

// Registered memory must stay until the process has left its incarnation, so the next team frees it.
std::vector<std::unique_ptr<void, decltype(&std::free)>> registered_blocks;

void* symmetric(size_t bytes, bool registered) {
  void* memory = registered ? registered_blocks.emplace_back(std::calloc(bytes, 1), &std::free).get() : nullptr;
  must(registered ? halyard_register(memory, bytes) : halyard_alloc(bytes, 0, &memory));
  return memory;
}

PeerArea* make_areas(bool registered) {
  if (!variants.variables) return static_cast<PeerArea*>(symmetric(kMostMembers * sizeof(PeerArea), registered));
  std::memset(variables.areas, 0, sizeof variables.areas);
  must(halyard_register(&variables, sizeof variables));
  return variables.areas;
}

}  // namespace

Team::Team(const Recorder& recorder, int teams, bool registered) {
  registered_blocks.clear();
  int rank = 0, job = 0;
  must(halyard_rank(&rank));
  must(halyard_size(&job));
  must(halyard_incarnation(&incarnation));
  number = team_of(rank, teams);
  for (int other = 0; other < job; ++other)
    if (team_of(other, teams) == number) ranks.push_back(other);
  if (size() > (variants.variables ? std::ssize(variables.areas) : kMostMembers))
    throw std::length_error("a team is too large; ask for more teams");

  stagger(recorder, "areas");
  areas = make_areas(registered);
  stagger(recorder, "shared");
  shared = static_cast<SharedWords*>(symmetric(sizeof(SharedWords), false));
  if (variants.rare_calls) rare_memory = static_cast<RareCallMemory*>(symmetric(sizeof(RareCallMemory), registered));
  must(halyard_context_create(&side));
  stagger(recorder, "group");
  if (teams > 1) must(halyard_group_create(ranks.data(), ranks.size(), 0, &group));
  stagger(recorder, "inner group");
  must(halyard_group_create_within(group, ranks.data(), ranks.size(), 1, &inner));
  must(halyard_group_member(group, &me));
  std::vector<halyard_edge> edges;
  edges.reserve(kEdges.size());
  for (int edge = 0; edge < std::ssize(kEdges); ++edge)
    edges.push_back({neighbour(edge), edge, edge ^ 1, kEdges[edge].bytes(), kEdges[edge ^ 1].bytes()});
  stagger(recorder, "halo");
  must(halyard_halo_create(group, edges.data(), edges.size(), &halo));
}

int Team::failed_member(const halyard_error& error) const {
  const int member = static_cast<int>(std::ranges::find(ranks, error.rank) - ranks.begin());
  return member == size() || member == me ? -1 : member;
}

halyard_wait_options Team::whole() const {
  halyard_wait_options options{};
  options.size = sizeof options;
  options.group = group;
  return options;
}

uint64_t Team::wait(const uint64_t& word, halyard_compare compare, uint64_t value) const {
  const halyard_wait_options options = whole();
  uint64_t seen = 0;
  must(halyard_wait(&word, compare, value, &options, &seen));
  return seen;
}

void Team::signal(int member, uint64_t& word, uint64_t value, halyard_signal_op op) const {
  must(halyard_put_signal(HALYARD_DEFAULT_CONTEXT, nullptr, nullptr, 0, &word, value, op, ranks[member]));
}

bool Team::direct() const {
  return std::ranges::any_of(ranks, [&](int rank) {
    int can = 0;
    return rank != ranks[me] && halyard_can_point_to(areas, rank, &can) == HALYARD_OK && can;
  });
}

}  // namespace audit
