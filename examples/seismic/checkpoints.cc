#include "checkpoints.h"

#include <map>

#include "wave.h"

namespace seismic {
namespace {

constexpr halyard_context_s* kContext = HALYARD_DEFAULT_CONTEXT;

template <typename T>
T* allocate(size_t count) {
  void* memory = nullptr;
  must(halyard_alloc(count * sizeof(T), 0, &memory));
  return static_cast<T*>(memory);
}

}  // namespace

// Each host's members are dealt out to those of the next host. On one host, each goes to the next member.
std::vector<Checkpoints::Shelf> Checkpoints::choose_keepers(int first_rank, int members) {
  std::map<int, std::vector<int>> hosts;
  for (int rank = first_rank; rank < first_rank + members; ++rank) {
    int host = 0;
    must(halyard_host_of(rank, &host));
    hosts[host].push_back(rank);
  }
  std::vector<Shelf> keepers(members);
  const std::vector<int>* wards = &hosts.rbegin()->second;
  for (const auto& [host, ranks] : hosts) {
    for (size_t i = 0; i < wards->size(); ++i)
      keepers[(*wards)[i] - first_rank] = {ranks[(i + 1) % ranks.size()], static_cast<int>(1 + i / ranks.size())};
    wards = &ranks;
  }
  return keepers;
}

Checkpoints::Checkpoints(const Survey& survey, const Team& team, std::span<float> state)
    : team_(team), state_(state), interval_(survey.checkpoint_every) {
  shelves_ = {Shelf{team.rank_of(team.member), 0}, choose_keepers(team.rank_of(0), team.size)[team.member]};

  // Every rank allocates the same, so it is the most that any needs. Pages that are never touched cost nothing. A
  // replacement has nobody to ask at this point, so each rank works it out alone.
  int shelves = 0;
  for (int shot = 0; shot < survey.shots; ++shot)
    for (const Shelf shelf : choose_keepers(shot * team.size, team.size)) shelves = std::max(shelves, shelf.index + 1);
  const Box grid = survey.grid();
  for (int x = 1; x <= team.size; ++x)
    for (int y = 1; team.size % x == 0 && x * y <= team.size; ++y)
      if (const int z = team.size / x / y; x * y * z == team.size) {
        const Box largest{{}, {grid.length(0) / x + 1, grid.length(1) / y + 1, grid.length(2) / z + 1}};
        capacity_ = std::max(capacity_, Wave::state_size(survey, largest) + survey.receivers.size() * survey.steps);
      }
  labels_ = allocate<uint64_t>(2 * shelves);
  copies_ = allocate<float>(2 * shelves * capacity_);
}

// The fence takes the old label off before the first byte changes. The signal puts the new one on only after the last
// has landed. So, whenever this rank dies, a label tells the truth.
void Checkpoints::store(Shelf shelf, int step) {
  uint64_t* label = labels(shelf) + slot(step);
  must(halyard_put_signal(kContext, nullptr, nullptr, 0, label, 0, HALYARD_SIGNAL_SET, shelf.rank));
  must(halyard_fence(kContext));
  must(halyard_put_signal(kContext, copy(shelf, step), state_.data(), state_.size_bytes(), label, step,
                          HALYARD_SIGNAL_SET, shelf.rank));
}

void Checkpoints::save(int step) {
  for (const Shelf shelf : shelves_) store(shelf, step);
  must(halyard_barrier(team_.group));
}

int Checkpoints::restore() {
  using Held = std::array<uint64_t, 4>;  // the labels on a member's two shelves
  Held mine{};
  for (int i = 0; i < 2; ++i)
    must(halyard_get(kContext, &mine[2 * i], labels(shelves_[i]), 2 * sizeof(uint64_t), shelves_[i].rank));
  std::vector<Held> all(team_.size);
  must(halyard_allgather(team_.group, &mine, all.data(), sizeof mine));

  int step = 0;
  for (const uint64_t label : mine)
    if (std::ranges::all_of(all, [&](const Held& held) { return std::ranges::count(held, label) > 0; }))
      step = std::max<int>(step, label);
  if (step == 0) {
    std::ranges::fill(state_, 0);
    return 0;
  }

  const auto holds = [&](int i) { return mine[2 * i + slot(step)] == static_cast<uint64_t>(step); };
  const Shelf whole = shelves_[holds(0) ? 0 : 1];
  must(halyard_get(kContext, state_.data(), copy(whole, step), state_.size_bytes(), whole.rank));
  // The copies that went with the failed rank are made again, so that the next failure finds two.
  for (int i = 0; i < 2; ++i)
    if (!holds(i)) store(shelves_[i], step);
  must(halyard_barrier(team_.group));
  return step;
}

}  // namespace seismic
