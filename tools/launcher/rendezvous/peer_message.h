// What one launcher says to another through the hubs. Any of it may be lost, so whoever needs an answer asks again.
#pragma once

#include "launcher/placement/messages.h"
#include "launcher/slow_hosts/host_load.h"

namespace halyard::launcher::rendezvous {

using Round = uint32_t;  // of gathering

// From a launcher that has just taken an index, to any holder.
struct WantJob {
  HALYARD_FIELDS()
};

// The answer: what a launcher needs in order to start replacements in the running job.
struct RunningJob {
  JobId job = 0;
  Round next_round = 0;  // of endpoints
  uint32_t failure_timeout_ms = 0;
  Bytes endpoints;  // in the code of launcher/delta_code.h
  Bytes input;      // a copy of rank 0's standard input, if there is one
  HALYARD_FIELDS(job, next_round, failure_timeout_ms, endpoints, input)
};

// To the holder of a rank that has exited: some rank is waiting for its replacement.
struct Awaited {
  HALYARD_FIELDS()
};

enum class DrainReason : uint8_t {
  kCommand,     // `halyard drain`: the ranks go to a spare or to the other hosts, and the launcher exits
  kSlow,        // they go only to a spare, and the launcher becomes a spare of last resort
  kUnreliable,  // the same, but with no checkpoint, since the ranks here cannot stay in the job
  kSignal,      // they go wherever they can, and the launcher exits
};

// To a holder: move your ranks away.
struct DrainRequest {
  DrainReason reason{};
  placement::Version since = 0;  // of the holder that is meant, so that a late copy does no harm
  HALYARD_FIELDS(reason, since)
};

enum class DrainState : uint8_t { kNone, kAsked, kAccepted, kMoved, kNoRoom, kNoRestarts, kNoHolder, kNotRunning };

struct DrainReply {
  HostIndex host = 0;
  DrainState state{};
  HALYARD_FIELDS(host, state)
};

// From the first coordinator to the voters, while a spare is free: report your load since the last such message.
struct WantLoad {
  HALYARD_FIELDS()
};

// From the first coordinator to the other hosts: for the next few windows, report your load if your machine is slow.
struct WatchLoad {
  slow_hosts::TypicalLoad typical;
  HALYARD_FIELDS(typical)
};

struct LoadReport {
  slow_hosts::HostLoad load;
  HALYARD_FIELDS(load)
};

using PeerMessage = std::variant<placement::Envelope, WantJob, RunningJob, Awaited, DrainRequest, DrainReply, WantLoad,
                                 LoadReport, WatchLoad>;

}  // namespace halyard::launcher::rendezvous
