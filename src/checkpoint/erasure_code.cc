#include "checkpoint/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "base/error.h"

namespace halyard::checkpoint {
namespace {

using Matrix = std::array<unsigned char, size_t{kMaxShards} * kMaxDataShards>;
using Pointers = std::vector<unsigned char*>;

constexpr size_t kTableBytesPerCoefficient = 32;  // as ec_init_tables requires
constexpr size_t kMaxBytesPerCall = 1 * kGiB;     // ISA-L takes a length as an int

// ISA-L does not declare its sources const.
unsigned char* raw(ByteView bytes) { return reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data())); }

// Row i gives shard i from the data shards. Every square selection of the rows of a Cauchy matrix can be inverted.
Matrix generator_of(const ErasureCode& code) {
  Matrix matrix{};
  gf_gen_cauchy1_matrix(matrix.data(), code.shards(), code.data);
  return matrix;
}

// Sets each output to the sum of the sources, weighted by that output's row.
void multiply(unsigned char* rows, Pointers sources, Pointers outputs, size_t bytes) {
  const auto columns = static_cast<int>(sources.size());
  const auto count = static_cast<int>(outputs.size());
  std::array<unsigned char, sizeof(Matrix) * kTableBytesPerCoefficient> tables{};
  ec_init_tables(columns, count, rows, tables.data());
  for (size_t left = bytes; left > 0;) {
    const size_t length = std::min(left, kMaxBytesPerCall);
    ec_encode_data(static_cast<int>(length), columns, count, tables.data(), sources.data(), outputs.data());
    for (Pointers* pointers : {&sources, &outputs})
      for (unsigned char*& pointer : *pointers) pointer += length;
    left -= length;
  }
}

Pointers cut(ByteView whole, size_t shard_bytes, size_t count) {
  HALYARD_ASSERT(whole.size() >= shard_bytes * count);
  Pointers shards(count);
  for (size_t index = 0; index < count; ++index) shards[index] = raw(whole) + index * shard_bytes;
  return shards;
}

}  // namespace

void ErasureCode::encode(ByteView padded_state, size_t shard_bytes, ByteSpan parities) const {
  if (is_copies() || parity == 0) return;
  Matrix generator = generator_of(*this);
  multiply(&generator[static_cast<size_t>(data) * data], cut(padded_state, shard_bytes, data),
           cut(parities, shard_bytes, parity), shard_bytes);
}

ByteView ErasureCode::shard(int index, ByteView padded_state, size_t shard_bytes, ByteView parities) const {
  if (is_copies()) return padded_state.first(shard_bytes);
  return index < data ? padded_state.subspan(index * shard_bytes, shard_bytes)
                      : parities.subspan((index - data) * shard_bytes, shard_bytes);
}

void ErasureCode::decode(std::span<const Piece> pieces, ByteSpan padded_state) const {
  HALYARD_ASSERT(std::ssize(pieces) == data);
  const size_t shard_bytes = pieces[0].bytes.size();
  const size_t width = data;
  const Pointers shards = cut(padded_state, shard_bytes, width);
  if (is_copies()) return void(std::memcpy(shards[0], pieces[0].bytes.data(), shard_bytes));

  const Matrix generator = generator_of(*this);
  Matrix chosen{};
  Pointers sources;
  for (const Piece& piece : pieces) {
    std::copy_n(&generator[piece.index * width], width, &chosen[sources.size() * width]);
    sources.push_back(raw(piece.bytes));
  }
  Matrix inverse{};
  const int singular = gf_invert_matrix(chosen.data(), inverse.data(), data);
  HALYARD_ASSERT(!singular);

  Matrix rows{};
  Pointers missing;
  for (int index = 0; index < data; ++index) {
    if (const auto piece = std::ranges::find(pieces, index, &Piece::index); piece != pieces.end()) {
      std::memcpy(shards[index], piece->bytes.data(), shard_bytes);
    } else {
      std::copy_n(&inverse[index * width], width, &rows[missing.size() * width]);
      missing.push_back(shards[index]);
    }
  }
  if (!missing.empty()) multiply(rows.data(), sources, missing, shard_bytes);
}

}  // namespace halyard::checkpoint
