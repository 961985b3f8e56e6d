// What a checkpoint records of the program's files. journal/files-go-back.md has the reasons.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/file_names.h"

namespace halyard::checkpoint {

// A file's length, and the CRC of that many of its bytes.
struct FileMark {
  uint64_t length = 0;
  uint64_t digest = 0;
};

struct FileNote {
  enum class Kind : uint32_t {
    kOpened,     // these two are of declared files in notes of 0.3.0, and `decode` leaves them out
    kClosed,     //
    kFlushed,    // the program has opened it, and held nothing back
    kUnflushed,  // it may have
    kOfSteps,    // steps open and close it
    kWhole,      // a step has written it whole
    kLost,       // and then a set-up has emptied or removed it
  };

  Kind kind{};
  uint8_t appends = 0;     // it can be written only at its end
  uint8_t is_changed = 0;  // since the first call of the loop that saves
  uint16_t is_at_end = 0;  // where its descriptor stood
  FileMark end{};
  FileMark begin{};      // when the loop that saves began
  uint64_t machine = 0;  // see local_machine_of
  uint64_t inode = 0;

  // A file that is written whole needs no `begin`, and keeps there the time of youngest_folder_of.
  int64_t folders_made_at() const { return static_cast<int64_t>(begin.digest); }
  void set_folders_made_at(int64_t time) { begin.digest = time; }
  // Likewise whether others of its series have gone while steps ran, and whether a lost one is only missing.
  bool is_thinned() const { return is_at_end != 0; }
  bool is_only_missing() const { return appends != 0; }
  // And whether the program keeps it open, and writes it over.
  bool is_written_over() const { return begin.length != 0; }
  void set_written_over() { begin.length = 1; }
  // An undeclared container needs no digest, and keeps there those of its Fill.
  std::optional<uint32_t> blank_bytes() const {
    return has_digest() || end.digest == 0 ? std::nullopt : std::optional(static_cast<uint32_t>(end.digest - 1));
  }
  uint64_t filled_length() const { return begin.length; }
  void set_fill(uint64_t length, uint32_t blank_bytes) {
    begin.length = length, end.digest = uint64_t{blank_bytes} + 1;
  }
  bool has_digest() const { return kind <= Kind::kClosed; }
  bool is_of_steps() const { return kind >= Kind::kOfSteps; }
  // Whether `found` is some other file, since the noted one is on another machine's disk.
  bool is_elsewhere(const struct stat& found) const;
};

// Why a file may not be that of a calm run.
enum class FileDoubt : uint32_t {
  kUnflushed,
  kShorter,
  kAppended,
  kOverwritten,
  kElsewhere,
  kUnnoted,
  kRepeatedOtherwise,
  kChanged,
  kOutOfOrder,
  kUnwritten,
  kOfFormerRank,
  kAppendedUnnoted,
  kFilledAnew,
  kReadTooSoon,
  kCleared,
  kAddedAgain,
  kCountedAgain,
  kOpenedLate,
  kBehindBuffer,
  kWrittenAfterSave,
  kRenamedWhileOpen,
  kUnplaced,
  kLost,
};
// The file's name, what has happened, and the cure.
std::string describe_doubt(const std::string& name, FileDoubt doubt);

// Each by the file's name.
using FileDoubts = std::map<std::string, FileDoubt>;
struct FileNotes {
  bool is_of_step_call = false;  // so all that was written before that call is in the files
  std::map<std::string, FileNote> files;
  FileDoubts doubts;
  int64_t saved_at = 0;      // in nanoseconds, by the clock that dates files
  int64_t saved_before = 0;  // by the exact one, so that no saved step has given a file a later date

  // Its size does not depend on the digests.
  Bytes encode() const;
  // Nothing for a checkpoint that was saved with no notes.
  static std::optional<FileNotes> decode(ByteView bytes);
};

constexpr const char* kNameOfStandardOutput = "/dev/stdout";  // and of any file that the process has inherited
constexpr const char* kNameOfPipesToChildren = "/dev/popen";
// All zeros if it is missing.
struct stat facts_of_file(const std::string& name);
struct Folder {
  std::string name;
  int64_t made_at = 0;  // in nanoseconds, or 0 if the file system does not say
};
// Of those that exist, and are part of `name`.
Folder youngest_folder_of(const std::string& name);
int64_t time_of_making(const std::string& name);
// This machine, if the file is on a disk of its own. Otherwise 0.
uint64_t local_machine_of(const std::string& name);
// For a number from that.
bool is_on_another_machine(uint64_t machine);

}  // namespace halyard::checkpoint
