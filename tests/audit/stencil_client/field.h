// One field of the audit's grid, in a layout drawn at random, and what each byte of its array must hold.
#pragma once

#include <halyard.h>

#include <random>
#include <vector>

#include "values.h"

namespace audit {

class Field {
 public:
  using Array = std::vector<unsigned char>;

  // All members draw alike from `shared`, and each in its own way from `own`. Field 0 has three time levels.
  Field(int number, const halyard_grid_options& grid, const halyard_block& block, std::mt19937_64& shared,
        std::mt19937_64& own);

  halyard_field description();
  std::vector<Array>& levels() { return levels_; }
  Array& level(uint64_t step) { return levels_[step % levels_.size()]; }

  // Writes the block's own cells, and a filler everywhere else. `listed` says whether the exchange includes this field.
  void prepare(Moment moment, bool listed);
  // A start has copied the block's own cells, so they may change.
  void overwrite_own_cells(uint64_t step);
  // How many bytes of the whole array, padding included, are not as they must be after the exchange.
  uint64_t wrong_bytes(uint64_t step);
  size_t ghost_values() const { return ghosts_.size(); }

  // It covers the block's own cells in every level.
  uint64_t digest(uint64_t start) const;
  void spoil();

 private:
  struct Value {
    size_t offset;
    uint64_t place;  // from its global position
  };

  void lay_out(const halyard_grid_options& grid, const halyard_block& block, std::mt19937_64& own);
  void classify(const halyard_grid_options& grid, const halyard_block& block, const int64_t (&index)[3]);
  void write(const std::vector<Value>& values, Moment moment);

  int number_;
  halyard_field field_{};
  size_t value_bytes_, values_in_cell_, bytes_ = 0;
  int64_t origin_[3]{}, stride_[3]{};
  std::vector<Value> own_, ghosts_;
  std::vector<Array> levels_;
  Array expected_;
};

}  // namespace audit
