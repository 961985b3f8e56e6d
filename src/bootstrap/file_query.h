// How a rank reads checkpoint files that are on machines where its group does not run: it asks its launcher, which asks
// the launchers there. Each query has a packet socket of its own, which holds the query and then the answer.
#pragma once

#include <array>
#include <climits>
#include <cstdint>
#include <filesystem>
#include <string_view>

#include "bootstrap/left_part.h"

namespace halyard {

// A text of fixed size. What does not fit is cut off.
template <size_t kBytes>
struct FixedText {
  FixedText() = default;
  explicit FixedText(std::string_view text) { text.copy(bytes.data(), kBytes - 1); }

  std::string_view view() const {
    const std::string_view all(bytes.data(), kBytes);
    return all.substr(0, all.find('\0'));
  }

  std::array<char, kBytes> bytes{};
};

inline std::filesystem::path checkpoint_folder(const std::filesystem::path& directory, std::string_view name,
                                               int32_t member) {
  return directory / fmt::format("{}.{}", name, member);
}

struct RemoteFile {
  uint64_t launcher = 0;
  int32_t member = 0;        // whose folder it is in
  uint32_t is_on_spare = 0;  // its machine did not start the job
  FixedText<160> name;
};

// What the launchers keep of a checkpoint object's run, so that it outlives a group that loses every member. The fields
// are those of checkpoint::History. Of two records with one key, the later has the greater `began` or `sequence`.
struct RunRecord {
  uint64_t key = 0;
  uint64_t began = 0;
  uint64_t sequence = 0;
  uint64_t lineage = 0;
  uint64_t progress = 0;
  uint64_t step_offset = 0;
  uint64_t is_refused = 0;  // a later loop has tried to use the name of one that has finished
};

struct FileQuery {
  enum class Kind : uint32_t {
    // This rank uses `directory`; no answer. If its group runs on one machine, `part` has its rank and `file` its
    // member.
    kUse = 1,
    kList,      // the answer has a RemoteFile for each file; the packet goes on with the ids of launchers not to ask
    kFetch,     // the answer has the contents of `file`
    kRecord,    // every launcher is to keep `run`, whose files other disks may have if `members` is set; no answer
    kRecall,    // the answer has the RunRecord with the key of `run`, if there is one
    kListLeft,  // the answer has an OfferedPart for each that is left of the rank and object of `part`
    // An object has been destroyed whose `members` are not known to share `directory` with other machines; no answer.
    // If they ran on one, `search` is a probe, and the generation of `part` is 0 or one that was written only there.
    kFinished,
    // The disk of `directory` is full. The launcher removes the files there that the job's lineages, other than that of
    // `run`, have superseded elsewhere: all but each folder's last, or all. The answer is empty unless it ever has.
    kRemoveOlder,
    kRemoveLast,
    // The mount point of the folder `directory` has `members` parts. The answer is the most that any rank here has
    // said.
    kMountDepth,
    // A file has been written there, so that number replaces all earlier ones.
    kMountDepthOfAWrite,
    // The object `name` has saved, or has found nothing to restore, so it needs no earlier job's files; no answer.
    kSettled,
  };

  // Where other machines look. A probe asks only whether ranks there would find the files by the program's own path.
  enum class Search : uint64_t { kEveryLikelyPath, kProbeAbsolute, kProbeRelative };

  Kind kind{};
  int32_t members = 0;
  Search search{};
  FixedText<PATH_MAX> directory;
  FixedText<NAME_MAX + 1> name;
  RemoteFile file;
  RunRecord run;
  LeftPart part;
  JobId job = 0;  // for kUse and kListLeft
};

// It carries a file in memory, unless it has an error.
struct FileAnswer {
  FixedText<400> error;
  FixedText<400> warning;  // a list may lack a machine's files
  FixedText<400> silence;  // it does, and that machine's host is still in the job
  FixedText<400> absence;  // the hosts whose first machines have left the job, perhaps before they were asked
  uint32_t may_grow = 0;   // a spare can still join
};

}  // namespace halyard
