// The membership datagrams that a launcher sends to failure detectors. Any of them may be lost.
#pragma once

#include <span>

#include "base/endpoint.h"
#include "base/function_ref.h"
#include "path/secret.h"
#include "wire/datagram.h"

namespace halyard {

// Tells a process's observers of a verdict on it, usually its exit. Who those observers are depends on which
// ranks have `failed`, as far as the launcher knows. `heard` is as in Datagram::notice_of.
void announce_verdict(const Secret& secret, JobId job, std::span<const Endpoint> endpoints, const Verdict& verdict,
                      FunctionRef<bool(Rank)> failed, const std::optional<Verdict>& heard = {}) noexcept;
// Tells the detector of one rank, on the launcher's own host, of these verdicts.
void tell_verdicts(const Secret& secret, JobId job, Rank rank, const Endpoint& endpoint,
                   std::span<const Verdict> verdicts) noexcept;

}  // namespace halyard
