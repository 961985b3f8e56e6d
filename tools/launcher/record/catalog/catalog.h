// The store's part of the record: which checkpoints are saved, and which hosts hold them.
//
// A save, a repair and a resumption all end in the same way. Each part is spread as the world's current layout says,
// the stores report that, and the leader commits the checkpoint under that layout.
#pragma once

#include <map>
#include <vector>

#include "base/time.h"
#include "launcher/record/catalog/object.h"
#include "launcher/record/tasks.h"

namespace halyard::launcher::record {

struct Survey;

// How long a new job waits for spares that may bring the disks that it misses.
constexpr Duration kLateDiskTimeout = 10s;
// Every new job waits for spares that were started before it, which call at least this often.
constexpr Duration kEarlySpareTimeout = 2500ms;
// How many of a world's destroyed objects are known by name.
constexpr size_t kMostForgotten = 256;
// A new layout costs about a third of a save of each object, and must last until one is committed.
constexpr uint32_t kSavesBetweenReliefs = 4;
// The last digits of a run come from the job's id, since two jobs may see neither's files, and the same time.
constexpr uint64_t kRunsPerSecond = 1'000'000;

// The last checkpoint of an object that has been destroyed.
struct Forgotten {
  ObjectId object = 0;
  Stamp stamp;
  uint64_t step = 0;
  ObjectId outer = 0;
};

// The checkpoints of one world.
struct WorldCatalog {
  uint64_t run = 0;     // zero until a rank has asked for something; from then on no other job's object is taken up
  std::string refusal;  // why the disks could not be searched
  std::map<Serial, StoreLayout> layouts;  // those in use; the last is the current one
  std::map<ObjectId, StoredObject> objects;
  std::vector<Forgotten> forgotten;  // the first, which a restart comes to first, and the latest
  Incarnation forgetting = 0;        // the latest incarnation to have destroyed any
  uint64_t forgotten_lately = 0;     // how many that one has
  uint64_t forgotten_before = 0;     // the most that an earlier one had
  bool has_unnamed_outer = false;    // `forgotten` has had no room for an object that was in no loop
  std::vector<uint64_t> unnamed;     // a bit for each that it has had no room for, which others may share; or empty
  HALYARD_FIELDS(run, refusal, layouts, objects, forgotten, forgetting, forgotten_lately, forgotten_before,
                 has_unnamed_outer, unnamed)

  const Forgotten* find_forgotten(ObjectId object) const;
  Serial current_layout() const { return layouts.empty() ? kNoSerial : layouts.rbegin()->first; }
};

struct Catalog {
  bool surveyed = false;          // the founders have said what their disks hold
  bool has_missed_disks = false;  // some were lost first
  uint64_t least_run = 0;         // above that of all files that were found; it orders the receipts of copies
  Serial last_serial = kNoSerial;
  std::map<Serial, Ring> rings;  // those in use
  std::map<WorldId, WorldCatalog> worlds;
  std::vector<SameWork> same_work;  // as the founders' disks had it
  // The tasks of which the disks have shown that object's checkpoint while they waited, and whose entry lacks it.
  std::map<ObjectId, TaskSet> saved_tasks;
  std::vector<Token> relieved;      // for the next layouts
  uint32_t saves_until_relief = 0;  // before that may change again
  HALYARD_FIELDS(surveyed, has_missed_disks, least_run, last_serial, rings, worlds, same_work, saved_tasks, relieved,
                 saves_until_relief)

  // Each gives an empty one if there is none.
  const WorldCatalog& of(WorldId world) const;
  const StoredObject& object(WorldId world, ObjectId object) const;
  const Ring& latest_ring() const;

  bool was_only_seen(WorldId task, ObjectId object) const;  // see `saved_tasks`

  // Whether no rank can yet have been given the object's state, or been told that it has none.
  bool may_resume(WorldId world, ObjectId id) const;
  const Ring& ring_of(WorldId world, Serial layout) const { return rings.at(of(world).layouts.at(layout).ring); }
  std::vector<Holder> holders(const Checkpoint& checkpoint, Serial layout, Rank rank) const;
};

// The parts of one checkpoint that a store has spread: every holder under `layout` has acknowledged its shard.
struct SpreadParts {
  Checkpoint checkpoint;
  Serial layout = kNoSerial;
  std::vector<Rank> ranks;
  uint64_t digest = 0;  // their share of Saved::digest
  bool is_repair = false;
  bool is_first_step = false;
  bool on_disk = true;
  std::string disk_error;
  std::string error;  // why some other part cannot be spread
  HALYARD_FIELDS(checkpoint, layout, ranks, digest, is_repair, is_first_step, on_disk, disk_error, error)
};

constexpr const char* kDifferentSteps = "its members have saved different steps";

// What a store has found on its disk of an earlier job's checkpoint.
struct Finding {
  // Of a file with a flaw only the id and the step are known, from its name. The note of a choice has a short label.
  enum class Flaw : uint8_t { kNone, kDamaged, kUnreadable, kOnlyNoted };

