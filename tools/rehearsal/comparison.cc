#include "rehearsal/comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace halyard::rehearsal {
namespace {

using archive::Notes;
using archive::RehearsalFolder;

// A step is only a label, so a program may have had several states under one.
using States = std::multimap<archive::Moment, std::vector<uint64_t>>;

struct Finding {
  std::pair<uint32_t, size_t> position;  // the incarnation and the row, which are alike at an object's members
  int64_t time = 0;
  Difference difference;
};

States states_in(std::vector<Notes> incarnations) {
  States states;
  for (Notes& notes : incarnations)
    for (Notes::Row& row : notes.rows) states.emplace(row.moment, std::move(row.digests));
  return states;
}

std::optional<size_t> differing_array(const States& expected, const Notes::Row& row) {
  const auto match = [](uint64_t one, uint64_t other) {
    return one == other || one == Notes::kUnknown || other == Notes::kUnknown;
  };
  std::optional<size_t> array;
  for (auto [state, end] = expected.equal_range(row.moment); state != end; ++state) {
    const auto differing = std::ranges::mismatch(row.digests, state->second, match).in1;
    if (differing == row.digests.end()) return std::nullopt;
    array = differing - row.digests.begin();
  }
  return array;
}

std::string name_of(archive::Moment moment) { return moment.is_end ? "the end" : fmt::format("step {}", moment.step); }

std::optional<Finding> compare_member(const States& expected, const std::vector<Notes>& incarnations, Rank rank) {
  std::optional<Finding> first;
  for (const Notes& notes : incarnations) {
    for (size_t index = 0; index < notes.rows.size(); ++index) {
      const Notes::Row& row = notes.rows[index];
      const std::optional<size_t> array = differing_array(expected, row);
      if (first) first->difference.has_healed = row.moment.is_end && !array;
      if (first || !array) continue;
      std::string text = fmt::format("rank {}'s array '{}' first differs at {} of the loop '{}'", rank,
                                     notes.arrays[*array], name_of(row.moment), notes.object_name);
      if (notes.incarnation > 0) text += ", which had gone on from " + name_of(notes.rows.front().moment);
      first = Finding{{notes.incarnation, index}, row.time, {text, notes.incarnation > 0}};
    }
  }
  return first;
}

std::optional<Finding> compare_object(const RehearsalFolder& reference, const RehearsalFolder& other, uint64_t object) {
  std::optional<Finding> first;
  bool have_all_healed = true;
  for (const Rank rank : reference.ranks(object)) {
    std::vector<Notes> expected = reference.notes(object, rank);
    const std::vector<Notes> found = other.notes(object, rank);
    if (found.empty() && !expected.empty())
      return Finding{{},
                     INT64_MAX,
                     {fmt::format("rank {} never came to the loop '{}', or described it differently", rank,
                                  expected.back().object_name)}};
    std::optional<Finding> finding = compare_member(states_in(std::move(expected)), found, rank);
    if (!finding) continue;
    have_all_healed &= finding->difference.has_healed;
    if (!first || finding->position < first->position) first = std::move(finding);
  }
  if (first) first->difference.has_healed = have_all_healed;
  return first;
}

}  // namespace

std::optional<Difference> first_difference(const RehearsalFolder& reference, const RehearsalFolder& other) {
  std::optional<Finding> first;
  for (const uint64_t object : reference.objects()) {
    std::optional<Finding> finding = compare_object(reference, other, object);
    if (finding && (!first || finding->time < first->time)) first = std::move(finding);
  }
  return first ? std::optional(first->difference) : std::nullopt;
}

}  // namespace halyard::rehearsal
