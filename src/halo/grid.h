// The grid object. It is a halo object with one edge for each neighbour and one section for each field, and the
// copies between those sections and the program's arrays.
#pragma once

#include "halo/exchange_plan.h"
#include "halo/halo.h"
#include "halo/time_levels.h"

namespace halyard {

class Grid {
 public:
  // The indices that a caller lists. With no list it means every field.
  using FieldList = std::optional<std::span<const int>>;

  // These four need no communication.
  // Blocks are dealt to the members as if they were on those `hosts`.
  Grid(Group& group, const halyard_grid_options& options, std::span<const HostIndex> hosts);
  size_t add_field(const halyard_field& description);
  void round_field(int field, int bits);
  void add_level(int field, void* data, size_t bytes);

  // These two are collective. After `close`, which may throw, the object can only be destroyed.
  void commit();
  void close();

  Group& group() const { return group_; }
  const Decomposition& decomposition() const { return decomposition_; }
  halyard_block block_of(Member member) const;
  std::span<const Field> fields() const { return fields_; }
  const Field& field(int index) const { return fields_[checked_field(index)]; }
  const TimeLevels& levels(int field) const { return levels_[checked_field(field)]; }
  // Identifies the grid, its fields, and which cells this member holds. A member of another job, on other hosts, may
  // hold other cells of the same grid.
  uint64_t block_digest() const;
  halyard_regions regions(FieldList fields, int row_cells) const;

  // In the arena, for moving a whole field. It is kept, since making its pages takes far longer than filling them.
  std::byte* room(size_t bytes) const;
  // After a call that has failed. Those ranks may still read the room, so it stays as it is while any is in the job.
  void leave_room_to(std::vector<Rank> readers) const;

  void bind(int field, void* data, size_t bytes);
  void bind_step(int field, int64_t step);
  // `checked_fields` throws if the caller's list is not valid.
  void start(FunctionRef<FieldList()> checked_fields);
  void wait();
  bool test();

 private:
  size_t checked_field(int index) const;
  void choose(FieldList fields, std::vector<uint32_t>& chosen) const;
  void require_uncommitted() const;
  void require_no_exchange(const char* call) const;
  void require_exchange(const char* call) const;
  void pack(size_t edge, size_t field, ByteSpan section) const;
  void unpack(size_t edge, size_t field, ByteView section) const;

  Group& group_;
  const Decomposition decomposition_;
  const CellBox block_;
  std::vector<Field> fields_;
  std::vector<TimeLevels> levels_;  // by field
  mutable Arena::Block room_;
  mutable size_t room_bytes_ = 0;

  // From the commit on.
  ExchangePlan plan_;  // its neighbours are the halo's edges, in order
  Halo* halo_ = nullptr;
  std::vector<uint32_t> chosen_;  // the fields of the latest exchange, in ascending order
  bool completed_by_test_ = false;
};

}  // namespace halyard
