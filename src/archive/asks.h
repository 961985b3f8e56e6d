// A job may end before it comes to an object that --resume-step names, or to a task of --redo. So before its first step
// it leaves an *ask* in each place, which a later job carries out. A place dates a new ask after all that it has, so
// choices are in their true order whatever the machines' clocks say. journal/a-choice-belongs-to-the-job.md has more.
//
//   DIRECTORY/asked-by-USER/DATE-JOB-NAME-STEP-IS_WITHDRAWN    an empty file, which is never removed
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "base/settings.h"

namespace halyard::archive {

struct Ask {
  uint64_t date = 0;  // as from date_of_choice; 0 stands for no ask
  uint64_t job = 0;
  uint64_t name = 0;          // see name_in_asks
  uint64_t step = 0;          // or the tasks of ask_to_redo
  uint64_t is_withdrawn = 0;  // that job was refused at an object that it had named

  auto operator<=>(const Ask&) const = default;
};
using Asks = std::vector<Ask>;

uint64_t name_in_asks(std::string_view object);
// A step with no name is for the first object, so its ask serves only to date later ones.
Asks asks_for(std::span<const ResumeStep> steps, uint64_t job, uint64_t date);
Ask ask_to_redo(uint32_t first_task, uint32_t last_task, uint64_t job, uint64_t date);
// These two give 0 if there is none.
uint64_t date_of_redo(std::span<const Ask> asks, std::optional<uint64_t> task);
uint64_t date_of_job(std::span<const Ask> asks, uint64_t job);
// `date`, or the first one after the asks of all other jobs.
uint64_t date_after(std::span<const Ask> asks, uint64_t job, uint64_t date);
// For an object that has either name.
Ask latest_ask(std::span<const Ask> asks, uint64_t name, uint64_t other_name = 0);

// Notes those of `own` that their job has not noted there yet, and returns all. It throws std::system_error.
Asks note_asks(const std::filesystem::path& directory, std::span<const Ask> own);

}  // namespace halyard::archive
