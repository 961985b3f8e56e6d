// Only halyard run can read the disks of other groups' machines. Under any other launcher, a group that has come back
// on the wrong machines finds no file at all, just as in a first job. To tell the two apart, each rank leaves an empty
// note:
//
//   DIRECTORY/ranks/HOST-COMMAND-RANKS-RANK-COMPANY
//
// HOST is a digest of the host's name, and COMPANY one of the ranks that ran on it. Notes of several hosts show a
// shared directory, which needs no more of them.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "checkpoint/session.h"

namespace halyard::checkpoint {

class RankNotes {
 public:
  // Reads them. `command` is as in Run. No method throws for the disk's sake: what cannot be read shows nothing.
  RankNotes(std::filesystem::path directory, const Session& session, uint64_t command);

  // If this rank has never used this disk, returns one that has, and that now runs on none of the group's machines or
  // ran here with other ranks. The disk must still have a checkpoint of that run, whose command is this one's unless
  // `of_any_command`.
  std::optional<Rank> displaced_rank(bool of_any_command) const;
  void add_own() const;

 private:
  struct Note {
    uint64_t host = 0;
    uint64_t command = 0;
    Rank ranks = 0;
    Rank rank = 0;
    uint64_t company = 0;

    bool operator==(const Note&) const = default;
  };

  bool shows_several_hosts() const;
  bool has_checkpoint_of(uint64_t command) const;

  const std::filesystem::path directory_;
  const Session& session_;
  const Note own_;
  std::vector<Note> notes_;
};

}  // namespace halyard::checkpoint
