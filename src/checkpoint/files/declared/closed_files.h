// The declared files that have been closed. A save notes the latest by themselves, and the rest by the length and
// digest of a *list*: a side file to which their notes are appended. So no save is dearer than the one before. Its
// functions throw std::system_error if the system refuses.
#pragma once

#include <set>

#include "base/time.h"
#include "checkpoint/files/declared/declared_save.h"
#include "checkpoint/files/declared/versions.h"

namespace halyard::checkpoint {

class ClosedFiles {
 public:
  // A list is a side file of one that it names, or else of this one.
  static constexpr const char* kHomeOfStrayList = "closed";

  struct Record {
    enum class Origin : uint8_t { kOpened, kOpenedBeforeGoingBack, kRestored };

    DeclaredNote note;
    Origin origin{};
    std::optional<std::string> keeper{};  // the side file that has its bytes; empty if only the job's end may remove it
    bool is_dated_too_coarsely = false;   // for a change just after its closing to show; until a save has read it
    uint64_t noted_at = 0;                // the number of the first save that may have noted it
    std::string older{};                  // see OpenFile::older
  };
  // What a save knows besides the names that it has been given by `note_touch`.
  struct Sight {
    std::set<std::string> held;  // open for writing, by other means
    bool is_partial = false;     // others may have been touched too
  };
  struct Saving {
    DeclaredSave& save;
    uint64_t number;
    const Sight& sight;
    FunctionRef<bool(uint64_t, uint64_t)> may_go_back_to;  // whether a restart may take a save in that half-open range
  };

  const std::map<std::string, Record>& all() const { return records_; }
  const Record* find(const std::string& name) const;
  void put(const std::string& name, Record record);
  void erase(const std::string& name);
  bool is_restored(const std::string& name) const;
  // The program has gone back by hand, and may open them again.
  void allow_reopening();
  void clear() { *this = {}; }

  // The program may have changed it, or all that is in that folder.
  void note_touch(const std::string& name);

  void save(const Saving& saving);
  // The name gets what the note says. False if no version has the noted bytes.
  bool take_back(const std::string& name, const DeclaredNote& note, Versions& versions, Progress progress);

  // Before the point, for other ranks to read: if it is missing, or the set-up has written it. `note` gets its new
  // facts.
  void take_back_early(const std::string& name, DeclaredNote& note, Versions& versions, Progress progress);

  // Adds what their lists have to the notes' files. Returns the name of any list that is lost.
  static std::optional<std::string> read_lists(DeclaredNotes& notes);

 private:
  // The side file of a version that saves no longer note.
  struct FormerVersion {
    std::string keeper;
    uint64_t noted_at = 0, gone_at = 0;
  };

  void look_for(const std::string& name, Record& record, const Saving& saving);
  void note_anew(const std::string& name, Record& record, const FileFacts& facts, const Saving& saving);
  void keep(const std::string& name, Record& record);
  void list_unlisted();
  void start_list_anew();
  static bool is_untouched(const std::string& name, const Record& record, const FileFacts& facts);
  bool is_in_place(const std::string& name, const DeclaredNote& note, const FileFacts& facts) const;

  std::map<std::string, Record> records_;
  std::set<std::string> unlisted_, touched_;
  std::vector<FormerVersion> former_;
  std::string list_name_;
  Prefix list_bytes_;
  std::shared_ptr<SyncedFile> list_;
  Time looked_at_ = now();  // for the listed ones
};

}  // namespace halyard::checkpoint
