#include "halo/grid.h"

#include <algorithm>
#include <numeric>

#include "base/digest.h"
#include "base/sanitizer.h"
#include "halo/exchange_watch.h"
#include "halo/grid_description.h"

namespace halyard {
namespace {

std::vector<HaloEdge> edges_of(const ExchangePlan& plan, std::span<const Field> fields) {
  std::vector<HaloEdge> edges;
  for (const auto& [member, sections] : plan.neighbours) {
    HaloEdge& edge = edges.emplace_back(HaloEdge{.member = member, .selectable = true});
    for (size_t field = 0; field < fields.size(); ++field)
      edge.sections.push_back({sections[field].send_bytes, sections[field].receive_bytes,
                               element_of(fields[field].type()), fields[field].bits()});
  }
  return edges;
}

}  // namespace

Grid::Grid(Group& group, const halyard_grid_options& options, std::span<const HostIndex> hosts)
    : group_(group),
      decomposition_(options, hosts),
      block_(decomposition_.block_at(decomposition_.place_of(group.members().self()))) {}

size_t Grid::add_field(const halyard_field& description) {
  require_uncommitted();
  levels_.resize(fields_.size() + 1);
  fields_.emplace_back(description, fields_.size(), decomposition_, block_.lengths());
  return fields_.size() - 1;
}

void Grid::round_field(int index, int bits) {
  require_uncommitted();
  Field& field = fields_[checked_field(index)];
  check_rounding(element_of(field.type()), bits, field.label());
  const Shape shape = decomposition_.shape();
  if (bits != 0 && decomposition_.shape_follows_hosts())
    fail(HALYARD_INVALID_ARGUMENT,
         "{} cannot be rounded: the result would depend on where the grid is cut, which the library has chosen to suit "
         "these hosts; give the number of blocks along each axis in the grid's options, such as {}",
         field.label(), fmt::to_string(fmt::join(shape.begin(), shape.begin() + decomposition_.dimensions(), "x")));
  field.set_bits(bits);
}

void Grid::add_level(int field, void* data, size_t bytes) {
  require_uncommitted();
  levels_[checked_field(field)].add(fields_[checked_field(field)], data, bytes);
}

void Grid::commit() {
  const Member self = group_.members().self();
  group_.check_arguments([&] {
    require_uncommitted();
    plan_ = plan_exchange(decomposition_, self, fields_);
    chosen_.reserve(fields_.size());
  });
  const GridDescription description(decomposition_, fields_);
  const auto explain = [self, description](ControlExchange& control) { description.name_difference(control, self); };
  halo_ = &Halo::create(group_, edges_of(plan_, fields_), {description.digest(), explain});
}

void Grid::close() {
  if (halo_) Halo::destroy(*std::exchange(halo_, nullptr));
}

halyard_block Grid::block_of(Member member) const {
  group_.members().require(member, "the member");
  const Place place = decomposition_.place_of(member);
  const CellBox box = decomposition_.block_at(place);
  halyard_block block{};
  for (int axis = 0; axis < kAxes; ++axis) {
    block.first[axis] = box.low[axis];
    block.cells[axis] = box.length(axis);
    block.place[axis] = place[axis];
    block.blocks[axis] = decomposition_.shape()[axis];
    for (const int side : {0, 1})
      block.neighbour[axis][side] = decomposition_.neighbour(place, step_to(axis, side)).value_or(HALYARD_NO_MEMBER);
  }
  return block;
}

uint64_t Grid::block_digest() const {
  uint64_t result = mix(digest(bytes_of(decomposition_.cells())), digest(bytes_of(block_)), decomposition_.order());
  for (const Field& field : fields_) result = mix(result, field.layout_digest());
  return result;
}

halyard_regions Grid::regions(FieldList fields, int row_cells) const {
  if (row_cells < 1) fail(HALYARD_INVALID_ARGUMENT, "row_cells must be at least 1, not {}", row_cells);
  std::vector<uint32_t> chosen;
  choose(fields, chosen);
  return split_block(decomposition_, group_.members().self(), fields_, chosen, row_cells);
}

std::byte* Grid::room(size_t bytes) const {
  if (bytes > room_bytes_) room_ = group_.arena().allocate(bytes), room_bytes_ = bytes;
  return room_.get();
}

void Grid::leave_room_to(std::vector<Rank> readers) const {
  room_bytes_ = 0;
  group_.arena().quarantine(std::move(room_), [&view = group_.agent().view(), readers = std::move(readers)] {
    return std::ranges::none_of(readers, [&](Rank reader) { return view.is_current({reader}); });
  });
}

void Grid::bind(int field, void* data, size_t bytes) {
  require_no_exchange("halyard_grid_bind");
  if (!levels(field).all().empty())
    fail(HALYARD_INVALID_ARGUMENT, "{} has time levels; bind it with halyard_grid_bind_step", fields_[field].label());
  fields_[checked_field(field)].bind(data, bytes);
}

void Grid::bind_step(int field, int64_t step) {
  require_no_exchange("halyard_grid_bind_step");
  const size_t index = checked_field(field);
  levels_[index].bind(fields_[index], step);
}

void Grid::start(FunctionRef<FieldList()> checked_fields) {
  if (!halo_) fail(HALYARD_INVALID_ARGUMENT, "call halyard_grid_commit before the first exchange");
  try {
    const FieldList fields = checked_fields();
    require_no_exchange("halyard_grid_start");
    choose(fields, chosen_);
    for (const uint32_t field : chosen_) levels_[field].require_choice(fields_[field]);
    completed_by_test_ = false;
    for (const uint32_t field : chosen_) ExchangeWatch::report(field, fields_[field]);
  } catch (const Error&) {
    halo_->break_for_good();
    throw;
  }
  group_.check();
  halo_->select(chosen_);
  halo_->start(std::bind_front(&Grid::pack, this));
  for (const uint32_t field : chosen_)
    for (const BoxCopy& copy : plan_.wraps[field]) copy(fields_[field].data(), fields_[field].data());
}

void Grid::wait() {
  group_.check();
  require_exchange("halyard_grid_wait");
  halo_->wait(Halo::Unpack(std::bind_front(&Grid::unpack, this)), Halo::Order::kAsTheyCome);
}

bool Grid::test() {
  group_.check();
  require_exchange("halyard_grid_test");
  completed_by_test_ = halo_->test(Halo::Unpack(std::bind_front(&Grid::unpack, this)));
  return completed_by_test_;
}

void Grid::pack(size_t edge, size_t field, ByteSpan section) const {
  const SectionPlan& plan = plan_.neighbours[edge].sections[field];
  HALYARD_ASSERT(section.size() == plan.send_bytes);
  sanitizer::note_write(section);  // BoxCopy is not instrumented
  for (const BoxCopy& copy : plan.pack) copy(section.data(), fields_[field].data());
}

void Grid::unpack(size_t edge, size_t field, ByteView section) const {
  const SectionPlan& plan = plan_.neighbours[edge].sections[field];
  HALYARD_ASSERT(section.size() == plan.receive_bytes);
  sanitizer::note_read(section);
  for (const BoxCopy& copy : plan.unpack) copy(fields_[field].data(), section.data());
}

size_t Grid::checked_field(int index) const {
  if (index < 0 || index >= std::ssize(fields_))
    fail(HALYARD_INVALID_ARGUMENT, "there is no such field: the grid has {}", fields_.size());
  return index;
}

void Grid::choose(FieldList fields, std::vector<uint32_t>& chosen) const {
  chosen.clear();
  if (!fields) {
    chosen.resize(fields_.size());
    std::iota(chosen.begin(), chosen.end(), 0);
    return;
  }
  for (const int index : *fields) chosen.push_back(checked_field(index));
  std::ranges::sort(chosen);
  if (const auto twice = std::ranges::adjacent_find(chosen); twice != chosen.end())
    fail(HALYARD_INVALID_ARGUMENT, "{} is listed twice", fields_[*twice].label());
}

void Grid::require_uncommitted() const {
  if (halo_) fail(HALYARD_INVALID_ARGUMENT, "the grid is already committed; add every field first, and commit it once");
}

// In these two, an earlier error may be what upset the order of the calls. The halo's check then reports that instead.
void Grid::require_no_exchange(const char* call) const {
  if (!halo_ || !halo_->is_started()) return;
  halo_->check();
  fail(HALYARD_INVALID_ARGUMENT, "{} was called during an exchange; complete that first, with halyard_grid_wait", call);
}

void Grid::require_exchange(const char* call) const {
  if (halo_ && (halo_->is_started() || completed_by_test_)) return;
  if (halo_) {
    halo_->check();
    halo_->break_for_good();  // the program may have skipped a start
  }
  fail(HALYARD_INVALID_ARGUMENT, "{} was called with no halyard_grid_start before it", call);
}

}  // namespace halyard
