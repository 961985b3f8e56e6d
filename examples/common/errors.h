// The ways in which a run can go wrong.
#pragma once

#include <fmt/format.h>
#include <halyard.h>

#include <stdexcept>

namespace seismic {

// Another rank has failed. With --restarts, every rank starts again.
struct PeerFailed : std::runtime_error {
  explicit PeerFailed(const halyard_error& error) : std::runtime_error(error.message), rank(error.rank) {}
  int rank;
};

// Ranks have read different input. No restart can cure that, so it ends the whole job.
struct Disagreement : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The grid is too small for the ranks. All of them find that out at once, so only one should say it.
struct TooManyRanks : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Anything else ends this rank, with one sentence.
template <typename... Arguments>
[[noreturn]] void fail(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...));
}

inline void must(halyard_status status) {
  if (status == HALYARD_PEER_FAILED) throw PeerFailed(*halyard_last_error());
  if (status != HALYARD_OK) fail("{}", halyard_last_error()->message);
}

}  // namespace seismic
