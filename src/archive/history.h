// Member 0's list of an object's committed checkpoints. Their ids order only those that were saved in one folder in
// turn. A backup that has been put back may have a lower id than the latest, and yet hold more work, or other work.
#pragma once

#include <filesystem>
#include <map>

#include "archive/manifest.h"
#include "base/function_ref.h"

namespace halyard::archive {

class History {
 public:
  // `committed` is as in Inventory.
  void read(const std::filesystem::path& object, std::vector<CheckpointId> committed, uint64_t job, bool may_resize);

  // In the order in which a restore tries them.
  const std::vector<CheckpointId>& ids() const { return ids_; }
  // One that is further on than the first of those.
  std::optional<CheckpointId> passed_over() const;

  void go_on_from(const Manifest& manifest) { present_ = Place::of(manifest); }
  void start_afresh(uint64_t lineage) { present_ = {.lineage = lineage}; }
  void note_damage(const CheckpointId& id);
  // Gives the next checkpoint its lineage and distance.
  void label(Manifest& manifest) const;
  void add(const Manifest& manifest);

  // Whether the checkpoint that the job goes on from holds all of that one's work.
  bool is_overtaken(const CheckpointId& id) const;
  void remove_if(FunctionRef<bool(const CheckpointId&)> is_removed) { std::erase_if(ids_, is_removed); }

 private:
  struct Place {
    static Place of(const Manifest& manifest);
    // In format 3 the step stands for the distance, though steps may have counted down.
    uint64_t reach() const { return distance != 0 ? distance : id.step; }

    CheckpointId id{};
    uint64_t lineage = 0;
    uint64_t distance = 0;
  };

  std::vector<CheckpointId> ids_;
  std::map<CheckpointId, Place> found_;  // those of earlier writers that have whole manifests
  Place present_;
  bool counts_down_ = false;  // as the latest save has shown
};

}  // namespace halyard::archive