  Checkpoint checkpoint;
  bool same_command = false;  // its launcher was given the same program and arguments as this one
  std::optional<Receipt> receipt;
  std::vector<HeldShards> held;
  Flaw flaw = Flaw::kNone;
  // The witnesses are most of a receipt, and the same for every object. So a report names an earlier finding for them.
  std::optional<uint32_t> witnesses_as;
  bool fits_other_size = false;  // it has another number of ranks than this job, and state with no mark
  bool is_finished = false;      // this disk has its mark: archive/finish_marks.h
  HALYARD_FIELDS(checkpoint, same_command, receipt, held, flaw, witnesses_as, fits_other_size, is_finished)

  bool is_intent() const { return receipt && receipt->kind == Receipt::Kind::kIntent; }
};

// What one host's store repeats to the leader.
struct StoreReport {
  bool searching = false;          // it has yet to read its disk
  std::string search_error;        // why it could not
  bool has_old_files = false;      // that is why
  uint64_t least_run = 0;          // above every run on its disk
  bool forces_resumption = false;  // HALYARD_FORCE_RESUME
  std::vector<WorldId> asked;      // those whose ranks wait for WorldCatalog::run
  std::vector<Finding> findings;
  std::vector<Token> tenants;  // the earlier launchers that have held checkpoints on its disk
  // The objects with an `open_run`, of which `findings` has all that is in doubt.
  std::vector<CheckpointId> open_runs;  // with no stamp
  std::vector<SpreadParts> spread;
  std::vector<WorldId> moving;         // those that have been asked to move, and whose parts are getting on from here
  std::vector<CheckpointId> accepted;  // earlier jobs', from which its ranks go on
  std::vector<CheckpointId> given_up;  // a rank's part cannot be had, so it wants the checkpoint before
  std::vector<CheckpointId> renamed;   // earlier jobs', whose work is on the disks further on under another name

  struct Wish {
    WorldId world = 0;
    ObjectId object = 0;
    Requester requester;
    HALYARD_FIELDS(world, object, requester)
  };
  std::vector<Wish> wishes;
  std::vector<SameWork> same_work;  // as its disk has it

  struct Destroyed {
    WorldId world = 0;
    Incarnation incarnation = 0;
    ObjectId object = 0;
    uint32_t members = 0;
    uint32_t here = 0;  // how many of them have destroyed it on this host
  };
  std::vector<Destroyed> destroyed;

  // Its ranks have been told that their checkpoint is lost, and no host has joined since.
  struct Loss {
    WorldId world = 0;
    Incarnation incarnation = 0;
    auto operator<=>(const Loss&) const = default;
  };
  std::vector<Loss> losses;

  // Of the files on its disk for which the catalog does not answer. Only a host that is leaving says kDone.
  enum class Handover : uint8_t { kNoFiles, kPending, kDone };
  Handover handover = Handover::kNoFiles;
  // The draining hosts without which its disk has all its receipts. A store that has no disk gives no list.
  std::optional<std::vector<Token>> released;
  std::string drain_error;          // why the latest try at a repair for a drain failed, or did not reach the disks
  bool leaves_files = false;        // it has notice, and some of its files cannot be handed on
  std::vector<Token> unresponsive;  // holders that have long taken nothing from it
  bool is_stuck = false;            // there are such, or a part that it fetches has long stood still
  bool is_stalled = false;          // its own disk does not answer, and the rest of this report is old

