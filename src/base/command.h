// The command that does a piece of work: its program, as found, its arguments and its working directory. What one
// command has saved is not given to another, whether that is a checkpoint in a shared directory, one on local disks, or
// a survey's done tasks.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace halyard {

// It is sent and stored as it lies in memory. All zeros stand for an unknown command, as in files of format 3.
struct CommandIdentity {
  // `program` is a resolved path, or the name that the program gives itself. The arguments leave out argv[0].
  static CommandIdentity of(const std::string& program, std::span<const std::string> arguments);

  uint64_t program = 0;  // a digest, as the next three are
  uint64_t arguments = 0;
  uint64_t folder = 0;              // the working directory
  uint64_t contents = 0;            // of the program's file, or 0; a copy of the program is known by it
  uint32_t is_described = 0;        // the program says what its work depends on, so the rest may change
  uint32_t has_disk_in_folder = 0;  // --checkpoint-dir is a path within `folder`, so each machine may have its own
  std::array<char, 232> text{};     // for messages; it may be shortened, and ends in a zero
  uint64_t folders = 0;             // the members' launchers' working directories, in any order; 0 unless those differ

  bool is_known() const { return program != 0; }
  // What a SameWork knows it by.
  uint64_t key() const;
  bool has_contents_of(const CommandIdentity& other) const { return contents != 0 && contents == other.contents; }
  // It stays the same command if its program is rebuilt.
  bool operator==(const CommandIdentity& other) const {
    return program == other.program && arguments == other.arguments && folder == other.folder &&
           is_described == other.is_described;
  }
};

// HALYARD_SAME_WORK has let the command `later` go on from what `earlier` had saved.
struct SameWork {
  uint64_t earlier = 0;
  uint64_t later = 0;

  bool operator==(const SameWork&) const = default;
};
// The keys of the commands that `own` has so followed, directly or not.
std::vector<uint64_t> former_commands(const CommandIdentity& own, std::span<const SameWork> known);

// Nothing if `own` may go on from what `saved` has saved, as it may if either is unknown. Otherwise a text that
// completes "the checkpoint ...". It names both commands and the cures, in under 800 characters.
std::optional<std::string> difference(const CommandIdentity& saved, const CommandIdentity& own);
// How that text ends if only the arguments or the working directory differ. It is no cure for a survey, whose launcher
// sees no description.
constexpr std::string_view kCureOfDescribing = "; a checkpoint object that has a description may change that";

// This process's executable, with every link resolved, and its arguments as they were when the library was loaded.
std::string own_executable();
std::vector<std::string> own_arguments();
// It is 0 unless that is a regular file which can be read.
uint64_t digest_of_file(const char* path);

}  // namespace halyard
