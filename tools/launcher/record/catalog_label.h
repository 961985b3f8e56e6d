// What the files on local disks say of their checkpoint. These structs are stored, so they cannot change without a new
// format. A new field goes at the end of store::Trailer.
#pragma once

#include "base/command.h"
#include "launcher/record/catalog_layout.h"

namespace halyard::launcher::record {

using ObjectId = uint64_t;

// Names the checkpoints of one object, in the order in which they were saved.
struct Stamp {
  uint64_t run = 0;
  uint64_t incarnation = 0;
  uint64_t count = 0;
  auto operator<=>(const Stamp&) const = default;
};

struct CheckpointId {
  WorldId world = 0;
  ObjectId object = 0;
  Stamp stamp;
  HALYARD_FIELDS(world, object, stamp)
  auto operator<=>(const CheckpointId&) const = default;
};

// Orders checkpoints by the work that they hold. A job that has gone back saves later ones that hold less.
struct Progress {
  uint64_t distance = 0;
  uint64_t count = 0;
  Stamp stamp;
  uint64_t step = 0;  // for messages
  auto operator<=>(const Progress&) const = default;
};

// Steps may count down, and through zero.
inline uint64_t steps_between(uint64_t one, uint64_t other) { return std::min(one - other, other - one); }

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
  // Format 3 has only a digest of the words that its launcher was given. As `arguments`, it goes with each copy.
  bool has_only_words() const { return !is_known() && arguments != 0; }
  bool operator==(const SavedCommand&) const = default;
};

// What all the parts of a checkpoint have in common.
struct Checkpoint {
  CheckpointId id;
  uint64_t step = 0;
  uint32_t members = 0;
  Rank world_ranks = 0;
  Redundancy redundancy;
  uint64_t lineage = 0;   // names its work: each start from the initial state begins another
  uint64_t distance = 0;  // the steps from that start
  Stamp parent;           // the checkpoint that it went on from, if any
  uint64_t parent_step = 0;
  ObjectId outer = 0;  // these four are as in StoreRequest
  uint64_t outer_step = 0;
  uint64_t name = 0;
  SavedCommand command;
  bool is_task = false;
  HALYARD_FIELDS(id, step, members, world_ranks, redundancy, lineage, distance, parent, parent_step, outer, outer_step,
                 name, command, is_task)

  Progress progress() const { return {distance, id.stamp.count, id.stamp, step}; }
  // Format 3 has only its step for a distance, which overstates it if the steps count down.
  bool has_counted_down_from(const Checkpoint& old) const {
    const auto is_below = [&](uint64_t other) { return static_cast<int64_t>(step - other) < 0; };
    return command.is_known() && !old.command.is_known() && lineage == old.lineage &&
           old.id.stamp.count < id.stamp.count && is_below(parent_step) && is_below(old.step);
  }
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

// What a host writes beside its files once their checkpoint is committed.
struct Receipt {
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
  std::vector<Witness> witnesses;  // every holder that votes, and then others; format 3 has none
  Progress passed_over;            // as in StoredObject
  std::vector<HeldShards> held;    // what this disk must have
  // Its job has only copied the checkpoint, so the receipt before this one still holds too.
  bool is_of_copy = false;
  HALYARD_FIELDS(run, layout, holders, voters, disks_lost, role, witnesses, passed_over, held, is_of_copy)
};

}  // namespace halyard::launcher::record
