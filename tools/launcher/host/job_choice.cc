#include "launcher/host/job_choice.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "archive/asks.h"
#include "archive/label.h"

namespace halyard::launcher {
namespace {

std::string text_of_steps(std::span<const ResumeStep> steps) {
  std::vector<std::string> items;
  for (const auto& [name, step] : steps) items.push_back(fmt::format("{}{}{}", name, name.empty() ? "" : ":", step));
  std::ranges::sort(items);
  return fmt::format("{}", fmt::join(items, ","));
}

}  // namespace

UsersChoice own_choice(const JobOptions& options, const Settings& settings) {
  return {std::max(options.redone_at, archive::date_of_choice()), text_of_steps(settings.resume_steps)};
}

void follow_choice(const Host& host, const Record& record, bool is_founder) {
  const auto& [date, steps] = record.choice;
  if (const std::string own = text_of_steps(host.settings.resume_steps); own != steps) {
    host.processes.spawner.set_variable("HALYARD_RESUME_STEP", steps);
    if (!own.empty())
      host.output.say(fmt::format("warning: --resume-step {} is ignored, since this host joins a job that began {}",
                                  own, steps.empty() ? "without it" : "with --resume-step " + steps));
  }
  archive::Asks asks;
  if (!steps.empty()) asks = archive::asks_for(parse_resume_steps(steps), record.job, date);
  for (const auto& [first, last] : host.options.redo)
    asks.push_back(archive::ask_to_redo(first, last, record.job, date));
  if (!asks.empty()) host.store.note_asks(std::move(asks), is_founder);
}

void warn_of_unrecorded_redo(const Host& host, const Record& record) {
  if (!host.options.checkpoint_dir.empty() || host.options.spare || host.options.host_index != 0) return;
  record::TaskSet redone;
  for (const auto& [first, last] : host.options.redo) redone.add(first, last + 1);
  if (const record::TaskSet waiting = redone.within(record.tasks.next, record::TaskSet::kNoEnd); !waiting.empty())
    host.output.say(fmt::format(
        "warning: some tasks of --redo have not begun, and only the directories of those that have begun record it; if "
        "they have others, give the next job --redo '{}'",
        waiting.text()));
}

}  // namespace halyard::launcher
