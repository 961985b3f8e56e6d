// What one launcher says to another through the hubs. Any of it may be lost, so whoever needs an answer asks again.
#pragma once

#include "bootstrap/file_query.h"
#include "launcher/job_keys.h"
#include "launcher/placement/messages.h"
#include "launcher/slow_hosts/host_load.h"

namespace halyard::launcher::rendezvous {

using Round = uint32_t;  // of gathering

// What is known of rank 0's standard input on the other hosts. Host 0 sends it to everyone once it has read it all.
struct InputCopy {
  enum class Kind : uint8_t { kUnknown, kDigest, kWhole };  // in order of usefulness

  Kind kind = Kind::kUnknown;
  uint64_t digest = 0;  // of a file that is too large to copy
  Bytes bytes;
  uint8_t is_second = 0;  // the file was changed before rank 0 read it, so the first copy is wrong
  HALYARD_FIELDS(kind, digest, bytes, is_second)
};

// To everyone, from a host that has stopped ranks for a move. If the rest of the job's ranks exit before those are
// replaced, no member is left to say that they have gone.
struct SeenExits {
  struct Process {
    uint64_t rank;
    uint64_t token;
  };
  std::vector<Process> processes;
  HALYARD_FIELDS(processes)
};

// From a launcher that has just taken an index, to any holder.
struct WantJob {
  HALYARD_FIELDS()
};

// The answer: what a launcher needs in order to start replacements in the running job.
struct RunningJob {
  JobId job = 0;
  Round next_round = 0;  // of endpoints
  uint32_t failure_timeout_ms = 0;
  Bytes endpoints;  // in the code of launcher/delta_code.h; empty if the ranks have not met yet
  InputCopy input;
  uint8_t over = 0;  // it has finalized, so no replacement can join
  std::vector<RunRecord> runs;
  JobKeys keys;
  SeenExits exits{};
  HALYARD_FIELDS(job, next_round, failure_timeout_ms, endpoints, input, over, runs, keys, exits)
};

// To the holder of a rank that has exited: some rank is waiting for its replacement.
struct Awaited {
  HALYARD_FIELDS()
};

enum class DrainReason : uint8_t {
  kCommand,     // `halyard drain`: the ranks go to a spare or to the other hosts, and the launcher exits
  kSlow,        // they go only to a spare, and the launcher becomes a spare of last resort
  kUnreliable,  // the same, but with no new checkpoint, since the ranks here cannot stay in the job
  kSignal,      // they go wherever they can, and the launcher exits
};

// To a holder: move your ranks away.
struct DrainRequest {
  DrainReason reason{};
  placement::Version since = 0;  // of the holder that is meant, so that a late copy does no harm
  uint32_t command = 0;          // counts the sender's commands, so that a late copy does not begin a refused one again
  HALYARD_FIELDS(reason, since, command)
};

enum class DrainState : uint8_t {
  kNone,
  kAsked,
  kAccepted,
  kMoved,
  kNoRoom,
  kNoRestarts,
  kNoHolder,
  kNotRunning,
  kWouldLoseCheckpoint,
  kStayedUnsafe,
  kUsesMpi,
  kHandingOver,  // the ranks have gone, and the launcher still has shards that their replacements may need
  kFinished,
  kLeftTooSoon,  // the launcher has ended or fallen silent while its machine may have had a group's only checkpoint
  kNoAnswer,     // the index has changed hands before its holder had answered; never sent
};

struct DrainReply {
  HostIndex host = 0;
  DrainState state{};
  uint32_t command = 0;
  uint8_t is_needed = 0;  // with kAccepted or kHandingOver: a checkpoint may be lost if the machine goes now
  HALYARD_FIELDS(host, state, command, is_needed)
};

// To everyone, from a host that leaves: the first incarnations of these ranks never kept a checkpoint. A group that is
// replaced as a whole would otherwise have to assume that it had lost one.
struct LeftBeforeCheckpoints {
  JobId job = 0;
  std::vector<Rank> ranks;
  HALYARD_FIELDS(job, ranks)
};

// To the holder of a rank that has been evicted for a cut between two hosts, from the host at the cut's other end.
struct OtherEndOfCut {
  HALYARD_FIELDS()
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

// Where a launcher is to look for checkpoint files.
struct FileLocation {
  std::string directory;
  std::string relative;  // the same, from the asker's working directory; empty if it lies outside
  std::string name;
  uint8_t is_only_directory = 0;  // of the asker's ranks
  uint8_t is_probe = 0;           // only `directory` is meant, which may then be relative
  std::string variable{};         // of the asker's environment, whose value `directory` begins with
  std::string rest{};             // of `directory`, after that
  HALYARD_FIELDS(directory, relative, name, is_only_directory, is_probe, variable, rest)
};

struct WantFiles {
  uint64_t query = 0;
  FileLocation location;
  int32_t members = 0;
  std::vector<uint32_t> excused;  // the ids of launchers that need not answer
  HALYARD_FIELDS(query, location, members, excused)
};

struct FileList {
  uint64_t query = 0;
  std::vector<RemoteFile> files;
  std::string error;
  uint8_t is_spare = 0;
  HALYARD_FIELDS(query, files, error, is_spare)
};

struct WantChunk {
  uint64_t query = 0;
  std::string name;  // of the checkpoint object
  RemoteFile file;
  uint64_t offset = 0;
  HALYARD_FIELDS(query, name, file, offset)
};

struct FileChunk {
  uint64_t query = 0;
  uint64_t offset = 0;
  Bytes bytes;  // empty at the file's end
  std::string error;
  HALYARD_FIELDS(query, offset, bytes, error)
};

// To every launcher.
struct KeepRun {
  RunRecord run;
  FileLocation location{};
  int32_t members = 0;  // or 0, if no other disk can have its files
  HALYARD_FIELDS(run, location, members)
};

// From a launcher that has joined late. A KeepRun answers it for each run.
struct WantRuns {
  HALYARD_FIELDS()
};

// See left_shards.h. An empty offer takes the sender's earlier ones back.
struct OfferParts {
  std::vector<LeftPart> parts;
  std::vector<Rank> vital{};  // those whose checkpoints cannot be restored without the sender
  HALYARD_FIELDS(parts, vital)
};

// These processes have exited without having restored any checkpoint object, so their groups saved nothing with them.
struct SavedNothing {
  struct Process {
    JobId job = 0;
    Rank rank = 0;
    Incarnation incarnation = 0;

    auto operator<=>(const Process&) const = default;
  };
  std::vector<Process> processes;
  HALYARD_FIELDS(processes)
};

struct ReleaseParts {
  std::vector<LeftPart> parts;
  std::vector<LeftPart> successors;
  HALYARD_FIELDS(parts, successors)
};

using PeerMessage =
    std::variant<placement::Envelope, WantJob, RunningJob, Awaited, DrainRequest, DrainReply, LeftBeforeCheckpoints,
                 OtherEndOfCut, WantLoad, LoadReport, WatchLoad, InputCopy, WantFiles, FileList, WantChunk, FileChunk,
                 KeepRun, OfferParts, ReleaseParts, WantRuns, SeenExits, SavedNothing>;

}  // namespace halyard::launcher::rendezvous
