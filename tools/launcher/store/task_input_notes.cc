#include "launcher/store/task_input_notes.h"

#include <fmt/format.h>

#include <map>

#include "archive/durable_files.h"
#include "archive/names.h"
#include "base/error.h"
#include "base/private_files.h"

namespace halyard::launcher::store {
namespace {

constexpr const char* kFolderOfTaskInputs = "inputs-of-tasks";

// So the survey's folder may move, or be copied.
std::string within_working_directory(const std::string& path) {
  const std::string folder = std::filesystem::current_path() / "";
  return path.size() > folder.size() && path.starts_with(folder) ? "./" + path.substr(folder.size()) : path;
}

// Many tasks may have declared the same one.
class PresentInputs {
 public:
  // Nothing if it cannot be read, or was only the task's copy.
  std::optional<archive::TaskInput> find(const std::string& path, const archive::TaskInput& noted) try {
    if (noted.bytes == archive::TaskInput::kStaged) return std::nullopt;
    if (const auto known = read_.find(path); known != read_.end()) return known->second;
    const archive::InputListing listing(path);
    if (noted.outline != 0 && listing.outline() == noted.outline) return noted;
    return read_[path] = {listing.bytes(), listing.read_share(0, 1, [] {})};
  } catch (const Error&) {
    return std::nullopt;
  }

 private:
  std::map<std::string, archive::TaskInput> read_;
};

std::optional<TaskInputNote> read_task_input_note(const std::filesystem::path& file, const record::DoneTasks& tasks) {
  const std::string name = file.filename();
  const auto task = static_cast<record::WorldId>(archive::number_in(name, 0));
  const Fd opened = tasks.done.contains(task) ? archive::open_if_there(file) : Fd();
  const auto inputs = opened ? archive::TaskInputs::decode(archive::read_whole(opened)) : std::nullopt;
  if (!inputs || inputs->redone_at != tasks.redos.latest_date_of(task)) return std::nullopt;
  return TaskInputNote{task, static_cast<Rank>(archive::number_in(name, 1)), *inputs};
}

}  // namespace

void write_task_input_note(const std::filesystem::path& directory, const TaskInputNote& note) {
  archive::TaskInputs portable{.redone_at = note.inputs.redone_at};
  for (const auto& [path, input] : note.inputs.by_path) portable.by_path[within_working_directory(path)] = input;
  const Folder folder = Folder::make_own(directory / kFolderOfTaskInputs);
  const std::string name = fmt::format("{}-{}", note.task, note.first_rank);
  archive::remove_file(folder, name);
  archive::write_new_file(folder, name, {portable.encode()});
}

TaskInputFindings check_task_inputs(const std::filesystem::path& directory, const record::DoneTasks& tasks) {
  TaskInputFindings findings;
  record::TaskSet unreadable;
  PresentInputs present;
  if (tasks.done.empty() || !std::filesystem::exists(directory / kFolderOfTaskInputs)) return findings;
  for (const std::string& name : names_in(directory / kFolderOfTaskInputs)) {
    std::optional<TaskInputNote> note = read_task_input_note(directory / kFolderOfTaskInputs / name, tasks);
    if (!note) continue;
    bool has_changed = false;
    for (auto& [path, noted] : note->inputs.by_path) {
      const std::optional<archive::TaskInput> found = present.find(path, noted);
      if (!found) unreadable.add(note->task);
      if (!found || (found->bytes == noted.bytes && found->sum.digest == noted.sum.digest)) continue;
      if (findings.first_change.empty())
        findings.first_change = fmt::format("the input {} has changed since task {} was done", path, note->task);
      has_changed = true;
      noted = *found;
    }
    (has_changed ? findings.changed : findings.checked).add(note->task);
    if (has_changed) findings.renewed.push_back(std::move(*note));
  }
  findings.checked = findings.checked.without(unreadable);
  return findings;
}

}  // namespace halyard::launcher::store
