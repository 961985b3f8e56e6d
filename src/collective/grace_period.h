// The way down the tree. A call that has been decided at the top should end well wherever it still can. Otherwise a
// rank that passes a barrier and dies at once would fail that same barrier for those who are slower to leave it.
#pragma once

#include "base/error.h"
#include "base/time.h"

namespace halyard {

// How long the decision may trail the news of a failure.
constexpr Duration kGracePeriod = 100ms;

// Runs `body`, and returns whether it got to its end without a peer failing.
template <typename Body>
bool completes_without_failure(const Body& body) {
  try {
    body();
    return true;
  } catch (const Error& error) {
    if (error.status() != HALYARD_PEER_FAILED) throw;
    return false;
  }
}

// `wait(abort_check, deadline)` waits for the decision.
template <typename Wait, typename AbortCheck>
void wait_with_grace(const Wait& wait, const AbortCheck& abort_check) {
  try {
    wait(abort_check, kNever);
  } catch (const Error& failure) {
    if (failure.status() != HALYARD_PEER_FAILED) throw;
    try {
      wait([] {}, now() + kGracePeriod);
    } catch (const Error&) {
      throw failure;
    }
  }
}

}  // namespace halyard
