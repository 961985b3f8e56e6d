#include "archive/label.h"

#include <algorithm>

#include "archive/sealed_block.h"
#include "base/assert.h"

namespace halyard::archive {

bool is_ancestor(const Label& earlier, const Label& later) {
  const auto includes = [&](const Point& last) {
    return last.timeline == earlier.point.timeline && earlier.point.count <= last.count;
  };
  return earlier.point.count < later.point.count &&
         (includes(later.point) || std::ranges::any_of(later.ancestry, includes));
}

bool is_upgraded_copy(const Label& in_directory, const Label& on_disks) {
  const auto progress = [](const Label& each) {
    return std::tie(each.point.count, each.step, each.distance, each.choice, each.chosen_step);
  };
  return on_disks.job == 0 && in_directory.point != on_disks.point && progress(in_directory) == progress(on_disks);
}

PackedLabel PackedLabel::of(const std::optional<Label>& label) {
  if (!label) return {};
  const auto& [work, job, point, step, distance, choice, chosen_step, ancestry] = *label;
  const size_t earlier = std::min(ancestry.size(), kMostTimelines);
  PackedLabel packed{1 + earlier, {point}, work, job, step, distance, choice, chosen_step};
  std::copy_n(ancestry.begin(), earlier, packed.line.begin() + 1);
  return packed;
}

std::optional<Label> PackedLabel::unpacked() const {
  if (points == 0 || points > line.size()) return std::nullopt;
  return Label{work, job, line[0], step, distance, choice, chosen_step, {line.begin() + 1, line.begin() + points}};
}

void put_label(BlockWriter& writer, const Label& label) {
  const auto& [work, job, point, step, distance, choice, chosen_step, ancestry] = label;
  for (const uint64_t number :
       {work, job, point.timeline, point.count, step, distance, choice, chosen_step, uint64_t{ancestry.size()}})
    writer.put(number);
  for (const Point& last : ancestry) writer.put(last);
}

std::optional<Label> get_label(ValueReader& reader) {
  const auto number = [&] { return reader.get<uint64_t>(); };
  Label label{number(), number(), {number(), number()}, number(), number(), number(), number(), {}};
  for (uint64_t left = number(); left > 0 && !reader.has_overrun(); --left)
    label.ancestry.push_back(reader.get<Point>());
  return reader.has_overrun() ? std::nullopt : std::optional(label);
}

void Odometer::pass(uint64_t step) {
  const uint64_t steps = std::min(step - step_, step_ - step);
  distance_ += std::min(steps, UINT64_MAX - distance_);
  step_ = step;
}

Timeline Timeline::afresh(uint64_t job, uint64_t id, uint64_t date) {
  Timeline timeline;
  timeline.start_.work = timeline.start_.point.timeline = id;
  timeline.start_.job = job;
  timeline.start_.chosen_step = date;
  return timeline;
}

Timeline Timeline::after(const Label& restored, uint64_t job, uint64_t id) {
  Timeline timeline;
  Label& start = timeline.start_ = restored;
  start.job = job;
  start.point.timeline = id;
  start.ancestry.insert(start.ancestry.begin(), restored.point);
  start.ancestry.resize(std::min(start.ancestry.size(), kMostTimelines));
  return timeline;
}

void Timeline::follow_copy(const Label& copy) {
  std::vector<Point>& ancestry = start_.ancestry;
  ancestry.insert(ancestry.begin() + 1, copy.point);
  ancestry.insert(ancestry.end(), copy.ancestry.begin(), copy.ancestry.end());
  ancestry.resize(std::min(ancestry.size(), kMostTimelines));
}

void Timeline::follow_choice(uint64_t choice, uint64_t chosen_step) {
  if (choice > start_.choice) start_.choice = choice, start_.chosen_step = chosen_step;
}

void Timeline::carry_choice(uint64_t choice) {
  follow_choice(choice, start_.choice == 0 ? kStepOfAnotherObject : start_.chosen_step);
}

Label Timeline::label(uint64_t count, uint64_t step, uint64_t distance) const {
  HALYARD_ASSERT(count > start_.point.count && distance >= start_.distance);
  Label label = start_;
  label.point.count = count;
  label.step = step;
  label.distance = distance;
  return label;
}

}  // namespace halyard::archive
