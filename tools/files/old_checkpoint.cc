#include "files/old_checkpoint.h"

#include <fcntl.h>
#include <isa-l/erasure_code.h>

#include <algorithm>

#include "archive/durable_files.h"
#include "archive/sealed_block.h"
#include "base/digest.h"
#include "base/error.h"

namespace halyard::files {
namespace {

using namespace archive;

constexpr int kMostDataShards = 4;
constexpr int kMostShards = 7;
constexpr int kMostMembers = 1 << 24;

struct OldHeader {
  int format = 0;
  uint64_t checksum = 0;  // from the label up to the state
  OldCheckpoint::Label label{};
  int32_t members = 0;
  int32_t member = 0;
  uint64_t ranks = 0;  // their digest, in format 2
  uint32_t shards = 0;
  std::array<uint64_t, 3> text_bytes{};  // of the program, the description and the layout

  static constexpr size_t kLabelOffset = 16;
  static constexpr size_t kMostBytes = 112;
  size_t bytes() const { return format == 1 ? kMostBytes - sizeof ranks : kMostBytes; }
};

std::optional<OldHeader> read_header(const Fd& file) {
  Bytes bytes(std::min(OldHeader::kMostBytes, size_of(file)));
  if (!read_at(file, 0, bytes)) return std::nullopt;
  ValueReader values(bytes);
  const std::string magic = values.get_text(sizeof(Magic));
  if (magic != "HALYCKP1" && magic != "HALYCKP2") return std::nullopt;
  OldHeader header{magic.back() - '0', values.get<uint64_t>(), values.get<OldCheckpoint::Label>(),
                   values.get<int32_t>(), values.get<int32_t>()};
  if (header.format == 2) header.ranks = values.get<uint64_t>();
  header.shards = values.get<std::array<uint32_t, 2>>()[header.format == 1 ? 1 : 0];
  header.text_bytes = values.get<decltype(header.text_bytes)>();
  const bool is_member = header.member >= 0 && header.member < header.members && header.members <= kMostMembers;
  return is_member && !values.has_overrun() ? std::optional(header) : std::nullopt;
}

// All that comes before the state, or nothing if that is damaged.
Bytes read_preamble(const Fd& file, const OldHeader& header) {
  const size_t file_bytes = size_of(file);
  size_t length = header.bytes() + header.shards * sizeof(OldCheckpoint::ShardLabel);
  for (const uint64_t bytes : header.text_bytes) length += std::min(bytes, file_bytes);
  if (length > file_bytes) return {};
  Bytes preamble(length);
  if (!read_at(file, 0, preamble) || digest(ByteView(preamble).subspan(OldHeader::kLabelOffset)) != header.checksum)
    return {};
  return preamble;
}

bool is_valid(const OldCheckpoint::ShardLabel& shard) {
  return shard.state.data_shards >= 1 && shard.state.data_shards <= kMostDataShards && shard.index >= 0 &&
         shard.index < kMostShards && shard.state.bytes <= PTRDIFF_MAX;
}

[[noreturn]] void fail_to_read(const std::filesystem::path& file, const std::system_error& error) {
  fail(HALYARD_NO_RESOURCES, "cannot read the checkpoint {}: {}; try again, or remove that file to do without it",
       file.c_str(), error.what());
}

// The code was ISA-L's systematic Cauchy code. With one data shard, every shard was a plain copy.
Bytes decode_shards(std::map<int, Bytes>& shards) {
  constexpr size_t kTableBytesPerCoefficient = 32;  // as ec_init_tables requires
  const size_t width = shards.size();
  const auto data = static_cast<int>(width);
  if (width == 1) return std::move(shards.begin()->second);
  const size_t shard_bytes = shards.begin()->second.size();
  Bytes state(width * shard_bytes);
  std::vector<unsigned char> generator(kMostShards * width);
  gf_gen_cauchy1_matrix(generator.data(), kMostShards, data);
  std::vector<unsigned char> rows;
  std::vector<unsigned char*> sources;
  std::vector<unsigned char*> outputs;
  for (auto& [index, bytes] : shards) {
    std::copy_n(&generator[index * width], width, std::back_inserter(rows));
    sources.push_back(reinterpret_cast<unsigned char*>(bytes.data()));
    outputs.push_back(reinterpret_cast<unsigned char*>(&state[outputs.size() * shard_bytes]));
  }
  std::vector<unsigned char> inverse(rows.size());
  std::vector<unsigned char> tables(rows.size() * kTableBytesPerCoefficient);
  gf_invert_matrix(rows.data(), inverse.data(), data);
  ec_init_tables(data, data, inverse.data(), tables.data());
  for (size_t left = shard_bytes; left > 0;) {
    const size_t length = std::min(left, kGiB);  // ISA-L takes an int
    ec_encode_data(static_cast<int>(length), data, data, tables.data(), sources.data(), outputs.data());
    for (size_t index = 0; index < width; ++index) sources[index] += length, outputs[index] += length;
    left -= length;
  }
  return state;
}

}  // namespace

OldCheckpoint::OldCheckpoint(const std::vector<OldFile>& files) {
  for (const OldFile& file : files) add(file.path);
}

void OldCheckpoint::add(const std::filesystem::path& path) try {
  const Fd file = open_privately(path, O_RDONLY);
  const std::optional<OldHeader> header = read_header(file);
  if (!header) return;
  const Bytes preamble = read_preamble(file, *header);
  if (preamble.empty()) return;
  ValueReader values(ByteView(preamble).subspan(header->bytes()));
  format_ = header->format;
  owner_ = {values.get_text(header->text_bytes[0]), values.get_text(header->text_bytes[1]),
            std::vector<Rank>(header->members, kNoRank), header->ranks};
  const std::string layout = values.get_text(header->text_bytes[2]);
  layouts_[header->label.layout] = without_blocks(layout);

  size_t offset = preamble.size();
  const auto next = [&](size_t bytes, uint64_t checksum) {
    return Extent{path, std::exchange(offset, offset + bytes), bytes, checksum};
  };
  Sources& own = members_[header->member];
  own.label = header->label;
  own.layout = layout;
  own.states.push_back(next(own.label.bytes, own.label.checksum));
  for (uint32_t count = 0; count < header->shards; ++count) {
    const auto shard = values.get<ShardLabel>();
    if (!is_valid(shard)) return;
    members_[shard.owner].label = shard.state;
    members_[shard.owner].shards.emplace(shard.index, next(shard.state.shard_bytes(), shard.checksum));
  }
} catch (const std::system_error& error) {
  fail_to_read(path, error);
}

std::optional<Bytes> OldCheckpoint::Extent::read() const try {
  const Fd opened = open_privately(file, O_RDONLY);
  if (std::max(offset, bytes) > size_of(opened)) return std::nullopt;
  Bytes contents(bytes);
  if (!read_at(opened, offset, contents) || digest(contents) != checksum) return std::nullopt;
  return contents;
} catch (const std::system_error& error) {
  fail_to_read(file, error);
}

std::optional<Bytes> OldCheckpoint::Sources::read() const {
  for (const Extent& extent : states)
    if (std::optional<Bytes> state = extent.read()) return state;
  std::map<int, Bytes> whole;
  for (const auto& [index, extent] : shards)
    if (std::ssize(whole) < label.data_shards && extent.bytes == label.shard_bytes())
      if (std::optional<Bytes> shard = extent.read()) whole[index] = std::move(*shard);
  if (whole.empty() || std::ssize(whole) < label.data_shards) return std::nullopt;
  Bytes state = decode_shards(whole);
  state.resize(label.bytes);
  if (digest(state) != label.checksum) return std::nullopt;
  return state;
}

bool OldCheckpoint::has_file_of(int member) const { return members_.contains(member) && members_.at(member).layout; }

std::optional<OldState> OldCheckpoint::state_of(int member) const {
  if (!members_.contains(member)) return std::nullopt;
  const Sources& sources = members_.at(member);
  std::optional<Bytes> bytes = layouts_.contains(sources.label.layout) ? sources.read() : std::nullopt;
  if (!bytes) return std::nullopt;
  return OldState{format_, sources.label.step, sources.layout.value_or(layouts_.at(sources.label.layout)),
                  format_ == 2 && sources.layout, std::move(*bytes)};
}

}  // namespace halyard::files
