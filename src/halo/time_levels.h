// The arrays that hold a field at successive steps. Step s has level s modulo their number, so nothing is ever swapped,
// and a program that goes on from a checkpoint finds each by the step's number alone.
#pragma once

#include <memory>

#include "halo/field.h"

namespace halyard {

class TimeLevels {
 public:
  // The array that the `field` has at the first call is level 0. `bytes` is 0 if the size is not known.
  void add(const Field& field, void* data, size_t bytes);
  // The field as it is bound to each. There are none unless some have been added.
  std::span<const Field> all() const { return levels_; }

  void bind(Field& field, int64_t step);
  // Throws if there are levels, and none has been chosen.
  void require_choice(const Field& field) const {
    if (!levels_.empty() && !*is_chosen_) fail_unchosen(field);
  }
  // A restart does not bring a choice back, so a checkpoint clears this wherever one could go on. It outlives the grid.
  std::shared_ptr<bool> choice() const { return is_chosen_; }

 private:
  [[noreturn]] static void fail_unchosen(const Field& field);

  std::vector<Field> levels_;
  std::shared_ptr<bool> is_chosen_ = std::make_shared<bool>(false);
};

}  // namespace halyard
