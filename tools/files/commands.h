// `halyard checkpoint`. Each prints what it finds or does, and throws if it cannot go on.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace halyard::files {

// Reads only the manifests, and looks whether each part is there with the right size and preamble.
void list(const std::filesystem::path& directory);
// Reads every byte. Returns whether there are checkpoints, and all are whole and in this version's format.
bool verify(const std::filesystem::path& directory);
// Prints the number of each task that a --checkpoint-dir records as done.
void list_done_tasks(const std::filesystem::path& directory);

// Writes a grid's field as a .npy file.
struct Export {
  std::filesystem::path directory;
  std::string field;
  std::filesystem::path file;
  std::string name;              // of the checkpoint object, or empty
  std::optional<uint64_t> step;  // otherwise the latest
  std::string cells;             // such as "0:64,:,10:11", or empty
};
void export_field(const Export& order);

// Removes the checkpoints of `step`, or without one those on abandoned branches.
struct Removal {
  std::filesystem::path directory;
  std::string name;  // of the checkpoint object, or empty
  std::optional<uint64_t> step;
  std::optional<uint64_t> run;
  bool is_confirmed = false;  // otherwise it only says what it would remove
};
void remove_checkpoints(const Removal& order);

// For a Python program that swapped entries of its state, and now keeps them in a halyard.Levels.
struct LevelsRule {
  static LevelsRule parse(std::string_view text);  // NAME=ROLE,ROLE,...

  std::string name;
  std::vector<std::string> roles;  // the entries that become levels[step], levels[step + 1] and so on
};

// Converts formats 3 and 4 where they lie. Gathers formats 1 and 2 from all the directories, and writes the result into
// the first; with `again`, or any rule, even if it has done so before. Returns whether it could convert every object.
bool upgrade(const std::vector<std::filesystem::path>& directories, std::span<const LevelsRule> rules, bool again);

}  // namespace halyard::files
