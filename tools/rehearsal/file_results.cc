#include "rehearsal/file_results.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace halyard::rehearsal {
namespace {

using Path = std::filesystem::path;
using Paths = FileResults::Paths;

Paths paths_of(const Files& files) {
  Paths paths;
  for (const auto& [path, contents] : files) paths.insert(path);
  return paths;
}

std::optional<Contents> contents_in(const Files& files, const Path& path) {
  return files.contains(path) ? std::optional(files.at(path)) : std::nullopt;
}

uint64_t length_in(const Files& files, const Path& path) {
  return contents_in(files, path).value_or(Contents()).length;
}

Paths those_of(Paths paths, auto condition) {
  std::erase_if(paths, std::not_fn(condition));
  return paths;
}

std::string listed(const Paths& paths) {
  constexpr size_t kMostNamed = 20;
  std::vector<std::string> names;
  for (auto path = paths.begin(); path != paths.end() && names.size() < kMostNamed; ++path) names.push_back(*path);
  if (names.size() < paths.size()) names.push_back(fmt::format("and {} more", paths.size() - names.size()));
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

FileResults::FileResults(const Written& undisturbed)
    : undisturbed_(undisturbed),
      whole_(paths_of(undisturbed.whole)),
      added_(paths_of(undisturbed.added)),
      whole_length_(whole_),
      added_length_(added_) {}

void FileResults::learn(const Written& control) {
  const auto narrow = [](Paths& by_bytes, Paths& by_length, const Files& first, const Files& later) {
    std::erase_if(by_bytes, [&](const Path& path) { return contents_in(later, path) != first.at(path); });
    std::erase_if(by_length, [&](const Path& path) { return length_in(later, path) != first.at(path).length; });
  };
  narrow(whole_, whole_length_, undisturbed_.whole, control.whole);
  narrow(added_, added_length_, undisturbed_.added, control.added);
}

Paths FileResults::changed_in(const Written& restarted) const {
  return those_of(whole_,
                  [&](const Path& path) { return contents_in(restarted.whole, path) != undisturbed_.whole.at(path); });
}

// A log is told from a result by its length, since a restart repeats the lines of the set-up.
Paths FileResults::changed_additions_in(const Written& restarted) const {
  return those_of(added_, [&](const Path& path) {
    const Contents& expected = undisturbed_.added.at(path);
    return length_in(restarted.added, path) == expected.length && contents_in(restarted.added, path) != expected;
  });
}

Paths FileResults::longer_in(const Written& one, const Written& other) const {
  Paths longer = those_of(added_length_,
                          [&](const Path& path) { return length_in(one.added, path) > length_in(other.added, path); });
  longer.merge(those_of(whole_length_,
                        [&](const Path& path) { return length_in(one.whole, path) > length_in(other.whole, path); }));
  return longer;
}

// A value that was left out changes what a file says, and steps that are repeated or lost change how much.
Failure FileResults::failure(const Disturbance& disturbance, const Path& file, const Written& restarted) const {
  const Files Written::*const kind = whole_length_.contains(file) ? &Written::whole : &Written::added;
  const uint64_t expected = length_in(undisturbed_.*kind, file), found = length_in(restarted.*kind, file);
  const std::string head =
      fmt::format("{}, the saved state is the same, but the file {} differs", disturbance.name, file.c_str());
  constexpr std::string_view kOrIgnore = "or name it in HALYARD_IGNORE_FILES if it is no result";
  if (found == expected || !restarted.whole.contains(file))
    return {fmt::format("{}; add to the checkpoint whatever it is computed from, {}", head, kOrIgnore)};
  return {fmt::format(
      "{}: it is {}; if the steps write it, declare it by opening it with halyard_file_open; if not, add "
      "to the checkpoint whatever it is computed from, {}",
      head, found > expected ? "longer, as when steps are written twice" : "shorter, as when the set-up empties it",
      kOrIgnore)};
}

void FileResults::report(const Paths& left_in_place) const {
  const auto say = [](std::string_view what, const Paths& paths) {
    if (!paths.empty()) fmt::print(stderr, "halyard: rehearsal: {}: {}\n", what, listed(paths));
  };
  fmt::print(stderr, "halyard: rehearsal: {} file{} compared whole\n", whole_.size(), whole_.size() == 1 ? "" : "s");
  const Paths others = those_of(paths_of(undisturbed_.whole), [&](const Path& path) { return !whole_.contains(path); });
  say("not compared whole, since each run appends to them",
      those_of(others, [&](const Path& path) { return added_.contains(path); }));
  say("not compared, since they differ with no restart too",
      those_of(others, [&](const Path& path) { return !added_.contains(path); }));
  say("compared, but with an earlier run's bytes wherever a run writes none, since the program needs them to be there",
      left_in_place);
  say("not compared, since HALYARD_IGNORE_FILES names them", undisturbed_.ignored);
  if (!undisturbed_.has_seen_all)
    fmt::print(stderr,
               "halyard: rehearsal: not compared: any file beyond the working directory's nearest {} that no rank is "
               "seen to write\n",
               WrittenFiles::kMostEntries);
}

}  // namespace halyard::rehearsal
