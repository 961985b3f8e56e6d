// Only rank 0 reads, writes and prints. This is how data gets from it to the other ranks, and back.
#pragma once

#include "errors.h"
#include "model.h"

namespace seismic {

// Rank 0 has met an error, and has said which. Every rank throws this.
struct Refused : std::exception {};

int own_rank();

template <typename... Arguments>
void say(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (own_rank() == 0) fmt::print("{}\n", fmt::format(format, std::forward<Arguments>(arguments)...));
}

// All the rest are collective.

void at_rank_0(const std::function<void()>& work);

template <typename Value>
void broadcast(Value& value) {
  static_assert(std::is_trivially_copyable_v<Value>);
  must(halyard_broadcast(HALYARD_WORLD, &value, sizeof value, 0));
}

template <typename Value>
void broadcast(std::vector<Value>& values) {
  size_t count = values.size();
  broadcast(count);
  values.resize(count);
  if (count > 0) must(halyard_broadcast(HALYARD_WORLD, values.data(), count * sizeof(Value), 0));
}

// Each value must be zero at every rank but one. The sums are then exact, on any number of ranks.
void add_up_shares(std::vector<float>& values);

// Returns a model that has only the columns which `block` needs. No rank but 0 calls `model.read`.
Model distribute(Model model, const Box& block);

// Each rank gives the values of its `part` of a volume. Rank 0 gets the whole, and the others nothing.
std::vector<float> collect(const std::vector<float>& values, const Box& part, Point size);

}  // namespace seismic
