// Which tasks are done, in --checkpoint-dir. Every launcher writes the whole set, so any one disk is enough. A file is
// never changed, and is removed only by a launcher whose own synced file says all that it does.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>

#include "archive/inputs.h"
#include "base/command.h"
#include "base/threads.h"
#include "launcher/record/tasks.h"
#include "launcher/store/task_input_notes.h"

namespace halyard::launcher::store {

// The lists of done tasks in that directory that are damaged, or whole but of an earlier format. Each throws
// std::system_error.
std::vector<std::filesystem::path> damaged_ledgers_in(const std::filesystem::path& directory);
std::vector<std::filesystem::path> old_ledgers_in(const std::filesystem::path& directory);
// What the whole ones say.
record::TaskSet done_tasks_in(const std::filesystem::path& directory);

// Where each of some names leads.
using ProgramLinks = std::map<std::string, std::string>;

class TaskLedger {
 public:
  struct Survey {
    int ranks_per_task = 0;
    std::vector<std::string> words;  // as they were typed
    CommandIdentity command;
    bool is_same_work = false;    // as that of any command whose files it finds
    bool may_doubt = false;       // other hosts' disks may show that another command was the same work
    std::string links{};          // by which its arguments name programs
    ProgramLinks hidden_links{};  // and those by which its scripts do
    archive::Inputs inputs{};
    bool has_no_input = false;  // and has said so
    record::TaskSet redone{};   // what the files say of these is dropped
  };

  // Reads what earlier launchers have written. Throws if any of it is for another survey.
  TaskLedger(const std::filesystem::path& directory, Token self, const Survey& survey);
  ~TaskLedger();

  // Some of it is another command's. Nothing of that is `found`, and nothing may be written, until `settle`.
  bool has_doubts() const;
  // Throws unless this command has followed those.
  void settle(std::span<const SameWork> known);

  const record::DoneTasks& found() const { return found_; }
  // It goes to the disk ahead of the next list.
  void note_inputs(TaskInputNote note);
  // A thread writes it, with all that was found, even if it is empty. One that fails is tried again with the next.
  void write(const record::DoneTasks& done);
  bool is_writing() const;
  // What is safely on the disk.
  record::DoneTasks synced() const;
  // Why the latest write has failed, if it has.
  std::string error() const;
  std::vector<std::string> take_warnings();

 private:
  struct State;  // the thread shares it, since one that a disk holds up is left behind

  record::DoneTasks found_;
  std::shared_ptr<State> state_;
  Thread thread_;
};

}  // namespace halyard::launcher::store
