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

// Of a file that is open for writing at the save. 0.3.0 had one for closed files too, and used the other fields.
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

  bool has_digest() const { return kind <= Kind::kClosed; }
  bool is_of_steps() const { return kind >= Kind::kOfSteps; }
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
  kUnwatched,
  kBehindFilter,
  kLineAgain,
  kWasPrivate,
  kLinked,
  kReadBeforeMade,
  kBesideFormerRanks,
  kAltered,
};
// The file's name, what has happened, and the cure.
std::string describe_doubt(const std::string& name, FileDoubt doubt);
// The same as a warning, of what a restart would do.
std::string describe_risk(const std::string& name, FileDoubt doubt);

// Each by the file's name.
using FileDoubts = std::map<std::string, FileDoubt>;
struct FileNotes {
  bool is_of_step_call = false;  // so all that was written before that call is in the files
  std::map<std::string, FileNote> files;
  FileDoubts doubts;
  std::optional<std::string> history{};  // see SavedHistory. 0.3.0 had none.

  // Its size does not depend on the digests.
  Bytes encode() const;
  // Nothing for a checkpoint that was saved with no notes.
  static std::optional<FileNotes> decode(ByteView bytes);
};

constexpr const char* kNameOfStandardOutput = "/dev/stdout";  // and of any file that the process has inherited
constexpr const char* kNameOfPipesToChildren = "/dev/popen";
constexpr const char* kNameOfUnwatchedFiles = "/dev/unwatched";
// All zeros if it is missing.
struct stat facts_of_file(const std::string& name);
uint64_t this_machine();
// This machine, if the file is on a disk of its own. Otherwise 0.
uint64_t local_machine_of(const std::string& name);
// For a number from that.
bool is_on_another_machine(uint64_t machine);

}  // namespace halyard::checkpoint
