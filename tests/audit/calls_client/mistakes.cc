// One member makes a mistake in a group that is made for the purpose. Any call may then fail, but none may be wrong.
#include <algorithm>
#include <memory>
#include <numeric>
#include <random>

#include "../client/calls.h"
#include "../client/message_plan.h"
#include "rounds.h"

namespace audit {
namespace {

using Group = std::unique_ptr<halyard_group_s, decltype(&halyard_group_destroy)>;

// Null if this rank is not a member.
Group group_of(const std::vector<int>& ranks, int rank, uint64_t tag) {
  halyard_group group = nullptr;
  if (std::ranges::count(ranks, rank) != 0) {
    must(halyard_group_create_within(HALYARD_WORLD, ranks.data(), ranks.size(), tag, &group));
  }
  return {group, halyard_group_destroy};
}

}  // namespace

halyard_status Rounds::sum_in(halyard_group group, const std::vector<int>& ranks, uint64_t seed) {
  uint64_t sum = mix(seed, rank_), expected = 0;
  for (const int rank : ranks) expected += mix(seed, rank);
  const halyard_status status = halyard_allreduce(group, &sum, &sum, 1, HALYARD_UINT64, HALYARD_SUM);
  if (status == HALYARD_OK) recorder_.expect(Promise::Collectives, sum, expected, "a sum");
  return status;
}

void Rounds::refuse_a_broadcast(const std::vector<int>& ranks, uint64_t seed) {
  const Group group = group_of(ranks, rank_, seed);
  for (uint64_t call = 0; group && call < 4; ++call) {
    uint64_t word = rank_ == ranks[0] ? mix(seed, call) : 0;
    const int root = call == 1 && rank_ == ranks.back() ? -1 : 0;
    if (halyard_broadcast(group.get(), &word, sizeof word, root) != HALYARD_OK) continue;
    recorder_.expect(Promise::Collectives, word, mix(seed, call), "a broadcast after one that was refused");
  }
}

void Rounds::destroy_too_early(const std::vector<int>& ranks, uint64_t seed) {
  const std::vector<int> first{ranks[0], ranks[1]}, second{ranks[0], ranks[2]};
  Group group = group_of(first, rank_, seed);
  if (rank_ == ranks[1]) {
    sleep_for(0.01);
    recorder_.expect(Promise::Collectives, sum_in(group.get(), first, seed) == HALYARD_OK, 0, "a sum made alone");
    return;
  }
  group.reset();
  group = group_of(second, rank_, seed + 1);
  if (rank_ == ranks[2]) sleep_for(0.03);
  if (group) must(sum_in(group.get(), second, seed + 1));
}

void Rounds::sync_for_a_barrier(const std::vector<int>& ranks, uint64_t seed) {
  if (const Group group = group_of(ranks, rank_, seed)) {
    const halyard_status status = rank_ == ranks.back() ? halyard_sync(group.get()) : halyard_barrier(group.get());
    recorder_.expect(Promise::Collectives, status == HALYARD_OK, 0, "a sync that passed for a barrier");
  }
}

void Rounds::mistake_in_a_group(int kind, uint64_t seed) {
  std::vector<int> ranks(size_);
  std::iota(ranks.begin(), ranks.end(), 0);
  std::ranges::shuffle(ranks, std::mt19937_64(seed));
  ranks.resize(3 + mix(seed, 1) % (size_ - 2));
  constexpr std::array kMistakes{&Rounds::refuse_a_broadcast, &Rounds::destroy_too_early, &Rounds::sync_for_a_barrier};
  (this->*kMistakes.at(kind - 1))(ranks, seed);
  recorder_.note("counted", R"("what":"members in rounds with a mistake","times":1)");
}

}  // namespace audit