  // Only in a ring of kLeastRingForRelief hosts. The sizes are rounded, so that they seldom change.
  struct Load {
    bool is_saturated = false;
    uint64_t own_bytes = 0;        // of one checkpoint of each object
    uint64_t room_for_shards = 0;  // in memory, with that which they take now
    HALYARD_FIELDS(is_saturated, own_bytes, room_for_shards)
  };
  std::optional<Load> load;
  HALYARD_FIELDS(searching, search_error, has_old_files, least_run, forces_resumption, asked, findings, tenants,
                 open_runs, spread, moving, accepted, given_up, renamed, wishes, same_work, destroyed, losses, handover,
                 released, drain_error, leaves_files, unresponsive, is_stuck, is_stalled, load)
};

struct CatalogChange {
  struct Surveyed {
    bool has_missed_disks;
    std::vector<SameWork> same_work;
    HALYARD_FIELDS(has_missed_disks, same_work)
  };
  struct RaiseRun {
    uint64_t least = 0;
    HALYARD_FIELDS(least)
  };
  struct NoteSavedTasks {
    std::map<ObjectId, TaskSet> tasks;
    HALYARD_FIELDS(tasks)
  };
  // Takes up an earlier job's checkpoint.
  struct Resume {
    ObjectId object = 0;
    StoredObject choice;
    HALYARD_FIELDS(object, choice)
  };
  struct Accept {
    CheckpointId id;
    HALYARD_FIELDS(id)
  };
  struct GoBack {
    CheckpointId from;
    HALYARD_FIELDS(from)
  };
  // See StoreReport::renamed.
  struct Retire {
    CheckpointId id;
    HALYARD_FIELDS(id)
  };
  // None of the saves that were in doubt was committed.
  struct Settle {
    ObjectId object = 0;
    uint64_t run = 0;
    HALYARD_FIELDS(object, run)
  };
  struct BeginRun {
    uint64_t run = 0;
    std::string refusal;
    HALYARD_FIELDS(run, refusal)
  };
  // Every launcher works the layout out from its record.
  struct NewLayout {
    HALYARD_FIELDS()
  };
  struct Relieve {
    std::vector<Token> hosts;
    HALYARD_FIELDS(hosts)
  };
  // Saved::ranks is empty if the catalog knows them.
  struct Commit {
    Saved saved;
    bool is_first_step = false;  // see StoreRequest::Kind::kBegin
    HALYARD_FIELDS(saved, is_first_step)
  };
  struct Fail {
    ObjectId object = 0;
    FailedSave failed;
    HALYARD_FIELDS(object, failed)
  };
  struct Forget {
    ObjectId object = 0;
    Incarnation incarnation = 0;
    HALYARD_FIELDS(object, incarnation)
  };
  // The world is no longer in the record, and has nothing that a later start could want.
  struct DropWorld {
    HALYARD_FIELDS()
  };

  WorldId world = 0;
  std::variant<Surveyed, RaiseRun, Resume, Accept, GoBack, BeginRun, NewLayout, Commit, Fail, Forget, DropWorld, Retire,
               NoteSavedTasks, Settle, Relieve>
      what;
  HALYARD_FIELDS(world, what)
};

// Every launcher applies each change, with the same result. One that no longer fits the record does nothing.
void apply(Record& record, const CatalogChange& change);
// The leader asks for these whenever the record or a report has changed, and some times a second.
// While it `awaits_lost_hosts`, no new job goes back to an earlier checkpoint, or to the start, for lack of disks.
std::vector<CatalogChange> plan_catalog(const Record& record, const Survey& survey, bool awaits_lost_hosts);
// Whether its checkpoint is missing, but a lost host's disk may make it whole again.
bool awaits_lost_disks(const Record& record, const StoredObject& object);
// Whether a live checkpoint still counts on that host, so that it may not leave.
bool store_needs(const Record& record, Token host);
// Whether that host is leaving a job that goes on, and so gives the others all the files on its disk.
bool hands_files_on(const Record& record, Token host);
// Whether it has yet to, for those of which the catalog does not take care.
bool handover_needs(const Record& record, const Survey& survey, Token host);
// Whether the world's ranks have waited in vain for a checkpoint, as those of a restart would.
bool has_lost_checkpoint(const Record& record, const Survey& survey, WorldId world);
// Why the job is to end: disks have come late with work that it would otherwise do again.
std::optional<Cause> ending_for_late_work(const Record& record, const Survey& survey);
// Whether that checkpoint has more work than the object's own, and than any that was known when that was chosen.
bool is_late_work(const StoredObject& object, const archive::Label& found);
// Whether the stores are to spread it again: over other holders, or onto their disks for a drain that waits for that.
bool needs_repair(const Record& record, const Saved& saved);

// Whether the loop in whose body that checkpoint's object was made has been saved beyond it, so no restore can want it.
bool is_left_behind(const WorldCatalog& stored, const Checkpoint& inner, bool is_on_disk);
// A survey answers for the files of a task that waits or has failed, though the record has no such world.
bool is_unfinished_task(const Record& record, WorldId world);
bool needs_catalog(const Record& record, WorldId world);
std::vector<RankRange> as_rank_ranges(std::vector<Rank> ranks);

bool is_running(const Record& record, WorldId world, uint64_t incarnation);
// Whether a save that has not been committed still may be.
bool may_commit(const Record& record, const CheckpointId& id);
// Whether the world has a catalog and holders, but not the layout for them. `ring` is what `ring_for` gives.
bool needs_layout(const Record& record, WorldId world, const Ring& ring);
// How many hosts' loss both the checkpoint and the keepers' majority survive.
int hosts_lost_survived(const Record& record, const Saved& saved);

}  // namespace halyard::launcher::record
