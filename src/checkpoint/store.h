// What one member keeps of a checkpoint object's checkpoints, in memory and on disk, through failures.
#pragma once

#include "base/digest.h"
#include "checkpoint/directory.h"
#include "checkpoint/disk_thread.h"
#include "checkpoint/kept_memory.h"
#include "checkpoint/shard_map.h"
#include "checkpoint/symmetric_levels.h"
#include "checkpoint/twins.h"

namespace halyard::checkpoint {

// halyard_checkpoint_options, checked, and with the defaults filled in.
struct Options {
  std::filesystem::path directory;      // absolute, or empty for none
  bool directory_was_relative = false;  // so another machine finds it from its own working directory
  std::string name;
  std::string description;
  std::string program;
  uint64_t interval_steps = 0;
  Duration time_between_failures{};
  Redundancy redundancy;
  bool start_again_if_lost = false;
};

// The program's name and the directory's path may differ from host to host, and are left out.
inline uint64_t digest_of(const Options& options) {
  const auto of = [](const std::string& text) { return digest(std::as_bytes(std::span(text))); };
  return mix(options.directory.empty(), of(options.name), of(options.description), options.interval_steps,
             options.time_between_failures.count(), options.redundancy.kind, options.redundancy.hosts_lost,
             options.start_again_if_lost);
}

// What the group has done so far. A restore merges the members' histories by taking the maximum of each field, which
// is how a replacement learns it.
struct History {
  // So that no sum overflows, whatever the steps are called.
  static constexpr uint64_t kMostProgress = uint64_t{1} << 63;
  static constexpr uint64_t kMostGain = uint64_t{1} << 20;

  uint64_t knows_past = 0;      // some member has had the object since before its first save
  uint64_t has_restored = 0;    // in this job
  uint64_t has_saved = 0;       // in this job, or in one whose files it found
  uint64_t is_stepped = 0;      // the program calls halyard_checkpoint_step, and does not only save by hand
  uint64_t follows_a_loop = 0;  // some member had finished another loop when it began this one
  uint64_t twin = 0;            // the object's number among its twins
  uint64_t sequence = 0;        // the highest sequence number of any checkpoint so far
  GenerationId in_directory = kNoGeneration;  // the newest checkpoint known to be complete on disk
  GenerationId previous_in_directory = kNoGeneration;
  Run run;
  uint64_t progress = 0;     // of `in_directory`, as in Position
  uint64_t step_offset = 0;  // from a step to its progress
  uint64_t furthest = 0;     // the greatest progress of a saved file that the latest restore from the directory saw

  // A newer checkpoint that could not be restored stays until its step has been saved again, and takes the room of one.
  GenerationId without_room() const { return furthest > progress ? previous_in_directory : kNoGeneration; }
  void note_in_directory(GenerationId id, uint64_t its_progress) {
    previous_in_directory = std::exchange(in_directory, id);
    progress = its_progress;
  }
  FileName name_next_file(const Label& label) {
    // A step number that has fallen by so much has gone on by as much, as in a pass backwards in time.
    if (label.step < progress && progress - label.step > step_offset) {
      const uint64_t fallen = progress - label.step - step_offset;
      step_offset = progress - label.step + (progress < kMostProgress ? std::min(fallen, kMostGain) : 0);
    }
    return {run, label.id, label.step + std::min(step_offset, UINT64_MAX - label.step), label.step};
  }
};

struct Store {
  // `group` is a digest of the job's id and the group's ranks.
  Store(Options given, Arena& arena, uint64_t group)
      : options(std::move(given)), twins(mix(group, digest_of(options))), receive_pool(&arena) {}

  // As Directory takes them.
  std::span<const uint64_t> machines_with_own_directories(std::span<const uint64_t> machines) const {
    return directory_is_shared ? std::span<const uint64_t>() : machines;
  }

  const Options options;
  Twins twins;
  KeptMemory memory;
  SymmetricLevels symmetric_levels;
  BufferPool private_pool;             // buffers that only this process writes to
  BufferPool receive_pool;             // buffers into which peers put their shards
  std::optional<Directory> directory;  // from the first restore, when the memory's layout is final
  bool directory_is_shared = false;
  std::atomic<bool> is_mount_checked = false;  // by a saving thread; it orders nothing
  std::atomic<int> mount_depth = 0;            // of its latest write; likewise
  // The loops of the same name and description that this process had finished on the group when this one began. A
  // replacement starts from the top, and nothing else would tell its first loop from the others' later one.
  uint64_t earlier_loops = 0;
  bool repeats_a_title = false;  // it had finished one on any group of that list and tag
  bool is_in_loop = false;
  size_t namesakes = 0;  // as in NameClaim
  // What the latest restore from the directory knew to have been saved, and the step of that if it could not be had.
  GenerationId newest_seen_saved = kNoGeneration;
  std::optional<uint64_t> missing_step;
  bool is_unknown_twin = false;  // so it was given none of the parts that had been left

  // A member lets go of `stable` only when it knows that every member has completed `pending`, or that a restore has
  // chosen `pending`. It starts no save while it has a `pending`. So any two members always have a generation in
  // common.
  std::shared_ptr<Generation> stable;
  std::shared_ptr<Generation> pending;
  // The initial state, of a loop that follows another. That may be the other's result, which a replacement that has
  // skipped it cannot make. So it has shards like a checkpoint until the first save, though it counts as none.
  std::shared_ptr<Generation> start;
  bool shares_start = false;  // as the latest restore has agreed
  History history;
  DiskThread disk;  // last, so that it is joined first
};

}  // namespace halyard::checkpoint
