// What a launcher says to the watches, in their own datagrams. Any of it may be lost.
#pragma once

#include <span>

#include "base/endpoint.h"
#include "base/function_ref.h"
#include "path/secret.h"
#include "wire/datagram.h"

namespace halyard {

// Tells the watchers of a process that it saw exit, which makes a verdict at once.
// Who those watchers are depends on which ranks have `failed`, as far as the launcher knows.
void announce_exit(const Secret& secret, JobId job, std::span<const Endpoint> endpoints, Identity exited,
                   FunctionRef<bool(Rank)> failed) noexcept;
// Knocks at `seed` in a claimant's name, asking for nothing, so that the two find each other.
void introduce_joiner(const Secret& secret, JobId job, const Admission& joiner, Rank rank,
                      const Endpoint& seed) noexcept;

}  // namespace halyard
