// What a checkpoint records of the files that the program has declared. It stands first in a part's notes, as a block
// of its own. journal/side-files.md has the reasons.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/bytes.h"

namespace halyard::checkpoint {

// A file's first bytes: how many, and their CRC.
struct Prefix {
  uint64_t length = 0;
  uint64_t digest = 0;

  bool operator==(const Prefix&) const = default;
};

// Where in a file lies what a loop's body has written before its first call. A restart writes that again.
struct Prologue {
  static constexpr uint64_t kUnknown = UINT64_MAX;
  uint64_t begin = 0, end = 0;
};

struct DeclaredNote {
  enum class State : uint16_t {
    kOpen,
    kClosed,    // and noted as it is now, whatever the program has made of it since
    kGone,      // closed, and then removed or renamed by the program
    kReopened,  // closed, and now open by other means or no regular file, so its bytes are unknown
    kAdded,     // by halyard_file_add, so it has no digest
    kPlain,     // not declared at that save, so it has none either
  };
  // On another number of ranks, a file belongs to whichever opens it.
  enum class Owner : uint16_t {
    kThisRank,
    kWhoeverOpens,
    kThisRankIfNoneOpens,
  };
  enum class Evidence : uint16_t {
    kSeen,
    kBehindBuffer = 2,  // an open file, whose bytes end in the middle of a compressor's
    kUnnoted,           // an open one, in notes that are passed on from a save that had none of it
    kRenamed,           // an open one, to which its name no longer leads
    kAppends,           // an added one, which can be written only at its end
    kNotedAnew,         // a closed one, which has changed since
  };

  State state{};
  Owner owner{};
  Evidence evidence{};
  // An added file, since the first call of the loop that saves. A closed one, by having its bytes overwritten.
  uint16_t is_changed = 0;
  Prefix bytes{};
  Prologue prologue{};
  uint64_t machine = 0;    // see local_machine_of
  uint64_t inode = 0;      // on that machine
  int64_t written_at = 0;  // in nanoseconds, unless it is open

  bool has_digest() const { return state == State::kOpen || state == State::kClosed; }
};
using NotesByName = std::map<std::string, DeclaredNote>;

struct DeclaredNotes {
  // Where the restored program stands just as it stood at the save.
  enum class Point : uint32_t {
    kStart,          // the save came before any call, so it is the restore
    kRestore,        // it was by hand, with no step call before; likewise, unless the program repeats that call
    kStepCall,       // which made the save
    kAfterAStep,     // the save was by hand, for the next step; so it is that step's call, if nothing came between
    kWithinTheStep,  // by hand, for the step that had just been told; so it is that call, if the program repeats it
  };

  Point point{};
  DeclaredNote::Owner owner_of_listed{};  // of all that the lists name
  uint8_t are_shared = 0;                 // members remove files that others have closed
  uint8_t are_written_by_others = 0;      // or write to them, so a save may have found one in the middle of a step
  NotesByName files;
  std::map<std::string, Prefix> lists;  // side files that have the notes of older closed files

  bool is_empty() const { return files.empty() && lists.empty(); }
  // Its size does not depend on the digests.
  Bytes encode() const;
  // From the whole of a part's notes, which may be from before this block was apart from the rest.
  static DeclaredNotes decode(ByteView notes);
};

// What follows that block.
ByteView after_declared_notes(ByteView notes);

}  // namespace halyard::checkpoint
