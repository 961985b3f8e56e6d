// The undeclared containers that steps update. A repeated step that sets its own row finds that there, and so puts
// nothing more in. One that adds a row does. journal/bugs/rows-that-steps-add.md has the limits of that rule.
#pragma once

#include "base/function_ref.h"
#include "checkpoint/files/fill.h"
#include "checkpoint/files/open_calls.h"
#include "checkpoint/files/undeclared_files.h"

namespace halyard::checkpoint {

class Containers {
 public:
  // A restore has gone back to `note`.
  void begin(const std::string& name, const FileNote& note);
  // For one that no save has noted. `is_newer_than_save` is of the file as going back has found it.
  void on_opening(const std::string& name, const Opening& opening, bool is_newer_than_save);
  // For a database that is open before the steps. The set-up may have opened it, and an opening does not show its log.
  void on_held(const std::string& name, FunctionRef<bool(int64_t written_at)> is_of_lost_steps);
  // At a loop's first call. Unless that is of a step, it may come after any number of them, and nothing can be judged.
  // One that a save has found open is then in doubt.
  void before_steps(bool is_step, FileDoubts& doubts);
  // The same, if that call has not come for the restored step.
  void after_steps(FileDoubts& doubts);
  // Between steps.
  void look(FileDoubts& doubts);
  bool is_any_unjudged() const { return !unjudged_.empty(); }
  // Adds the fill to the note, if it is of a container.
  void note(SeenFile& file);

 private:
  struct Unjudged {
    Fill fill;               // as noted, and then as the repeated steps find it
    Fill restored{};         // as the restore has found it
    bool had_grown = false;  // by then
    bool is_found = false, is_opened = false;
    std::optional<int64_t> written_at{};  // of one that is kept open
  };
  struct Measured {
    int64_t written_at = 0;
    Fill fill;
  };

  std::map<std::string, Unjudged> unjudged_;
  std::map<std::string, Measured> known_;
};

}  // namespace halyard::checkpoint
