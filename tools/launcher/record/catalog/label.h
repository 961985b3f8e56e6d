// What the files on local disks say of their checkpoint. These structs are stored, so they cannot change without a new
// format. A new field goes at the end of store::Trailer.
#pragma once

#include "archive/rule.h"
#include "base/command.h"
#include "launcher/record/catalog/layout.h"

namespace halyard::launcher::record {

using ObjectId = uint64_t;

// Names the checkpoints of one object, in the order in which they were saved.
struct Stamp {
  uint64_t run = 0;
  uint64_t incarnation = 0;
  uint64_t count = 0;
  auto operator<=>(const Stamp&) const = default;
};

// The saves of one work whose outcome is known. Each of them is an ancestor of the checkpoint beside which this stands,
// or is listed there as abandoned, or was never committed on the disks. Of any other save, absent disks may know more.
struct SettledSaves {
  static constexpr size_t kMostRuns = 32;

  std::vector<Stamp> last;  // for each of the latest runs
  HALYARD_FIELDS(last)

  bool contains(const Stamp& stamp) const;
  // With the earlier saves of its run.
  void add(const Stamp& stamp);
  void add_run(uint64_t run) { add({run, UINT64_MAX, UINT64_MAX}); }
  void remove_run(uint64_t run);
};

struct CheckpointId {
  WorldId world = 0;
  ObjectId object = 0;
  Stamp stamp;
  HALYARD_FIELDS(world, object, stamp)
  auto operator<=>(const CheckpointId&) const = default;
};

// Whether the rule prefers `one` for more than a tie, so that going on from `other` would lose work.
bool is_ahead(const archive::Label& one, const archive::Label& other);

// Whether they are one checkpoint, or one descends from the other.
bool are_of_one_branch(const archive::Label& one, const archive::Label& other);

// A CommandIdentity without the unused room for its text, since every piece of a shard carries one.
struct SavedCommand {
  static SavedCommand of(const CommandIdentity& identity);

  uint64_t program = 0;
  uint64_t arguments = 0;
  uint64_t folder = 0;
  uint64_t contents = 0;
  bool is_described = false;
  bool has_disk_in_folder = false;
  std::string text;
  uint64_t folders = 0;
  HALYARD_FIELDS(program, arguments, folder, contents, is_described, has_disk_in_folder, text, folders)

  CommandIdentity identity() const;
  bool is_known() const { return program != 0; }
  // An upgraded checkpoint may have no known command, but only a digest of its launcher's words, as `arguments`.
  bool has_only_words() const { return !is_known() && arguments != 0; }
  bool operator==(const SavedCommand&) const = default;
};

// What all the parts of a checkpoint have in common.
struct Checkpoint {
  CheckpointId id;
  uint64_t step = 0;  // as in the label, and in its files' names
  uint32_t members = 0;
  Rank world_ranks = 0;
  Redundancy redundancy;
  archive::Label label;
  uint64_t parent_count = 0;  // these two are of the checkpoint of the same work that the store had before it, or 0
  uint64_t parent_step = 0;
  ObjectId outer = 0;  // these four are as in StoreRequest
  uint64_t outer_step = 0;
  uint64_t name = 0;
  SavedCommand command;
  uint64_t words = 0;  // a digest of the program and arguments that its launcher was given
  bool is_task = false;
  uint16_t disks_needed = 0;  // once it is committed, any so many of its hosts' disks have all of it; 0 if not known
  HALYARD_FIELDS(id, step, members, world_ranks, redundancy, label, parent_count, parent_step, outer, outer_step, name,
                 command, words, is_task, disks_needed)

  // Of files that are lost or cannot be read, the record may know no more than the id.
  bool has_label() const { return label.point != archive::Point(); }
};

struct HeldShards {
  RankRange ranks;
  Shard shard;
  HALYARD_FIELDS(ranks, shard)
};

// A holder's disk. It is known by the launcher that had it, whose token stays on it.
struct Witness {
  Token host = kNoToken;
  HostIndex index = kNoHost;  // this and the next are for messages
  IpAddress address;
  bool votes = false;
  HALYARD_FIELDS(host, index, address, votes)
  bool operator==(const Witness&) const = default;
};

// What a host writes beside the files of a checkpoint that is committed.
struct Receipt {
  enum class Kind : uint8_t {
    kCommit,
    kCopy,  // its job has only copied the checkpoint, so the receipt before this one still holds too
    // The job is about to use these holders. It promises no file, but stands in for the receipts that a kill just after
    // the next commit would leave unwritten.
    kIntent,
  };
  // A host that has handed its shards on has no role.
  enum class Role : uint8_t { kNone, kSpare, kVoter };
  // Each host repeats its receipts to the leader, so they cannot grow with the job.
  static constexpr size_t kMostWitnesses = 48;

  uint64_t run = 0;  // with `layout`, it orders the receipts of one checkpoint
  Serial layout = kNoSerial;
  uint32_t holders = 0;
  uint32_t voters = 0;      // the record's keepers, whether they are holders or not
  uint32_t disks_lost = 0;  // how many of the holders a later job can do without, whichever they are
  Role role = Role::kNone;
  std::vector<Witness> witnesses;  // every holder that votes, and then others; an upgraded receipt may have none
  std::vector<Stamp> abandoned;    // as in StoredObject
  std::vector<HeldShards> held;    // what this disk must have
  Kind kind = Kind::kCommit;
  SettledSaves settled;
  HALYARD_FIELDS(run, layout, holders, voters, disks_lost, role, witnesses, abandoned, held, kind, settled)
};

}  // namespace halyard::launcher::record
