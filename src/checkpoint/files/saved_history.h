// What a checkpoint records of the undeclared files.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "checkpoint/files/verdict.h"

namespace halyard::checkpoint {

// A file as a calm run has it at the save, as far as one rank knows.
struct WatchNote {
  enum Mark : uint64_t {
    kChangedInLoop = 1,  // since the first step of the loop that saves
    kOpen = 2,
    kUnflushed = 4,
    kPrivate = 8,
    kLeftOut = 16,    // it is declared, or is shared memory
    kUnsettled = 32,  // a later change might leave the same stamp, so only `digest` tells, if there is one
    kMapped = 64,
    kLink = 128,  // it was made as one
  };

  uint64_t marks = 0;
  Stamp stamp{};
  uint64_t digest = 0;
  uint64_t whole_tick = 0, update_tick = 0;
  uint64_t machine = 0;  // see local_machine_of

  bool has(uint64_t any) const { return (marks & any) != 0; }
  uint64_t tick() const { return std::max(whole_tick, update_tick); }
};

// When the work began, by the clock that dates one machine's files.
struct WorkStart {
  uint64_t machine = 0;  // or 0 if that is not known
  int64_t time = 0;
};

// The same for names that differ only in their digits.
uint64_t form_of_name(std::string name);

struct SavedHistory {
  struct File {
    WatchNote note;
    Story story;  // of the lives that have gone back
  };

  uint64_t tick = 0;
  bool lacks_files = false;
  std::set<uint64_t> thinned{};  // the forms of the files that steps remove in their course
  WorkStart start{};
  std::map<std::string, File> files{};
  std::map<uint64_t, uint64_t> inputs{};  // the version that a calm run first reads, by a digest of the name
  uint64_t folder = 0;                    // see FileSystem::own_folder
  bool is_of_this_job = true;             // the restore says so

  // Adds another member's, after a recut.
  void merge(SavedHistory other);
  std::string encode() const;
  // Nothing if it is of no layout that this release knows.
  static std::optional<SavedHistory> decode(const std::string& bytes);
  // 0.3.0 noted too little for a proof, but what it noted can still show a loss.
  static SavedHistory of_old_notes(const std::map<std::string, FileNote>& notes);
};

}  // namespace halyard::checkpoint
