#include "checkpoint/former_inputs.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "archive/task_inputs.h"
#include "checkpoint/declared_inputs.h"
#include "checkpoint/session/session.h"

namespace halyard::checkpoint {
namespace {

// It is empty if it has been removed.
const std::filesystem::path& first_folder = *new std::filesystem::path([] {
  std::error_code error;
  return std::filesystem::current_path(error);
}());

std::string portable_path(const std::string& whole) {
  const std::string folder = first_folder / "";
  return whole.size() > folder.size() && whole.starts_with(folder)
             ? whole.substr(whole.find_first_not_of('/', folder.size() - 1))
             : whole;
}

bool have_same_contents(const archive::Input& one, const archive::Input& other) {
  return one.bytes == other.bytes && one.sum.digest == other.sum.digest;
}

// The folders that stand for each other, without the names that both paths end with.
using Move = std::pair<std::filesystem::path, std::filesystem::path>;
Move move_between(const std::filesystem::path& from, const std::filesystem::path& to) {
  Move move(from.parent_path(), to.parent_path());
  while (move.first.has_filename() && move.first.filename() == move.second.filename())
    move = {move.first.parent_path(), move.second.parent_path()};
  return move;
}

// The launcher has read the survey's own inputs itself.
void note_for_launcher(archive::TaskInputs& news, const archive::Input& input, bool was_just_read,
                       const Settings& settings) {
  const std::string whole = first_folder / input.path;
  if (!settings.task || std::ranges::count(settings.inputs, whole) != 0) return;
  const InputDates dates = dates_of_input(whole);
  news.by_path[whole] = {input.bytes, input.sum, was_just_read ? dates.outline : 0};
  news.changed_at[whole] = dates.changed_at;
}

void tell_launcher_of_inputs(const archive::TaskInputs& news, const Session& session) {
  if (news.by_path.empty()) return;
  const Bytes bytes = news.encode();
  const Fd file = make_memory_file("halyard-inputs", bytes.size());
  if (write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) fail_errno("list the task's inputs");
  session.agent().bootstrap().report({.kind = Report::Kind::kInputsOfTask}, file);
}

}  // namespace

archive::Inputs moved_with_own_inputs(const archive::Inputs& former, const archive::Inputs& then,
                                      const archive::Inputs& now) {
  std::set<Move> moves;
  for (const auto& [before, after] : archive::pair_inputs(then, now).pairs)
    if (before.path != after.path) moves.insert(move_between(before.path, after.path));
  archive::Inputs all;
  for (const archive::Input& input : former) {
    const std::filesystem::path whole = first_folder / input.path;
    const size_t before = all.size();
    std::error_code error;
    for (const auto& [from, to] : moves) {
      const std::filesystem::path within = whole.lexically_relative(from);
      if (within.empty() || *within.begin() == ".." || !exists(to / within, error)) continue;
      all.push_back(input);
      all.back().path = portable_path(to / within);
    }
    if (all.size() == before || exists(whole, error) || error) all.push_back(input);
  }
  return all;
}

// What the job makes itself, as HALYARD_TRUST_INPUTS allows, is a result, and may well be removed or made again.
void FormerInputs::add_declared(const archive::Inputs& inputs, const Session& session) {
  const Settings& settings = session.agent().settings();
  archive::TaskInputs news;
  for (archive::Input input : inputs) {
    const bool is_own_result = settings.trust_inputs && was_changed_since_the_start(input, session.launch());
    input.path = portable_path(input.path);
    const std::lock_guard lock(mutex_);
    if (is_own_result)
      known_.erase(input.path);
    else if (known_.emplace(input.path, input).second)
      note_for_launcher(news, input, true, settings);
  }
  tell_launcher_of_inputs(news, session);
}

void FormerInputs::add_restored(const archive::Inputs& inputs, const Session& session) {
  archive::TaskInputs news;
  const std::lock_guard lock(mutex_);
  for (const archive::Input& input : inputs)
    if (known_.emplace(input.path, input).second) note_for_launcher(news, input, false, session.agent().settings());
  tell_launcher_of_inputs(news, session);
}

archive::Inputs FormerInputs::beside(const archive::Inputs& own) const {
  std::set<std::string> paths;
  for (const archive::Input& input : own) paths.insert(portable_path(input.path));
  archive::Inputs others;
  const std::lock_guard lock(mutex_);
  for (const auto& [path, input] : known_)
    if (!paths.contains(path)) others.push_back(input);
  return others;
}

std::optional<archive::Input> FormerInputs::find(const std::string& path) const {
  const std::lock_guard lock(mutex_);
  const auto found = known_.find(path);
  return found == known_.end() ? std::nullopt : std::optional(found->second);
}

bool FormerInputs::knows_contents_of(const archive::Input& input) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(known_, [&](const auto& each) { return have_same_contents(each.second, input); });
}

bool FormerInputs::contradicts(const archive::Inputs& saved) const {
  return std::ranges::any_of(saved, [&](const archive::Input& input) {
    const std::optional<archive::Input> known = find(input.path);
    return known && !have_same_contents(*known, input);
  });
}

archive::Inputs FormerInputs::present_state_of(const archive::Inputs& saved, bool to_be_read, Agreement& agreement,
                                               const Session& session) const {
  archive::Inputs present, unread;
  std::set<std::string> seen;
  std::vector<std::string> paths_of_unread;
  for (const archive::Input& input : saved) {
    if (!seen.insert(input.path).second) continue;
    std::error_code error;
    if (const std::optional<archive::Input> known = find(input.path); known || !to_be_read) {
      present.push_back(known.value_or(input));
    } else if (exists(first_folder / input.path, error) || error) {
      unread.push_back({first_folder / input.path});
      paths_of_unread.push_back(input.path);
    }
  }
  read_inputs(agreement, session, unread);
  for (size_t index = 0; index < unread.size(); ++index)
    present.push_back({paths_of_unread[index], unread[index].bytes, unread[index].sum});
  return present;
}

// One that is gone has only moved, if another loop has declared the same contents.
std::optional<std::string> FormerInputs::difference(const archive::Inputs& saved,
                                                    const archive::Inputs& present) const {
  std::map<std::string_view, const archive::Input*> by_path;
  for (const archive::Input& input : present) by_path.emplace(input.path, &input);
  for (const archive::Input& input : saved) {
    const auto found = by_path.find(input.path);
    if (found == by_path.end() && !knows_contents_of(input))
      return fmt::format("holds the work of a loop whose input {} is gone, and so cannot be checked", input.path);
    if (found != by_path.end() && !have_same_contents(input, *found->second))
      return archive::difference({input}, {*found->second});
  }
  return std::nullopt;
}

}  // namespace halyard::checkpoint
