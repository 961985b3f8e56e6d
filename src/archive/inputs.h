// An *input* is a file, or a folder with all that lies below it, on which the work depends. It is known by its size and
// digest alone, since times and inodes differ between hosts. journal/declared-inputs.md has the reasons.
#pragma once

#include <sys/stat.h>

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "archive/sealed_block.h"
#include "base/function_ref.h"
#include "base/time.h"

namespace halyard::archive {

// To declare this is to say that there is no input.
constexpr std::string_view kNoInput = "/dev/null";

// Each block of each file adds a term, so any number of readers can share the work, and get the same.
struct InputSum {
  uint64_t digest = 0;
  uint64_t locator = 0;  // each term times a number for its file's name, which shows the file if only one has changed

  void operator+=(const InputSum& more) { digest += more.digest, locator += more.locator; }
};

struct Input {
  std::string path;
  uint64_t bytes = 0;
  InputSum sum{};
};
using Inputs = std::vector<Input>;

// Inputs are paired by their paths. If as many are left on each side, those have moved, and are paired in turn.
struct PairedInputs {
  std::vector<std::pair<Input, Input>> pairs{};
  Inputs only_saved{}, only_present{};
};
PairedInputs pair_inputs(const Inputs& saved, const Inputs& present);

// The files of an input. Each function throws an Error that names the file.
class InputListing {
 public:
  explicit InputListing(const std::filesystem::path& path);

  uint64_t bytes() const { return bytes_; }
  // Of the files' names, sizes, inodes and times. Hosts that mount one file system mostly get the same.
  uint64_t outline() const { return outline_; }
  // Of their devices too. It means something only on this machine, where it may save reading them again.
  uint64_t stamp() const { return stamp_; }
  // Digests of some facts of the files, but for those that Python keeps in a __pycache__.
  struct History {
    uint64_t writings = 0;  // names, sizes and times of writing
    uint64_t changes = 0;   // times of any change
    uint64_t links = 0;
    uint64_t folders = 0;  // the times of writing of those that hold them

    // A file that is moved away and back changes, and so does its folder. So it does for a hard link, which may be
    // gone.
    bool may_have_had_other_bytes_since(const History& earlier) const {
      return writings != earlier.writings ||
             (changes != earlier.changes && links == earlier.links && folders != earlier.folders);
    }
  };
  const History& history() const { return history_; }
  bool has_bytecode() const { return has_bytecode_; }  // there are such
  std::chrono::system_clock::time_point changed_at() const { return changed_at_; }
  // Until a further change is sure to alter the stamp.
  Duration time_to_settle() const;
  // The file, folder or link that was changed last, if that was later. The file system's clock says when.
  std::optional<std::filesystem::path> changed_after(std::chrono::system_clock::time_point time) const;

  std::vector<std::filesystem::path> files() const;

  // `check` runs between blocks, and may throw.
  InputSum read_share(size_t share, size_t shares, FunctionRef<void()> check) const;
  // The one file by which the two differ, if that can be told.
  std::optional<std::filesystem::path> changed_file(const InputSum& before, const InputSum& after) const;

 private:
  struct File {
    std::string name;  // within the folder, or else empty
    uint64_t bytes = 0;
  };

  void list(const std::string& name, std::vector<std::pair<uint64_t, uint64_t>>& around);
  void note_change(const std::filesystem::path& path, const timespec& time);
  void note_history(const std::string& name, const struct stat& facts);
  void note_links(const std::filesystem::path& path, int depth = 0);
  std::filesystem::path path_of(const std::string& name) const { return name.empty() ? path_ : path_ / name; }

  std::filesystem::path path_;
  std::vector<File> files_;
  uint64_t bytes_ = 0, outline_ = 0, stamp_ = 0;
  History history_;
  std::chrono::system_clock::time_point changed_at_;
  std::filesystem::path changed_last_;
  bool has_bytecode_ = false;
};

// Throws unless the path can be an input of work that keeps its checkpoints in `directory`, which may be empty.
void require_input(const std::filesystem::path& path, const std::filesystem::path& directory);

// Nothing if they are the same. Otherwise it completes "the checkpoint ...". Inputs are paired by their paths, and the
// rest in their order, so a file may move.
std::optional<std::string> difference(const Inputs& saved, const Inputs& present);
constexpr std::string_view kCureForOtherInput =
    "Put that input back, or give this work a directory of its own. If the change does not matter, run it with "
    "HALYARD_SAME_WORK=on";
// It is 0 for none, and does not depend on their order or folders.
uint64_t digest_of_inputs(const Inputs& inputs);

// Leaves out those that `all` has already, with the same contents.
void add_inputs(Inputs& all, const Inputs& more);

Bytes encode_inputs(const Inputs& inputs);
Inputs decode_inputs(ByteView bytes);

}  // namespace halyard::archive
