// What a rank and `halyard run` say to each other, over the packet socket that the rank inherits.
#pragma once

#include <array>
#include <cstdint>

#include "base/endpoint.h"
#include "base/error.h"
#include "base/handles.h"
#include "base/time.h"
#include "bootstrap/milestone.h"
#include "bootstrap/same_program.h"

namespace halyard {

constexpr Duration kCongestionReportPeriod = 2s;

// From a rank to its launcher.
struct Report {
  enum class Kind : uint32_t {
    kEndpoint = 1,  // `endpoint` is this process's, and it waits for a Welcome; may carry its pidfd
    kOverdue,       // its start-up deadline has passed, and it asks who is missing
    kJoined,        // its detector runs; it is `rank`, at `endpoint`
    kVerdict,       // it has heard `verdict`
    kEvicted,       // it is out of the job, for the reason in `verdict`
    kFinalized,
    kAbort,          // with `exit_status`; a refusal answers it, once every launcher knows
    kPage,           // carries its status page, for a trace if the job fails
    kEviction,       // it has decided `eviction`
    kStarting,       // it has entered halyard_init; `endpoint` has only its pid
    kExiting,        // it has called exit with `exit_status`, which a wrapper might not pass on
    kCheckpointing,  // it has begun a checkpoint loop or a restore, so a move is to wait for its kStanding
    kMilestone,
    kAlone,           // it has found this socket, but none of the launcher's variables, and so runs as a job of one
    kResilient,       // it leaves SIGTERM to its launcher
    kInitialized,     // halyard_init is about to return HALYARD_OK
    kWillRejoin,      // before each kEndpoint: after a failure it calls halyard_rejoin, and is to be waited for
    kRejoining,       // nothing of its incarnation is left in the process; kStarting and kEndpoint follow, for the next
    kStoreRequest,    // carries the socket that holds it; see store_protocol.h
    kStanding,        // every checkpoint loop of the process has saved for the move in `step`, and stands still
    kCongested,       // its detector knows of a full link somewhere in the job; repeated while that lasts
    kMtuMismatch,     // small packets reach `rank`, and large ones do not; sent once
    kHeldUp,          // some loop has begun to stand still for the move in `step`
    kGoingOn,         // a call has succeeded in a job that has failed; repeated while they do
    kApart,           // it is making its first group that could outlive the failure of another rank
    kLoaded,          // a wrapped process has loaded the library, and may be going to join; carries its pidfd
    kUnloaded,        // that process has called exit with `exit_status`
    kContactLog,      // carries its ContactLog, in a job with restarts on several hosts
    kShortOfMemory,   // a save or a restore is failing, since its host lacks the memory for a snapshot
    kFileInDoubt,     // a restart has gone back over a file that may now be wrong; see kFileInDoubtStatus
    kKeepsLocalFile,  // it has declared a file on its host's own disk, so it is moved only when that is asked for
    kUnwatched,       // the other ranks will no longer report its silence
    kAwaitsOutput,    // see LauncherPage
    kMustNotRestart,  // it is being told of a mistake that a restart could hide, so its exit with an error is final
    kWrongLevels,     // its time levels have been refused, which breaks its group; a restart could hide that too
    kDirectoryStalled,  // a shared directory does not answer it, and does answer another member
    kRestoreRefused,    // a checkpoint does not fit, which ends a shape that is on trial; it may carry the ShapeWords
                        // of the job that saved it
    kRecut,  // ahead of a save: a `step` of 1 says that no other shape can go on from it, and it carries a file with
             // why
    kGridTakesCuts,       // it has made one that would, whose digest_of_grid_size is in `step`
    kLoneMpi,             // its Open MPI has started as a job of one
    kEnteringInit,        // a process that has reported kLoaded has called halyard_init, with or without a communicator
    kLoopBegun,           // halyard_checkpoint_loop has entered its body
    kLoopEnded,           // and has come to its end
    kInputsOfTask,        // carries a file with the archive::TaskInputs that it has not told of yet
    kExitingUnfinalized,  // the library is about to finalize for a program that has not
    kWatchedAgain,        // it takes back kUnwatched
  };

