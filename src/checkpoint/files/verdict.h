// Whether a restart has left an undeclared file as a calm run would. It is a pure function of what the ranks have done
// to the file, and passes it only by proof. journal/files-by-proof.md has the argument, and tests/files/model tries it.
//
// A life is what the job does between two restarts. It runs a calm run's code, but for the steps that each restore
// skips, and those skips divide it into eras. It finds each file as an earlier life has left it, at any later moment.
#pragma once

#include <compare>
#include <map>
#include <optional>

#include "checkpoint/files/file_event.h"
#include "checkpoint/files/file_notes.h"

namespace halyard::checkpoint {

uint64_t version_of(const Stamp& stamp);

// When a call came, and what it found.
struct Sight {
  uint64_t machine = 0;  // or 0 if there has been none
  int64_t time = 0;      // by that machine's steady clock
  uint64_t version = 0;
  // By the file's own dates: that of what a read has found, or the earliest of what may follow a replacement.
  int64_t date = 0;

  static Sight of(const FileEvent& event, uint64_t machine);
  explicit operator bool() const { return machine != 0; }
};
// Of two calls that have replaced or removed a file, the one that proves more.
Sight earlier_whole(const Sight& one, const Sight& other);

// What some ranks have done to one file in one era. A tick is the latest of its kind, or 0. Checkpoints have it as it
// is, so marks keep their numbers, and new words go at its end.
struct Deeds {
  enum Mark : uint64_t {
    // What the life's first call has found:
    kUntouched = 1 << 0,  // the version that a calm run finds, which is right from this era on
    kFoundMissing = 1 << 1,
    kFoundEmpty = 1 << 2,
    // What the skip that begins the era has shown:
    kSkipped = 1 << 3,  // a calm run has changed the file in there
    kWasOpen = 1 << 4,
    kWasUnflushed = 1 << 5,
    kAsSaved = 1 << 6,
    kUnlike = 1 << 7,
    kGone = 1 << 8,  // or shorter
    kElsewhere = 1 << 9,
    kPrivate = 1 << 10,       // its name is that life's own
    kEmptiedEarly = 1 << 19,  // before the skip, which may have passed steps that wrote it and had no room for a note
    kAltered = 1 << 20,       // it has been written since the save, perhaps by no code that this life repeats
    // What the calls have done:
    kReplaced = 1 << 11,
    kRemoved = 1 << 12,
    kUpdated = 1 << 13,
    kAppended = 1 << 14,
    kCleared = 1 << 15,  // removed just after the restore of a save by hand, which may be before that save's point
    kOpenedToAppend = 1 << 16,
    kReadInSteps = 1 << 17,
    kReadNothing = 1 << 21,  // the first read has found it missing or empty
    // What the whole job knows:
    kExempt = 1 << 18,   // it is declared or ignored
    kThinned = 1 << 22,  // steps remove earlier steps' files with such names, so lost ones may have removed it
    kMissing = 1 << 23,  // by now
  };
  static constexpr uint64_t kOfReaders =
      kUntouched | kFoundMissing | kFoundEmpty | kReadInSteps | kReadNothing | kThinned;
  static constexpr uint64_t kChanges = kAltered | kReplaced | kRemoved | kUpdated | kAppended;

  // The writes of one tick through descriptors that had left the old bytes.
  struct Cover {
    uint64_t tick = 0, length = 0;
    Extent extent{};
    Sight sight{};
  };

  uint64_t marks = 0;
  Sight first_read{}, first_whole{};  // the latter has replaced or removed it. A rank's later reads are left out.
  uint64_t whole_tick = 0, update_tick = 0;
  Cover cover{};
  uint64_t saved_whole_tick = 0, saved_update_tick = 0, saved_length = 0;
  uint64_t as_saved_tick = 0;  // of the last change that a rank knew of, whose note the file fits
  // The first at which it was written while it had another name, and at which it was given one.
  uint64_t linked_write_tick = 0, link_tick = 0;

  bool has(uint64_t any) const { return (marks & any) != 0; }
  // Adds another rank's.
  void merge(const Deeds& other);
};

struct Era {
  uint64_t life = 0, number = 0;
  auto operator<=>(const Era&) const = default;
};
using Story = std::map<Era, Deeds>;

struct Circumstances {
  uint64_t life = 0;     // the present one
  bool is_over = false;  // otherwise later code may yet make or remove a file
};

// Where a rank finds the folder of a file. One path may lead to another on each host.
struct Disk {
  uint64_t local = 0;  // for one machine's own file system, or 0 for a server's
  uint64_t folder = 0;
  auto operator<=>(const Disk&) const = default;
};
// Of the file that a rank finds at `own`. Namesakes on other disks may put it in doubt, but prove nothing.
std::optional<FileDoubt> verdict(const std::map<Disk, Story>& stories, const Disk& own,
                                 const Circumstances& circumstances);
// False if the file is right whatever other ranks have done, unless one of those needs others itself.
bool needs_other_ranks(const Story& story, uint64_t life);
// Whether a later life needs to know that one's deeds.
bool is_worth_saving(const Story& story, uint64_t life);

}  // namespace halyard::checkpoint
