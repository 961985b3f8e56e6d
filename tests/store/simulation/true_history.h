// What really descends from what, as a test knows it without labels. A state is known by its number here.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <set>
#include <vector>

namespace halyard::launcher::store {

class TrueHistory {
 public:
  using Id = uint64_t;
  struct State {
    std::optional<Id> parent;
    uint64_t job = 0;
    uint64_t step = 0;
    uint64_t steps_made = 0;
    uint64_t chosen_by = 0;  // the latest job in its past that was told to go back
    uint64_t begun_by = 0;   // the job that started its work afresh
  };
  // What one place has.
  struct Contents {
    std::set<Id> complete;  // every part is there
    std::set<Id> saved;     // a save there was confirmed
    std::set<Id> damaged;
    // The `chosen_by` of every save there: the latest of a confirmed one, and those of all that were begun.
    uint64_t latest_choice = 0;
    std::set<uint64_t> possible_choices;
  };

  Id add(const State& state) { return states_.push_back(state), states_.size() - 1; }
  const State& operator[](Id id) const { return states_.at(id); }

  bool descends(Id later, Id earlier) const {
    for (auto each = states_[later].parent; each; each = states_[*each].parent)
      if (*each == earlier) return true;
    return false;
  }

  // Whether the user of that job would rather have had `one`.
  bool is_better(Id one, Id other, uint64_t job) const {
    const auto merit = [&](const State& state) {
      return std::tuple(state.job == job, state.chosen_by, state.steps_made);
    };
    return merit(states_[one]) > merit(states_[other]);
  }

  // Its work was begun later, in places that knew of no choice, so the user has never rejected it.
  bool is_newer_than(uint64_t choice, Id id) const {
    return states_[id].chosen_by == 0 && states_[id].begun_by > choice;
  }

  // Whether the choice of that job has left it behind, as far as those states show.
  bool is_left_by(uint64_t choice, Id id, const std::set<Id>& among) const {
    const auto continues = [&](Id each) { return states_[each].chosen_by >= choice && descends(each, id); };
    return states_[id].chosen_by < choice && !is_newer_than(choice, id) && std::ranges::none_of(among, continues);
  }
  bool was_left_by(uint64_t choice, Id id) const {
    std::set<Id> all;
    for (Id each = 0; each < states_.size(); ++each) all.insert(each);
    return is_left_by(choice, id, all);
  }

  // A saved checkpoint may go only for a whole descendant in the same place, and only if the job's own state descends
  // from it too.
  void judge_removals(Contents& place, const std::set<Id>& complete, std::optional<Id> own) const {
    for (const Id gone : std::set(place.saved)) {
      if (complete.contains(gone)) continue;
      const auto replaces = [&](Id each) { return descends(each, gone) && !place.damaged.contains(each); };
      EXPECT_TRUE(own && descends(*own, gone) && std::ranges::any_of(complete, replaces))
          << "step " << states_[gone].step << " of job " << states_[gone].job << " was wanted, and has been removed";
      place.saved.erase(gone);
    }
    place.complete = complete;
  }

 private:
  std::vector<State> states_;
};

}  // namespace halyard::launcher::store
