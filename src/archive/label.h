// What the ranks write beside a checkpoint, in every place, so that any two checkpoints of one object can be compared.
//
// A *timeline* is the saves that one group of processes makes in turn. Each restore, and each start from the initial
// state, begins another. A label names its own timeline, and the earlier ones that led to it.
#pragma once

#include <array>
#include <chrono>
#include <compare>
#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "base/bytes.h"

namespace halyard::archive {

// Names a checkpoint.
struct Point {
  uint64_t timeline = 0;  // any number that no other timeline has
  uint64_t count = 0;     // rises from each save to the next, and so from an ancestor to its descendants

  auto operator<=>(const Point&) const = default;
};

// An ancestor that is further back passes for another branch. It still loses, but is no longer removed.
constexpr size_t kMostTimelines = 32;

// The chosen step of a label that has its choice from a loop before it, or around it.
constexpr uint64_t kStepOfAnotherObject = UINT64_MAX;

// The number of a choice that is made now. Choices of different objects are ordered by it, and no job is shorter than
// its unit. Older files have seconds there, and so lower numbers.
inline uint64_t date_of_choice() {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  return time.count() < 0 ? 0 : std::chrono::floor<std::chrono::microseconds>(time).count();
}

struct Label {
  uint64_t work = 0;  // names the start from the initial state that it descends from
  uint64_t job = 0;   // that saved it, or 0 if that is not known
  Point point;
  uint64_t step = 0;      // the program's number for it
  uint64_t distance = 0;  // the steps from that start, whichever way they count
  // The user's latest choice of an older checkpoint among its ancestors, or 0. A later choice has a higher number.
  uint64_t choice = 0;
  uint64_t chosen_step = 0;     // with no choice, see `began_after`
  std::vector<Point> ancestry;  // the last save that it has from each earlier timeline, the latest first

  // These are stored, in this order. What is to be added goes beside the label.
  auto fields() { return std::tie(work, job, point, step, distance, choice, chosen_step, ancestry); }
  auto fields() const { return std::tie(work, job, point, step, distance, choice, chosen_step, ancestry); }
  bool operator==(const Label&) const = default;
};

// Whether `later` was computed from `earlier`. No checkpoint is its own ancestor.
bool is_ancestor(const Label& earlier, const Label& later);

// Whether its work began only after that choice, which then cannot have left it. Until it has a choice of its own, a
// label has that date_of_choice in place of a chosen step, or 0 if it is not known.
inline bool began_after(const Label& label, uint64_t choice) { return label.choice == 0 && label.chosen_step > choice; }

// Whether they are one checkpoint, which an upgrade has labelled in a directory and on local disks apart. Two branches
// may agree as far, but neither then has more work, and no earlier version would have kept both.
bool is_upgraded_copy(const Label& in_directory, const Label& on_disks);

// A label of one size, for messages that are sent as they lie in memory. All zeros stand for none.
struct PackedLabel {
  static PackedLabel of(const std::optional<Label>& label);
  std::optional<Label> unpacked() const;

  uint64_t points = 0;  // its own, and then its ancestry
  std::array<Point, 1 + kMostTimelines> line{};
  uint64_t work = 0, job = 0, step = 0, distance = 0, choice = 0, chosen_step = 0;
};

class BlockWriter;
class ValueReader;
void put_label(BlockWriter& writer, const Label& label);
std::optional<Label> get_label(ValueReader& reader);

// The steps that a loop has made, as its calls have shown them. They may count down, and through zero.
class Odometer {
 public:
  Odometer() = default;
  explicit Odometer(const Label& restored) : step_(restored.step), distance_(restored.distance) {}

  void pass(uint64_t step);
  uint64_t distance() const { return distance_; }

 private:
  uint64_t step_ = 0;
  uint64_t distance_ = 0;
};

// Makes the labels of one timeline.
class Timeline {
 public:
  static Timeline afresh(uint64_t job, uint64_t id, uint64_t date = 0);
  static Timeline after(const Label& restored, uint64_t job, uint64_t id);

  // It descends from that copy of what was restored too.
  void follow_copy(const Label& copy);
  // Its checkpoints then beat those of every branch that has only earlier choices.
  void follow_choice(uint64_t choice, uint64_t chosen_step);
  // The same for one that was made of another object. A step that was chosen of this one is still remembered.
  void carry_choice(uint64_t choice);
  uint64_t choice() const { return start_.choice; }
  Label label(uint64_t count, uint64_t step, uint64_t distance) const;

 private:
  Label start_;
};

}  // namespace halyard::archive
