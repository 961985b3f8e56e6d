// What a rank asks of its host's store. For each request it makes a pair of packet sockets, sends the request into one,
// and passes the other to its launcher with Report::kStoreRequest. One answer comes back, however long that takes. A
// rank that no longer wants it closes its end. A launcher that is short of descriptors may answer with a ticket
// instead.
//
// A *part* is one member's state as the library has packed it, in a memory file. The store does not look inside.
#pragma once

#include <array>
#include <cstdint>

#include "archive/asks.h"
#include "archive/rule.h"
#include "base/command.h"
#include "halyard/status.h"

namespace halyard {

// What a rank has measured of an object's saves, in nanoseconds. Zero is unknown.
struct SavePace {
  uint64_t cost = 0;  // by which one delays the program
  uint64_t save = 0;  // from its start until it is saved
};

// Which kept arrays a rank's grids exchanged in the step after a save. See checkpoint/state/level_watch.h.
struct ExchangeNote {
  uint64_t step = 0;
  std::array<uint64_t, 8> arrays{};   // a set of bits for each field; further fields and arrays share them
  std::array<uint64_t, 8> tallies{};  // as in checkpoint/state/rotation.h
  uint64_t carrier = 0;  // a field that exchanged an array which is not kept, just as the step before had left it
  uint64_t carried = 0;  // the digest of its cells, or 0 if there was none
};
// The latest save's comes first. That save may yet fail.
using ExchangeNotes = std::array<ExchangeNote, 2>;

// What a member ran when it took up an object. A host remembers that for the rank's later incarnations.
struct OwnProgram {
  uint64_t name = 0;                         // a digest, or 0 if nothing is known
  std::array<uint64_t, 2> other_commands{};  // digests of those of other members that were not its own, or 0
};

struct StoreRequest {
  enum class Kind : uint32_t {
    // Carries the part, in a file that cannot shrink. It is answered when the checkpoint is saved, which takes the
    // parts of all the members. The store keeps the file and makes no copy. So the rank may write to it again only once
    // the save has failed, or is `on_disk`, or a later one has succeeded.
    kSave = 1,
    // Asks for this member's part of the object's latest checkpoint. Until one of them saves, every member of an
    // incarnation is told of the same checkpoint. One that is no newer than `count` is kLost unless its holders answer
    // promptly. If the store has to go back to the checkpoint before, those that had their answers must ask again.
    kRestore,
    // This member has destroyed the object. Once all have, its checkpoint goes. It is answered at once.
    kForget,
    // Every member has restored this step from elsewhere, or begins at it, so saving it again is no progress.
    kBegin,
    // The store remembers `pace`, for this host's ranks of later incarnations. It is answered at once.
    kPace,
    // Every member has agreed to go on as `accepted` says, from `count` and `step`. Each sends it after a restore that
    // was not refused, and before its first save. It is answered at once.
    kAccept,
    // The store remembers `exchanges`, for this rank in later incarnations. It is answered at once.
    kExchanges,
    // Carries a socket in which lie the path of the object's claim on its directory, and a lock on it. The launcher
    // keeps the lock, and touches the file, until the world ends, or the next such request, which may carry none.
    // `count` names the directory's mount.
    kClaim,
    // It is answered at once, with the `count` of this rank's latest kClaim on this host, or 0.
    kLastMount,
    // Asks for the answer that was put off with the ticket `count`. It may be put off again.
    kCollect,
    // It is answered at once, with a `count` of 1 if this host's disk marks what the job `count` has saved as finished.
    kIsFinished,
    // If this job ends with 0, the launcher is to mark that so: on its disk, and in the shared directory whose path
    // lies
    // in the socket that this may carry. It is answered at once.
    kMarkAtEnd,
    // The host's disk is to note `ask`, if that has a date. The answer has the host's ask with the index `count`, and
    // as its `count` how many there are.
    kAskAt,
  };
  enum class Accepted : uint32_t {
    kAfresh,     // from the initial state, or from another branch than the store has
    kStored,     // from the checkpoint that the store gave
    kElsewhere,  // from a descendant of that, in the program's shared directory
  };

