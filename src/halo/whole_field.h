// Moves a whole field between the members' blocks and one array, or one .npy file. Ghost cells take no part.
#pragma once

#include "base/function_ref.h"
#include "base/value_type.h"
#include "halo/grid.h"

namespace halyard {

// Each call is collective. An error about a file is thrown at every member, and leaves the group usable.
class WholeField {
 public:
  // `array` is laid out as the field's, or is null for the one that is bound. `type` is NumPy's code for its values,
  // if the caller knows more than the field's type says.
  WholeField(const Grid& grid, int field, void* array, const char* type);

  size_t bytes() const { return whole_.count() * field_.cell_bytes(); }
  // `whole` is the root's dense array of all the cells.
  void scatter(const std::byte* whole, halyard_order order, Member root) const;
  void gather(std::byte* whole, halyard_order order, Member root) const;
  // Member 0 alone uses the file, a slab at a time.
  void read_npy(const char* path) const;
  // At member 0, `watch` is to run the call that gives the file its name.
  void write_npy(const char* path, void (*watch)(const char* path, FunctionRef<void()> replace)) const;

 private:
  class Conveyor;

  void agree(CollectiveCall::Kind kind, Member root, int order) const;
  void convey(bool is_gather, Member root, AxisOrder order, int64_t cell_bytes,
              FunctionRef<void(Conveyor&)> work) const;

  const Grid& grid_;
  Group& group_;
  const Field& field_;
  std::byte* const array_;
  const bool knows_sign_;
  const ValueType type_;
  const CellBox whole_;
};

}  // namespace halyard
