// The membership datagrams that a launcher sends to failure detectors. Any of them may be lost.
#pragma once

#include <span>

#include "base/endpoint.h"
#include "base/function_ref.h"
#include "path/secret.h"
#include "wire/datagram.h"

namespace halyard {

// Tells a process's observers of a verdict on it, usually its exit. Who those observers are depends on which
// ranks have `failed`, as far as the launcher knows.
void announce_verdict(const Secret& secret, JobId job, std::span<const Endpoint> endpoints, const Verdict& verdict,
                      FunctionRef<bool(Rank)> failed) noexcept;
// Sends `seed` a join request in `joiner`'s name that asks for nothing, so that two joiners learn of each other.
void introduce_joiner(const Secret& secret, JobId job, const Admission& joiner, Rank rank,
                      const Endpoint& seed) noexcept;

}  // namespace halyard
