// What a rank and `halyard run` say to each other, over the packet socket that the rank inherits.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/endpoint.h"
#include "base/error.h"
#include "base/handles.h"
#include "bootstrap/milestone.h"

namespace halyard {

// From a rank to its launcher.
struct Report {
  enum class Kind : uint32_t {
    kEndpoint = 1,  // `endpoint` is this process's, and it waits for a Welcome; may carry its pidfd
    kOverdue,       // its start-up deadline has passed, and it asks who is missing
    kJoined,        // `rank` is now at `endpoint`
    kVerdict,       // it has heard `verdict`
    kEvicted,       // it is out of the job, for the reason in `verdict`
    kFinalized,
    kAbort,     // with `exit_status`; a refusal answers it, once every launcher knows
    kPage,      // carries its status page, for a trace if the job fails
    kEviction,  // it has decided `eviction`
    kStarting,  // it has entered halyard_init
    kExiting,   // it has called exit with `exit_status`, which a wrapper might not pass on
    // The rest are explained in bootstrap.h.
    kCheckpointing,
    kNotCheckpointing,
    kReadyToMove,
    kAwaitingReplacement,
    kDependencyLost,
    kInSubgroup,
    kMilestone,
    kRecovered,
    kGroupUnreachable,
  };

  Kind kind{};
  Rank rank = kNoRank;
  Endpoint endpoint;
  Verdict verdict;
  Eviction eviction;
  int32_t exit_status = 0;
  uint32_t failure_timeout_ms = 0;  // with kEndpoint, since every rank must have the same
  Milestone milestone{};
  uint64_t step = 0;  // with kMilestone
};
static_assert(std::has_unique_object_representations_v<Report>, "padding would be sent uninitialized");

// What a launcher tells its ranks while they run lies in a page that it shares with them, one byte for each rank.
using RankFlags = std::atomic<uint8_t>;
constexpr uint8_t kListedToMove = 1;
constexpr uint8_t kAskedToMove = 2;  // set only once every rank of the move is listed
constexpr uint8_t kGivenUp = 4;
constexpr uint8_t kJobSuspended = 8;  // the launcher has stopped every rank of the job, or has just continued them

// The launcher's answer to an endpoint. With HALYARD_OK it carries a descriptor, the sealed table of every rank's
// endpoint, and a second copy follows that carries the page of flags.
struct Welcome {
  halyard_status status = HALYARD_OK;
  Rank rank = kNoRank;
  JobId job = 0;
  HostIndex host = 0;        // the launcher's own index
  uint32_t launcher_id = 0;  // see Endpoint; if zero, this and `host` are taken from the table
  uint16_t replaces_ranks = 0;
  uint8_t replacement = 0;
  uint8_t saw_exit = 0;
  Incarnation seen_exit = 0;       // if `saw_exit`
  Verdict verdict;                 // with HALYARD_PEER_FAILED
  std::array<char, 244> reason{};  // with any other failure; ends in a zero
};

// Neither blocks. Each returns whether one whole packet went or came.
bool send_packet(const Fd& socket, ByteView packet, const Fd* attachment = nullptr);
bool receive_packet(const Fd& socket, ByteSpan packet, Fd& attachment);

// A Welcome that says no.
void send_refusal(const Fd& control, const Error& error);

}  // namespace halyard
