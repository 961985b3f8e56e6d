// Whether a job of another shape could go on from a save. The members find that out as they agree on the save, and one
// of them tells its launcher before any part leaves.
#pragma once

#include "archive/part.h"
#include "checkpoint/files/file_notes.h"
#include "checkpoint/session/session.h"

namespace halyard::checkpoint {

class RecutVote {
 public:
  // The members take the maximum of these.
  struct Words {
    uint64_t first_objector = 0;     // the complement of a member
    uint64_t have_others_files = 0;  // some member but the first has a file that it writes by place
    Unanimous files;                 // the names of those
  };

  explicit RecutVote(const Session& session) : session_(session) {}

  Words cast(const archive::Layout& layout, const FileNotes& notes);
  void tell_launcher(const Words& all);

 private:
  const Session& session_;
  std::string obstacle_;  // this member's
  bool has_told_of_save_ = false;
  bool has_told_of_obstacle_ = false;
};

}  // namespace halyard::checkpoint
