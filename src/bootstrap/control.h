// What a rank and `halyard run` say to each other, over the packet socket that the rank inherits.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/endpoint.h"
#include "base/error.h"
#include "base/handles.h"
#include "bootstrap/job_key.h"
#include "bootstrap/left_part.h"
#include "bootstrap/milestone.h"
#include "bootstrap/move.h"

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
    kMoveAnswer,
    kAwaitingReplacement,
    kDependencyLost,
    kInSubgroup,
    kMilestone,
    kRecovered,
    kGroupUnreachable,
    kPackingShards,
    kLeftShards,  // carries the file
    kFileQuery,   // carries the socket that holds it
    kAlone,       // it has found this socket, but none of the launcher's variables, and so runs as a job of one
    kHandedOver,
    kTakenOver,
    kResilient,  // it has asked to set up despite failures, as a program with checkpoint objects must
    kFinalizing,
    kFilesStillNeeded,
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
  JobKey job_key{};   // with kEndpoint
  LeftPart part;
  MoveAnswer move_answer;
};
static_assert(std::has_unique_object_representations_v<Report>, "padding would be sent uninitialized");

// What a launcher tells its ranks while they run lies in a page that it shares with them: the id of its question about
// a move, and then one byte for each rank. The id is kNoMove while the list of leavers is being changed.
using MoveQuestionId = std::atomic<uint32_t>;
using RankFlags = std::atomic<uint8_t>;
constexpr size_t kRankFlagsOffset = sizeof(MoveQuestionId);
constexpr uint8_t kListedToMove = 1;  // it is among the question's leavers
constexpr uint8_t kAskedToMove = 2;   // its groups are to save and stand still
constexpr uint8_t kGivenUp = 4;
constexpr uint8_t kJobSuspended = 8;   // the launcher has stopped every rank of the job, or has just continued them
constexpr uint8_t kJobFinalized = 16;  // in rank 0's byte: some rank has come through the last barrier
constexpr uint8_t kLeftBeforeCheckpoints = 32;  // its first incarnation was moved before it had kept any
constexpr uint8_t kToHandOver = 64;             // it is about to be stopped for a move
constexpr uint8_t kLauncherStays = 128;         // see MoveQuestion

// The launcher's answer to an endpoint. With HALYARD_OK it carries a descriptor, the sealed table of every rank's
// endpoint, and a second copy follows that carries the page of flags.
struct Welcome {
  halyard_status status = HALYARD_OK;
  Rank rank = kNoRank;
  JobId job = 0;
  HostIndex host = 0;        // the launcher's own index
  uint32_t launcher_id = 0;  // see Endpoint; if zero, this and `host` are taken from the table
  uint8_t replaces_ranks = 0;
  uint8_t is_on_spare = 0;
  uint8_t replacement = 0;
  uint8_t saw_exit = 0;
  Incarnation seen_exit = 0;       // if `saw_exit`
  Verdict verdict;                 // with HALYARD_PEER_FAILED
  std::array<char, 244> reason{};  // with any other failure; ends in a zero
};

// Neither blocks. Each returns whether one whole packet went or came.
bool send_packet(const Fd& socket, ByteView packet, const Fd* attachment = nullptr);
bool receive_packet(const Fd& socket, ByteSpan packet, Fd& attachment);

// In a job of several ranks the launcher names its end of the socket, so that a process can find the other end even if
// a wrapper has cleared its environment.
void name_control_socket(const Fd& launchers_end);
// A copy of such a socket, if this process has inherited one.
Fd find_control_socket();

// A Welcome that says no.
void send_refusal(const Fd& control, const Error& error);

}  // namespace halyard
