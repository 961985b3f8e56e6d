// Checks of arguments that several calls share. Each throws HALYARD_INVALID_ARGUMENT.
#pragma once

#include "agent/agent.h"
#include "api/boundary.h"

namespace halyard {

inline Rank checked_rank(const Agent& agent, int rank) {
  if (rank < 0 || rank >= agent.size()) [[unlikely]]
    fail(HALYARD_INVALID_ARGUMENT, "there is no rank {}; this job's are 0 to {}", rank, agent.size() - 1);
  return rank;
}

inline std::span<const Rank> checked_ranks(const Agent& agent, const int* ranks, size_t count) {
  for (const int rank : items(ranks, count, "the list of ranks")) checked_rank(agent, rank);
  return {ranks, count};
}

inline Address checked_word(Agent& agent, const void* word, size_t width) {
  if (reinterpret_cast<uintptr_t>(word) & (width - 1)) [[unlikely]]
    fail(HALYARD_INVALID_ARGUMENT, "the word at {} is not aligned to {} bytes", word, width);
  return agent.regions().symmetric_address_of(word, width);
}

// A C caller can pass any number as an enumerator, so the value is read as an integer before it is used.
template <typename Enum>
Enum checked_choice(const Enum& choice, Enum last, const char* what) {
  unsigned number = 0;
  static_assert(sizeof number == sizeof choice);
  __builtin_memcpy(&number, &choice, sizeof number);
  if (number > static_cast<unsigned>(last)) [[unlikely]]
    fail(HALYARD_INVALID_ARGUMENT, "{} is not {}", static_cast<int>(number), what);
  return choice;
}

inline bool contains(std::span<const Rank> ranks, Rank rank) {
  return std::find(ranks.begin(), ranks.end(), rank) != ranks.end();
}

}  // namespace halyard
