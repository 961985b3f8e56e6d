#include "launcher/store/code.h"

#include <isa-l/erasure_code.h>

#include <array>

namespace halyard::launcher::store {
namespace {

using record::kMostDataShards;
using CodeRow = std::array<unsigned char, kMostDataShards>;
using CodeSources = std::array<unsigned char*, kMostDataShards>;

// ISA-L does not declare its sources const.
unsigned char* raw(const std::byte* bytes) { return reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes)); }

// The weights of the data shards in this one. They are rows of a Cauchy matrix, so any `data` of them can be inverted.
CodeRow row_of(Shard shard) {
  CodeRow row{};
  for (int column = 0; column < shard.data; ++column)
    row[column] = shard.index < shard.data ? shard.index == column : gf_inv(shard.index ^ column);
  return row;
}

void weighted_sum(unsigned char* row, int data, CodeSources sources, ByteSpan sum) {
  std::array<unsigned char, size_t{32} * kMostDataShards> tables{};
  ec_init_tables(data, 1, row, tables.data());
  unsigned char* output = raw(sum.data());
  ec_encode_data(static_cast<int>(sum.size()), data, 1, tables.data(), sources.data(), &output);
}

ByteView block_in(ByteView bytes, size_t block) {
  const ByteView rest = bytes.subspan(std::min(block * kBlockBytes, bytes.size()));
  return rest.first(std::min(rest.size(), kBlockBytes));
}

void append_parity(Shard shard, ByteView stripe, Bytes& out) {
  const size_t bytes = block_in(stripe, 0).size();
  Bytes padded;
  if (stripe.size() < shard.data * bytes) {
    padded.resize(shard.data * bytes);
    copy_bytes(stripe, padded);
    stripe = padded;
  }
  CodeSources sources{};
  for (size_t column = 0; column < shard.data; ++column) sources[column] = raw(stripe.data() + column * bytes);
  out.resize(out.size() + bytes);
  weighted_sum(row_of(shard).data(), shard.data, sources, ByteSpan(out).last(bytes));
}

}  // namespace

uint64_t shard_bytes(uint64_t part_bytes, Shard shard, uint64_t stripes) {
  const uint64_t full = stripes_of(part_bytes, shard.data) - 1;
  if (stripes <= full) return stripes * kBlockBytes;
  const uint64_t start = (full * shard.data + (shard.index < shard.data ? shard.index : 0)) * kBlockBytes;
  return full * kBlockBytes + std::min(part_bytes - std::min(start, part_bytes), kBlockBytes);
}

void encode_shard(Shard shard, ByteView stripes, Bytes& out) {
  for (size_t start = 0; start < stripes.size(); start += shard.data * kBlockBytes) {
    if (shard.index < shard.data) {
      const ByteView block = block_in(stripes.subspan(start), shard.index);
      out.insert(out.end(), block.begin(), block.end());
    } else {
      append_parity(shard, stripes.subspan(start), out);
    }
  }
}

Bytes decode_stripes(std::vector<ShardBlocks> shards, size_t bytes) {
  const size_t data = shards.size();
  const uint64_t stripes = stripes_of(bytes, static_cast<int>(data));
  std::array<unsigned char, sizeof(CodeRow) * kMostDataShards> chosen{};
  for (size_t each = 0; each < data; ++each) {
    std::copy_n(row_of(shards[each].shard).begin(), data, &chosen[each * data]);
    shards[each].bytes.resize(std::min(bytes, stripes * kBlockBytes));
  }
  auto inverse = chosen;
  const int singular = gf_invert_matrix(chosen.data(), inverse.data(), static_cast<int>(data));
  HALYARD_ASSERT(!singular);

  Bytes decoded(bytes);
  for (size_t block = 0; block * kBlockBytes < bytes; ++block) {
    const size_t start = block / data * kBlockBytes;
    const ByteSpan to(&decoded[block * kBlockBytes], block_in(decoded, block).size());
    const auto has_block = [&](const ShardBlocks& each) { return each.shard.index == block % data; };
    if (const auto plain = std::ranges::find_if(shards, has_block); plain != shards.end()) {
      copy_bytes(ByteView(plain->bytes).subspan(start, to.size()), to);
      continue;
    }
    CodeSources sources{};
    for (size_t each = 0; each < data; ++each) sources[each] = raw(&shards[each].bytes[start]);
    weighted_sum(&inverse[block % data * data], static_cast<int>(data), sources, to);
  }
  return decoded;
}

}  // namespace halyard::launcher::store