  Kind kind{};
  uint32_t member = 0;
  uint32_t members = 0;
  uint16_t hosts_lost = 0;  // as in halyard_checkpoint_options
  uint16_t redundancy = 0;  // likewise
  uint64_t object = 0;      // a digest of the object's identity
  uint64_t count = 0;       // orders the object's checkpoints; it goes on from that of the one that was restored
  uint64_t step = 0;        // only a label
  uint64_t bytes = 0;       // of the part, from the start of the file
  SavePace pace{};
  // What older files call the object, or 0. A restore takes the checkpoint with the highest count, `object`'s on a tie.
  std::array<uint64_t, 2> former_objects{};
  int64_t other_rank = -1;    // a restore of that rank's part, in place of its own
  uint64_t takes_sample = 0;  // a restore may be answered with kSample
  ExchangeNotes exchanges{};
  Accepted accepted{};
  OwnProgram own_program{};      // of kAccept
  archive::PackedLabel label{};  // of kSave; it is the same at every member, and has `count` and `step`
  uint64_t has_fallback = 0;     // of kRestore: if this is lost, the shared directory has an older checkpoint
  archive::Wish wish{};          // of kRestore; in kAccept, for EarlierChoices
  uint64_t patience = 0;         // of kRestore: nanoseconds within which an answer still counts as prompt
  uint64_t step_time = 0;        // of kSave: the nanoseconds that a step takes, or 0
  archive::Ask ask{};            // of kAskAt

  // The rest is the same in every request about an object, from every member.
  uint32_t is_same_work = 0;  // HALYARD_SAME_WORK: an earlier job's checkpoint is taken whatever its command
  uint64_t outer_object = 0;  // the `object` of the innermost loop in whose body this one was made, or 0
  uint64_t outer_step = 0;    // that loop's step
  uint64_t name = 0;          // a digest of all that `object` stands for but programs and descriptions
  CommandIdentity command{};  // the first member's
};

struct StoreAnswer {
  enum class Found : uint32_t {
    kNothing,    // the record says that nothing was ever saved
    kPart,       // the answer carries it, in a file; one in memory may be written once a later save has succeeded
    kForgotten,  // an earlier incarnation destroyed the object
    kLost,       // too few of the holders of `step` have answered within HALYARD_STARTUP_TIMEOUT; `reason` names them
    kSample,     // a job of another size saved it; this may carry any member's part; asking again takes it up
    kOfOtherRanks,  // this job saved it before it had this rank, which is to get its cells from the others
  };

  halyard_status status = HALYARD_OK;  // a save that fails does so at every member, and is never committed later
  Found found{};
  uint64_t count = 0;
  uint64_t step = 0;
  uint64_t bytes = 0;         // of the part, from the start of the file
  int32_t hosts_lost = 0;     // how many hosts' loss a saved checkpoint survives for certain
  uint32_t on_disk = 0;       // it outlives the job, in --checkpoint-dir
  uint64_t has_disk = 0;      // this host has that option
  uint64_t members = 0;       // of the job that saved it; a rank that it did not have gets another's part
  SavePace pace{};            // of a restore
  ExchangeNotes exchanges{};  // likewise
  uint64_t checksum = 0;      // of the part: the digest of its blocks' digests
  uint64_t block_bytes = 0;
  uint64_t ticket = 0;           // if not 0, the request has been taken, and all the rest is yet to be collected
  OwnProgram own_program{};      // of a restore: as in this rank's latest kAccept on this host
  archive::PackedLabel label{};  // of a restore: that of the checkpoint which it names, unless no label can be read
  // Of a restore: the best of the object's other checkpoints that is no ancestor of that, whether or not it is whole,
  // or fits the wish.
  archive::PackedLabel passed_over{};
  uint32_t is_of_format_3 = 0;
  uint32_t is_finished = 0;  // of a restore: some disk that has this checkpoint marks it so, as for kIsFinished
  uint64_t step_time = 0;    // of a restore: as in the object's latest kSave on this host
  // Of a restore: the memory that this host has yet to take for shards, in hundredths of one part.
  uint64_t shards_to_come = 0;
  archive::Ask ask{};              // of kAskAt
  std::array<char, 944> reason{};  // ends in a zero
};

}  // namespace halyard
