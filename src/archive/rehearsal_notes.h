// The scratch folder of one run of a rehearsal, through which the launcher and the ranks' checkpoint objects talk:
//
//   stops/OBJECT                       where the launcher wants the object to be stopped, until that has happened
//   last-steps/OBJECT                  the step from which a restarted rank's output is a result
//   notes/OBJECT/RANK/INCARNATION      what the rank's state was at each step
//   files/PROCESS                      the files that it has changed
//   checkpoints/                       takes the place of every directory that the user has named for them
#pragma once

#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/handles.h"
#include "base/ids.h"
#include "base/time.h"

namespace halyard::archive {

// A point in an object's life.
struct Moment {
  uint64_t step = 0;
  bool is_end = false;  // of its loop; the step is then 0

  auto operator<=>(const Moment&) const = default;
};

// The members save at the moment, unless it is the end.
struct Stop {
  enum Kind : int {
    kPause,
    kKill,       // the first member dies as late as it can before the next save, so that steps are repeated
    kKillAtOnce  // so that none is
  };

  Moment moment;
  Kind kind = kPause;
  Duration pause{};
};

// A rank that a rehearsal has restarted ends a line of its standard output with these: when a loop begins or goes on,
// and when it comes to its last step.
constexpr std::string_view kMarkOfSteps = "\036halyard: steps";
constexpr std::string_view kMarkOfResults = "\036halyard: results";

// One rank's account of one object, in one incarnation.
struct Notes {
  static constexpr uint64_t kUnknown = 0;  // as a digest, it matches any
  struct Row {
    Moment moment;
    int64_t time = 0;               // of the host's steady clock
    std::vector<uint64_t> digests;  // one for each array
  };

  std::string object_name;
  std::vector<std::string> arrays;
  uint32_t incarnation = 0;
  std::vector<Row> rows{};
};

// Throws if it cannot write.
class NoteWriter {
 public:
  NoteWriter(std::filesystem::path file, const Notes& heading);
  void add(Moment moment, const std::vector<uint64_t>& digests);

 private:
  std::filesystem::path file_;
  Fd rows_;
};

using ChangedFiles = std::map<std::string, uint64_t>;  // by its path, the length with which each was found

class RehearsalFolder {
 public:
  explicit RehearsalFolder(std::filesystem::path path) : path_(std::move(path)) {}

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path checkpoints() const { return path_ / "checkpoints"; }

  void set_stop(uint64_t object, Stop stop) const;
  std::optional<Stop> stop(uint64_t object) const;
  void remove_stop(uint64_t object) const { std::filesystem::remove(place_of("stops", object)); }
  void set_last_step(uint64_t object, uint64_t step) const;
  std::optional<uint64_t> last_step(uint64_t object) const;

  void set_changed_files(const ChangedFiles& of_this_process) const;
  ChangedFiles changed_files() const;

  NoteWriter begin_notes(uint64_t object, Rank rank, const Notes& heading) const;
  // These three give what has been noted, in rising order of object, rank and incarnation.
  std::vector<uint64_t> objects() const;
  std::vector<Rank> ranks(uint64_t object) const;
  std::vector<Notes> notes(uint64_t object, Rank rank) const;

 private:
  std::filesystem::path place_of(const char* kind, uint64_t object) const {
    return path_ / kind / std::to_string(object);
  }

  std::filesystem::path path_;
};

}  // namespace halyard::archive
