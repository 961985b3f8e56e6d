#include "files/old_label.h"

#include <algorithm>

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

enum class Direction { kUnknown, kDown, kUpOrBoth };

// Which way the steps go in those pairs of a lineage's saves that `are_in_turn`.
Direction direction_of(uint64_t lineage, std::span<const OldSave> known, auto are_in_turn) {
  Direction direction = Direction::kUnknown;
  const auto compare = [&](const Mark& earlier, const Mark& later) {
    if (earlier.is_initial_state() || earlier.count >= later.count || earlier.step == later.step) return;
    const bool has_fallen = static_cast<int64_t>(later.step - earlier.step) < 0;
    direction = std::max(direction, has_fallen ? Direction::kDown : Direction::kUpOrBoth);
  };
  for (const OldSave& later : known) {
    if (later.lineage != lineage) continue;
    if (later.parent) compare(*later.parent, later.own);
    for (const OldSave& earlier : known)
      if (earlier.lineage == lineage && are_in_turn(earlier, later)) compare(earlier.own, later.own);
  }
  return direction;
}

bool surely_precedes(const OldSave& earlier, const OldSave& later) {
  return earlier.own.writer() == later.own.writer() || (earlier.distance != 0 && earlier.distance < later.distance);
}

// A job that has resumed and saved once leaves such a pair, and no other. Each save adds two to the count.
bool seems_to_precede(const OldSave& earlier, const OldSave& later) {
  return earlier.own.writer() < later.own.writer() && earlier.own.count + 2 == later.own.count;
}

bool counts_down(uint64_t lineage, std::span<const OldSave> known) {
  const Direction sure = direction_of(lineage, known, surely_precedes);
  return (sure == Direction::kUnknown ? direction_of(lineage, known, seems_to_precede) : sure) == Direction::kDown;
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
  // A job's own later save has always taken the place of those of its earlier incarnations.
  for (Mark earlier = save.own; earlier.incarnation > 0 && label.ancestry.size() < archive::kMostTimelines;) {
    --earlier.incarnation;
    label.ancestry.push_back({point_of(save.lineage, earlier).timeline, save.own.count - 1});
  }
  return label;
}

bool has_guessed_start(const archive::Label& label) { return label.distance > kTopOfCountdowns / 2; }

// All attempts are one timeline, so that the latest wins.
archive::Label label_of_converted(const archive::CheckpointId& id) {
  constexpr uint64_t kCountsInAnAttempt = 1 << 20;
  return {.work = 1, .point = {1, id.run * kCountsInAnAttempt + id.count}, .step = id.step, .distance = id.step};
}

}  // namespace halyard::files
