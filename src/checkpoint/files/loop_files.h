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
  // Collective, and throws those errors at every member. It has nothing to do if no member's notes name a file.
  void ask_who_cleared(Agreement& agreement);
  // After that, unless the loop starts from its initial state.
  void restore(uint64_t step);
  void start();
  // The restore has been refused.
  void put_back() { declared_.put_back(); }

  void on_call(uint64_t step, bool is_step, bool saves);
  // Flushes. Of a save that comes before any call, the notes are as good as those that were restored.
  void begin_save();
  size_t notes_bytes() const { return save_.notes_bytes; }
  // For the save's thread.
  FileSave& save() { return save_; }
  void finish();
  void leave() { files_.leave_loop(session_.identity()); }

 private:
  enum class Phase : uint8_t { kBeforeAnyCall, kAtFirstStep, kGoneOn };

  const Session& session_;
  OutputFiles& files_ = OutputFiles::of_process();
  DeclaredLoop declared_{session_, files_.declared()};
  OutputFiles::Found found_;
  FileSave save_;
  Phase phase_ = Phase::kGoneOn;
  uint64_t first_step_ = 0;
  uint64_t calls_ = 0;
};

}  // namespace halyard::checkpoint
