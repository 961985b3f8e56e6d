#include "state.h"

#include <algorithm>

#include "../client/calls.h"

namespace audit {
namespace {

constexpr size_t kBlocks = 251;

}  // namespace

// Each rank's size is different.
State::State(int rank, size_t bytes, std::vector<Field>& fields)
    : rank_(rank), fields_(fields), bulk_(kBlocks * (bytes / 8 / kBlocks + 1 + rank % 13)) {
  head_.fields = digest_of_fields();
  head_.bulk = digest_of_bulk();
}

void State::add_to(halyard_checkpoint checkpoint, halyard_grid grid) {
  must(halyard_checkpoint_add_grid(checkpoint, grid));
  for (const int level : {1, 2}) {
    Field::Array& array = fields_[0].levels()[level];
    must(halyard_checkpoint_add(checkpoint, level == 1 ? "level 1" : "level 2", array.data(), array.size()));
  }
  must(halyard_checkpoint_add(checkpoint, "head", &head_, sizeof head_));
  must(halyard_checkpoint_add(checkpoint, "bulk", bulk_.data(), bulk_.size() * 8));
  must(halyard_checkpoint_add_pointer(checkpoint, "newer", static_cast<const void*>(&newer_), 8));
  must(halyard_checkpoint_add_pointer(checkpoint, "older", static_cast<const void*>(&older_), 8));
}

void State::advance(Moment moment) {
  const size_t block = moment.step % kBlocks, words = bulk_.size() / kBlocks;
  head_.bulk -= digest_of_block(block);
  const uint64_t first = mix(moment.epoch + moment.step) + (rank_ << 32);
  for (size_t word = 0; word < words; ++word) bulk_[block * words + word] = mix(first + word);
  head_ = {head_.steps + 1, moment.epoch, head_.lineage + moment.epoch, digest_of_fields(),
           head_.bulk + digest_of_block(block)};
  *older_ = head_.steps;
  std::swap(newer_, older_);
}

void State::spoil() {
  for (Field& field : fields_) field.spoil();
  std::ranges::fill(bulk_, 0xeeee);
  head_ = {1, 2, 3, 4, 5};
  swapped_ = {6, 7};
}

uint64_t State::digest_of_fields() const {
  uint64_t digest = rank_;
  for (const Field& field : fields_) digest = field.digest(digest);
  return digest;
}

uint64_t State::digest_of_block(size_t block) const {
  const size_t words = bulk_.size() / kBlocks;
  return digest_of(&bulk_[block * words], words * 8, (rank_ << 32) + block);
}

uint64_t State::digest_of_bulk() const {
  uint64_t sum = 0;
  for (size_t block = 0; block < kBlocks; ++block) sum += digest_of_block(block);
  return sum;
}

uint64_t State::digest() const {
  return digest_of(&head_, sizeof head_, digest_of(swapped_.data(), 16, digest_of_fields() + digest_of_bulk()));
}

std::string State::describe() const {
  const bool whole = head_.fields == digest_of_fields() && head_.bulk == digest_of_bulk() && *newer_ == head_.steps &&
                     *older_ == std::max<uint64_t>(head_.steps, 1) - 1;
  return R"("state":)" + listed(std::array{head_.steps, head_.epoch, head_.lineage}) + R"(,"whole":)" +
         (whole ? "true" : "false");
}

}  // namespace audit
