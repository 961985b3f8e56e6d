// Whether a job of another shape could go on from a save. The members find that out as they agree on the save, and one
// of them tells its launcher before any part leaves.
#pragma once

#include "archive/part.h"
#include "checkpoint/files/declared/notes.h"
#include "checkpoint/files/file_notes.h"
#include "checkpoint/session/session.h"

namespace halyard::checkpoint {

class RecutVote {
 public:
  // The members take the maximum of these.
  struct Words {
    uint64_t first_objector = 0;      // the complement of a member
    uint64_t have_others_files = 0;   // some member but the first has a file that it writes by place
    uint64_t have_others_opened = 0;  // some such member has one from halyard_file_open
    uint64_t follows_lone_writer = 0;
    Unanimous files;  // the names of those that are written by place

    bool have_own_files() const { return have_others_opened != 0 || (have_others_files != 0 && !files.holds()); }
  };

  explicit RecutVote(const Session& session) : session_(session) {}

  Words cast(const archive::Layout& layout, const FileNotes& notes, const DeclaredNotes& declared);
  // One rank cannot show whether its files are the job's or its own. So its job may grow, and the members then find
  // out. Only the one that has read that rank's part has its notes.
  void note_growth_from_one(const archive::NotesOfParts& notes);
  // Throws if they were its own, so that the job goes back. Once it has saved new work, that is too late.
  void judge_growth(const Words& all, bool is_new_work);
  bool is_open() const { return session_.launch().restarts && !has_told_of_obstacle_; }
  // Collective. `name` is that of a file of this member alone, or empty.
  void add_own_file(Messenger& messenger, const std::string& name, Words& all);
  void tell_launcher(const Words& all);

 private:
  void object_to_file(const std::string& name);
  uint64_t objection() const;

  const Session& session_;
  std::string obstacle_;  // this member's
  bool follows_lone_writer_ = false;
  bool has_saved_new_work_ = false;
  bool has_told_of_save_ = false;
  bool has_told_of_obstacle_ = false;
};

}  // namespace halyard::checkpoint