  Kind kind{};
  Rank rank = kNoRank;
  Endpoint endpoint;
  Verdict verdict;
  Eviction eviction;
  int32_t exit_status = 0;
  uint32_t failure_timeout_ms = 0;  // with kEndpoint, since every rank must have the same
  uint32_t encrypts = 0;            // likewise
  uint32_t early_set_up = 0;        // with kEndpoint, as in halyard_init_options
  ProgramMark program;              // with kEndpoint
  Milestone milestone{};
  uint64_t step = 0;  // with kMilestone, kStanding and kHeldUp; with kCheckpointing, the thread's id
  // With kLoaded, `step` is 1 if the process's output goes into a pipeline.

  bool tells_of_failure() const { return kind == Kind::kVerdict || kind == Kind::kEvicted; }
};
static_assert(std::has_unique_object_representations_v<Report>, "padding would be sent uninitialized");

// The launcher's answer to an endpoint. With HALYARD_OK it carries a descriptor, the sealed table of every rank's
// endpoint, and a second copy follows that carries the LauncherPage.
// What a program is to know of --resume-step and --redo.
struct EarlierChoices {
  uint32_t job_has_asks = 0;           // the host's store has them
  uint32_t has_met_chosen_object = 0;  // an earlier program of the rank's script has
  uint64_t latest = 0;                 // the latest choice that those programs have followed
};

struct Welcome {
  // While old ranks may still be running, the new ones get the table early, and can connect to each other.
  enum class Kind : uint32_t {
    kWhole,
    kEarly,      // halyard_init must not return before one of the next kind, or a refusal
    kAdmission,  // it comes alone, and carries nothing
  };

  halyard_status status = HALYARD_OK;
  Rank rank = kNoRank;
  JobId job = 0;                    // this incarnation's
  JobId lasting_job = 0;            // the same in every incarnation
  uint64_t folder = 0;              // the launcher's CommandIdentity::folder
  uint64_t folder_around_disk = 0;  // the same, if --checkpoint-dir is given within it
  uint64_t disk = 0;                // a digest of the name of --checkpoint-dir, or 0
  EarlierChoices choices{};
  uint64_t time_run = 0;     // since the world's first start, in nanoseconds; a host that came later may be 1 s short
  HostIndex host = 0;        // the launcher's own index
  uint32_t launcher_id = 0;  // see Endpoint; if zero, this and `host` are taken from the table
  uint32_t restarts = 0;     // the job has --restarts
  Incarnation incarnation = 0;     // what halyard_incarnation gives
  uint32_t failures = 0;           // the world's restarts so far, without the moves
  uint32_t restarts_in_a_row = 0;  // since the latest save that was progress
  uint32_t hosts = 0;              // how many the incarnation runs on
  uint32_t spans_a_cut = 0;        // an earlier task has found two of them cut from each other
  Kind kind = Kind::kWhole;
  Verdict verdict;                 // with HALYARD_PEER_FAILED
  std::array<char, 248> reason{};  // with any other failure; ends in a zero
};

// PMIX_NAMESPACE begins with this where our launcher is the server.
constexpr std::string_view kOwnPmixPrefix = "halyard-";

// Neither blocks. Each returns whether one whole packet went or came.
bool send_packet(const Fd& socket, ByteView packet, const Fd* attachment = nullptr);
bool receive_packet(const Fd& socket, ByteSpan packet, Fd& attachment);

// The launcher names its end of the socket, so that a process can tell the other end, and can find it even if a wrapper
// has cleared its environment.
void name_control_socket(const Fd& launchers_end, bool has_several_ranks);
bool is_control_socket(int descriptor);
// A copy of such a socket, if this process has inherited one of a job of several ranks.
Fd find_control_socket();

// A Welcome that says no.
void send_refusal(const Fd& control, const Error& error);

}  // namespace halyard
