// The inputs that done tasks have declared themselves, in --checkpoint-dir. Each host has a file for each task that it
// has had a part in. They are not in the list of done tasks, since every host writes all of that after every task.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "archive/task_inputs.h"
#include "launcher/record/tasks.h"

namespace halyard::launcher::store {

struct TaskInputNote {
  record::WorldId task = 0;
  Rank first_rank = 0;  // of those that ran on the host
  archive::TaskInputs inputs;
};

// Throws std::system_error.
void write_task_input_note(const std::filesystem::path& directory, const TaskInputNote& note);

struct TaskInputFindings {
  record::TaskSet checked;  // all that their notes name is still there
  record::TaskSet changed;
  std::vector<TaskInputNote> renewed;  // the notes of those, with the inputs as they are now
  std::string first_change;            // in words
};

// Reads each input of those tasks that may have changed. A note from before a task's latest redo says nothing.
TaskInputFindings check_task_inputs(const std::filesystem::path& directory, const record::DoneTasks& tasks);

}  // namespace halyard::launcher::store
