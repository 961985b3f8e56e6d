#include "exchanges.h"

#include <array>
#include <cinttypes>
#include <cmath>

#include "../client/calls.h"

namespace audit {
namespace {

constexpr int kFields = 4;
constexpr double kCellsInBlock = 1200;
constexpr std::array kRingDistances{1, -1, 3, -3};  // by tag; a tag and its opposite differ in the lowest bit

size_t real_bytes(int tag) { return tag < 2 ? 4 : 8; }
// A few members send much more than the rest.
size_t strip_bytes(int sender, int tag) {
  return real_bytes(tag) * (sender % 5 == 0 ? 4099 : 600 + 37 * (sender % 7) + tag);
}

}  // namespace

Exchanges::Exchanges(halyard_group group, uint64_t seed, const Recorder& recorder) : recorder_(recorder) {
  must(halyard_group_member(group, &me_));
  must(halyard_group_size(group, &members_));
  make_grid(group, seed);
  make_ring(group);
}

void Exchanges::make_grid(halyard_group group, uint64_t seed) {
  std::mt19937_64 shared(seed), own(seed * 4099 + me_);
  halyard_grid_options options{};
  options.size = sizeof options;
  options.dimensions = std::array{3, 3, 3, 2, 2, 1}[shared() % 6];
  options.order = static_cast<halyard_order>(shared() % 2);
  options.placement = static_cast<halyard_placement>(shared() % 3);
  options.min_block_cells = 3;
  const int64_t side = std::lround(std::pow(kCellsInBlock * members_, 1.0 / options.dimensions));
  for (int axis = 0; axis < options.dimensions; ++axis) {
    options.cells[axis] = side + static_cast<int64_t>(shared() % 7);
    options.periodic[axis] = shared() % 3 != 0 ? 1 : 0;
  }
  halyard_block block;
  must(halyard_grid_create(group, &options, &grid_));
  must(halyard_grid_block(grid_, &block));
  for (int number = 0; number < kFields; ++number) {
    const halyard_field field = fields_.emplace_back(number, options, block, shared, own).description();
    must(halyard_grid_add_field(grid_, &field, nullptr));
  }
  must(halyard_grid_commit(grid_));
}

void Exchanges::make_ring(halyard_group group) {
  std::vector<halyard_strip_type> types;
  for (int tag = 0; tag < std::ssize(kRingDistances); ++tag) {
    const int member = (me_ + 3 * members_ + kRingDistances[tag]) % members_;
    edges_.push_back({member, tag, tag ^ 1, strip_bytes(me_, tag), strip_bytes(member, tag ^ 1)});
    types.push_back(real_bytes(tag) == 4 ? HALYARD_STRIP_FLOAT : HALYARD_STRIP_DOUBLE);
  }
  must(halyard_halo_create_typed(group, edges_.data(), types.data(), edges_.size(), &halo_));
}

void Exchanges::step(Moment moment, double seconds, Totals& totals) {
  {
    const OddArithmetic arithmetic(mix(me_ + (moment.step / 7 << 16)));
    start_grid(moment, totals);
    start_ring(moment, totals);
    for (Field& field : fields_) field.overwrite_own_cells(moment.step);
    sleep_for(seconds);
    int done = 0;
    if ((moment.step + me_) % 3 == 0) must(halyard_grid_test(grid_, &done));
    if (done == 0) must(halyard_grid_wait(grid_));
    must(halyard_halo_wait(halo_));
  }
  check(moment, totals);
}

// In every other hundred steps some fields are skipped. Each member lists them in its own order.
void Exchanges::start_grid(Moment moment, Totals& totals) {
  const uint64_t all = (1U << kFields) - 1, chosen = moment.step / 100 % 2 == 0 ? all : mix(moment.step) % all + 1;
  std::vector<int> listed;
  for (int nth = 0; nth < kFields; ++nth) {
    const int number = (nth + me_) % kFields;
    const bool included = (chosen >> number & 1) != 0;
    fields_[number].prepare(moment, included);
    if (included) listed.push_back(number), totals.values += fields_[number].ghost_values();
  }
  Field::Array& level = fields_[0].level(moment.step);
  must(halyard_grid_bind(grid_, 0, level.data(), level.size()));
  must(halyard_grid_start(grid_, listed.data(), listed.size()));
}

uint64_t Exchanges::fill_strip(void* strip, int sender, int tag, Moment moment) const {
  const size_t bytes = strip_bytes(sender, tag), each = real_bytes(tag);
  for (size_t at = 0; at < bytes; at += each) {
    const uint64_t bits = real_bits(each, tag + sender, at / each, moment);
    store(static_cast<char*>(strip) + at, each, bits);
  }
  return digest_of(strip, bytes, moment.step);
}

void Exchanges::start_ring(Moment moment, Totals& totals) {
  for (const halyard_edge& edge : edges_) {
    void* strip = nullptr;
    must(halyard_halo_outbox(halo_, edge.send_tag, &strip));
    totals.sent += fill_strip(strip, me_, edge.send_tag, moment) >> 32;
  }
  must(halyard_halo_start(halo_));
}

void Exchanges::check(Moment moment, Totals& totals) {
  const auto wrong = [&](const char* promise, int which, uint64_t bytes) {
    recorder_.note("wrong", R"("promise":"%s","which":%d,"step":%)" PRIu64 R"(,"bytes":%)" PRIu64, promise, which,
                   moment.step, bytes);
  };
  for (int number = 0; number < kFields; ++number) {
    if (const uint64_t bytes = fields_[number].wrong_bytes(moment.step)) wrong("Ghost cells", number, bytes);
  }
  for (const halyard_edge& edge : edges_) {
    const void* strip = nullptr;
    must(halyard_halo_inbox(halo_, edge.send_tag, &strip));
    const uint64_t got = digest_of(strip, edge.receive_bytes, moment.step);
    std::vector<char> expected(edge.receive_bytes);
    if (got != fill_strip(expected.data(), edge.member, edge.receive_tag, moment)) {
      wrong("Exact", edge.send_tag, edge.receive_bytes);
    }
    totals.got += got >> 32;
    totals.values += edge.receive_bytes / real_bytes(edge.send_tag);
  }
  totals.exchanges += 2;
}

}  // namespace audit
