#include "files/old_label.h"

#include "base/digest.h"

namespace halyard::files {
namespace {

using Mark = OldSave::Mark;

// Format 3 does not say where a loop began, and format 4 may have gone on from it. So a loop that counts down is taken
// to have begun here. That is above any step, so a disk that has seen the direction outvotes one that has not.
constexpr uint64_t kTopOfCountdowns = uint64_t{1} << 62;

// One incarnation's saves follow each other. A later one may have gone back.
archive::Point point_of(uint64_t lineage, const Mark& mark) {
  return {mix(lineage, mark.run, mark.incarnation), mark.count};
}

bool counts_down(uint64_t lineage, std::span<const OldSave> known) {
  bool has_fallen = false, has_risen = false;
  const auto compare = [&](const Mark& earlier, const Mark& later) {
    if (earlier.is_initial_state() || earlier.count >= later.count) return;
    const auto change = static_cast<int64_t>(later.step - earlier.step);
    has_fallen |= change<0, has_risen |= change> 0;
  };
  for (const OldSave& later : known) {
    if (later.lineage != lineage) continue;
    if (later.parent) compare(*later.parent, later.own);
    for (const OldSave& earlier : known) {
      const bool has_one_writer =
          point_of(earlier.lineage, earlier.own).timeline == point_of(lineage, later.own).timeline;
      const bool is_nearer = earlier.lineage == lineage && earlier.distance != 0 && earlier.distance < later.distance;
      if (has_one_writer || is_nearer) compare(earlier.own, later.own);
    }
  }
  return has_fallen && !has_risen;
}

uint64_t distance_of(const OldSave& save, std::span<const OldSave> known) {
  if (save.own.is_initial_state()) return 0;
  if (counts_down(save.lineage, known)) return kTopOfCountdowns - save.own.step;
  return save.distance != 0 ? save.distance : std::min(save.own.step, -save.own.step);
}

}  // namespace

archive::Label label_of(const OldSave& save, std::span<const OldSave> known) {
  archive::Label label{.work = save.lineage,
                       .job = save.job,
                       .point = point_of(save.lineage, save.own),
                       .step = save.own.step,
                       .distance = distance_of(save, known)};
  if (save.parent)
    if (const archive::Point parent = point_of(save.lineage, *save.parent); parent.timeline != label.point.timeline)
      label.ancestry.push_back(parent);
  return label;
}

bool has_guessed_start(const archive::Label& label) { return label.distance > kTopOfCountdowns / 2; }

// All attempts are one timeline, so that the latest wins.
archive::Label label_of_converted(const archive::CheckpointId& id) {
  constexpr uint64_t kCountsInAnAttempt = 1 << 20;
  return {.work = 1, .point = {1, id.run * kCountsInAnAttempt + id.count}, .step = id.step, .distance = id.step};
}

}  // namespace halyard::files
