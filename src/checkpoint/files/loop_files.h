// One checkpoint object's dealings with the process's files.
#pragma once

#include "archive/part.h"
#include "checkpoint/files/declared/declared_loop.h"
#include "checkpoint/files/output_files.h"
#include "checkpoint/session/agreement.h"

namespace halyard::checkpoint {

class LoopFiles {
 public:
  explicit LoopFiles(const Session& session) : session_(session) {}
  LoopFiles(const LoopFiles&) = delete;
  ~LoopFiles() { leave(); }

  static bool names_any(const archive::NotesOfParts& saved);
  // Collective after a recut. It leaves an error with `agreement` if some file is not as the checkpoint has noted it.
  void compare(Agreement& agreement, const archive::NotesOfParts& saved, bool is_recut, bool is_of_this_job);
  // Once that has found none, unless the loop starts from its initial state.
  void restore(uint64_t step, bool has_body);
  void start();
  bool were_shared() const { return declared_.are_shared(); }
  // The restore has been refused.
  void put_back() { declared_.put_back(); }

  void on_call(uint64_t step, bool is_step);
  // Flushes. Of a save that comes before any call, the notes are as good as those that were restored. `are_shared` if
  // some member removes files that it has not written.
  void begin_save(bool are_shared = false);
  size_t notes_bytes() const { return save_.notes_bytes; }
  // For the save's thread.
  FileSave& save() { return save_; }
  // Collective.
  void finish(bool is_outermost);
  // A member has failed, and the process may end at once.
  void interrupt() { declared_.interrupt(); }
  void leave() { files_.leave_loop(session_.identity()); }

 private:
  enum class Phase : uint8_t { kBeforeAnyCall, kAtFirstStep, kGoneOn };

  void pass_point();

  const Session& session_;
  OutputFiles& files_ = OutputFiles::of_process();
  DeclaredLoop declared_{session_, files_.declared()};
  FileNotes found_;
  std::optional<SavedHistory> restored_;  // until the loop has come to the point of its save
  FileSave save_;
  Phase phase_ = Phase::kGoneOn;
  uint64_t first_step_ = 0;
  bool is_step_call_ = false;  // the latest call, or before the point the one that has saved
};

}  // namespace halyard::checkpoint
