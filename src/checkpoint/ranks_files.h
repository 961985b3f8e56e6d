// Finds the undeclared files that steps write and that are one rank's own, such as a block's snapshots: those which the
// first member has never written. What they hold depends on the job's shape, so such a job keeps its shape. If the
// first of them come too late for that, or a later job has other ranks, repeated steps may leave files of both shapes,
// which is a doubt. The files of one *set* have names that differ only in their digits.
#pragma once

#include <set>

#include "archive/part.h"
#include "checkpoint/files/file_history.h"
#include "checkpoint/session/session.h"

namespace halyard::checkpoint {

class RanksFiles {
 public:
  // The members take the maximum of these.
  struct Words {
    uint64_t have_others_any = 0;
    uint64_t has_shrunk = 0;
  };

  explicit RanksFiles(Messenger& messenger) : messenger_(messenger) {}

  void note_recut(const archive::NotesOfParts& notes);
  // On the program's thread, as a save begins. `may_resize` is the same at every member.
  Words look(bool may_resize);
  // Collective. Returns the name of one of this member's own, or nothing.
  std::string judge(const Words& all);
  // Collective, after a loop's last step.
  void finish();

 private:
  std::set<uint64_t> union_of(const std::set<uint64_t>& own);
  void doubt_mixed_sets(const std::vector<WrittenFile>& own, bool has_shrunk);

  Messenger& messenger_;
  std::vector<WrittenFile> written_;
  // These three are of the parts whose notes this member has got in a recut.
  std::set<uint64_t> former_firsts_;
  std::vector<std::string> former_others_;
  bool had_part_ = false;
  bool is_recut_ = false;
  bool has_shrunk_ = false;  // some members cannot tell
};

}  // namespace halyard::checkpoint
