// What the catalog knows of one checkpoint object, and the events that change it.
#pragma once

#include <map>
#include <vector>

#include "launcher/record/catalog/label.h"

namespace halyard::launcher::record {

// An object's latest checkpoint.
struct Saved {
  Checkpoint checkpoint;
  Serial layout = kNoSerial;  // an earlier job's has none until it has been checked and spread over this one
  uint64_t digest = 0;        // of the manifest: the sum of a hash of each part's rank, size and checksum
  std::vector<RankRange> ranks;
  bool on_disk = false;
  std::string remark;  // for the ranks: why it is not on disk, or what its resumption had to do without
  // Without a layout, the hosts that have each part on their disks; an entry holds up to the next one's rank. It is
  // empty if too few have been found.
  std::map<Rank, std::vector<Token>> sources;
  HALYARD_FIELDS(checkpoint, layout, digest, ranks, on_disk, remark, sources)

  bool is_missing() const { return layout == kNoSerial && sources.empty(); }
};

struct FailedSave {
  Stamp stamp;
  std::string reason;
  HALYARD_FIELDS(stamp, reason)
};

// The ranks that have asked for an earlier job's checkpoint. StoreRequest explains each field.
struct Requester {
  CommandIdentity command;
  uint32_t members = 0;
  bool takes_sample = false;
  bool is_same_work = false;
  archive::Wish wish{};
  std::vector<uint64_t> former_commands{};  // which the planner adds, from what all the disks say
  HALYARD_FIELDS(command, members, takes_sample, is_same_work, wish, former_commands)
};

// What was learned in choosing among the checkpoints that earlier jobs have left.
struct Choice {
  std::optional<Requester> requester;  // no rank is answered until the choice has been made for this
  std::string refusal;                 // all that was found is another command's
  // The best that is known to have been saved, and whose work the job does not have.
  std::optional<archive::Label> passed_over;
  std::vector<Stamp> leftovers;      // saves that their own job never finished, or that have been retired
  std::vector<Stamp> strangers;      // the incarnations, with no count, that have saved only other work
  bool is_of_other_command = false;  // the chosen one had other arguments
  bool is_unreadable = false;        // files that may be whole could not be read
  bool was_never_whole = false;      // so no host that this job has lost can make it so
  bool is_finished = false;          // some disk marks the chosen one so
  bool has_twin = false;             // another branch has the step that the user has chosen too
  HALYARD_FIELDS(requester, refusal, passed_over, leftovers, strangers, is_of_other_command, is_unreadable,
                 was_never_whole, is_finished, has_twin)

  archive::Wish wish() const { return requester ? requester->wish : archive::Wish(); }
  // Whether that checkpoint, of any object, comes from a job whose work on this one was not chosen.
  bool is_by_stranger(const Checkpoint& other) const {
    return std::ranges::count(strangers, Stamp{other.id.stamp.run, other.id.stamp.incarnation}) > 0;
  }
};

// Too few of an earlier job's last holders were here at the choice, to show that its last saves were never committed.
struct OpenRun {
  uint64_t run = 0;
  std::vector<Token> holders;
  uint32_t needed = 0;  // any so many of their disks have all of a save that was
  HALYARD_FIELDS(run, holders, needed)
};

struct StoredObject {
  // What the job may do with the files. Each state allows all that the one before does. `state_after` has the moves.
  enum class State : uint8_t {
    kFound,    // an earlier job's files have only been seen
    kCopying,  // the ranks have asked for them, so they are spread over this job's holders; those that were found stay
    kKeeping,  // they are this job's work, and disks have gone or are going, so the copies outlast the job
    kUnsaved,  // it has no checkpoint, and none is being chosen
    kLive,     // the job goes on from `saved`, whose ancestors go
    kDestroyed,  // its files are for a later job
  };
  enum class Event : uint8_t {
    kRevise,   // the planner chooses among earlier jobs' files, and says which of the first three states follows
    kAccept,   // the ranks go on from its choice
    kCommit,   // they have saved
    kRepair,   // `saved` has other holders
    kGoBack,   // it cannot be read
    kDestroy,  // the ranks have done with the object
    kRetire,   // its work has gone on under another name
  };
  // Nothing if the event cannot come in that state.
  static std::optional<State> state_after(State state, Event event);

  // Whether a save is progress.
  enum class Course : uint8_t {
    kFresh,     // its work began in the incarnation that has saved it
    kResumed,   // it began in an earlier one
    kRepeated,  // an earlier one had destroyed the object
  };

  State state = State::kUnsaved;
  Course course = Course::kFresh;
  std::optional<Saved> saved;
  std::optional<Saved> before;       // its nearest ancestor on the disks, to which the job can go back
  std::optional<FailedSave> failed;  // nothing up to this one can be committed any more
  std::vector<Stamp> on_disk;        // the latest whose files are whole, and then the one before
  std::vector<Stamp> abandoned;      // committed ones that the job has knowingly done without; their files stay
  SettledSaves settled;              // of earlier jobs
  std::optional<OpenRun> open_run;   // it is settled if those disks come
  Stamp outer_at_save;               // the latest of the loop around it, when `saved` was committed
  Choice choice;
  HALYARD_FIELDS(state, course, saved, before, failed, on_disk, abandoned, settled, open_run, outer_at_save, choice)

  // Once it is in the catalog, only these change it.
  void revise(const StoredObject& chosen);
  void accept();
  void commit_save(const Saved& next, Course its_course, const std::optional<Saved>& outer);
  void commit_repair(const Saved& repaired, uint64_t run);
  void go_back();
  void destroy();
  void retire();
  // These leave the state as it is.
  void fail(const FailedSave& save);
  void retry_resumption();
  void settle_open_run();

  bool is_open() const { return state < State::kUnsaved; }
  bool is_accepted() const { return saved && state >= State::kLive; }
  bool is_destroyed() const { return state == State::kDestroyed; }
  bool awaits_requester() const { return is_open() && !choice.requester; }
  // A restart has gone back to an earlier job's checkpoint, which has yet to be checked.
  bool is_last_resort() const { return is_accepted() && saved->layout == kNoSerial && !saved->is_missing(); }
  bool is_kept_on_disk() const { return state >= State::kKeeping && !on_disk.empty(); }
  bool has_on_disk(const Stamp& stamp) const { return std::ranges::count(on_disk, stamp) > 0; }
  // The first of `on_disk`, or null.
  const Saved* latest_on_disk() const;
  // Whether the rule lets that checkpoint's files go.
  bool supersedes(const Checkpoint& other) const;

  // Whether it is a save of `open_run` that this job has not gone on from, and whose outcome is not known.
  bool is_in_doubt(const Checkpoint& other) const;

  // Notes that one as `passed_over`, unless `saved` has its work, or a better one is known.
  void pass_over(const archive::Label& other);
  // Whether the ranks could have had more work than `saved` has.
  bool has_gone_back() const;

 private:
  void follow(Event event);
  void note_files();
  void check() const;
};

}  // namespace halyard::launcher::record
