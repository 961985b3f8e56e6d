#include "checkpoint/checkpoint_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <system_error>

#include "base/digest.h"
#include "base/error.h"
#include "base/private_files.h"

namespace halyard::checkpoint {
namespace {

constexpr std::array<char, 8> kMagic{'H', 'A', 'L', 'Y', 'C', 'K', 'P', '2'};

struct Header {
  std::array<char, 8> magic = kMagic;
  uint64_t checksum = 0;  // from the next field up to the state
  Label label;
  int32_t members = 0;
  int32_t member = 0;
  uint64_t ranks = 0;
  uint32_t shards = 0;
  uint32_t unused = 0;
  std::array<uint64_t, 3> text_bytes{};  // of the program, the description and the layout
};
static_assert(std::has_unique_object_representations_v<Header>);
static_assert(std::has_unique_object_representations_v<CheckpointFile::StoredShard>);

uint64_t checksum_of_preamble(ByteView preamble) { return digest(preamble.subspan(offsetof(Header, label))); }

void write_all(const Fd& file, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::write(file.get(), bytes.data(), bytes.size());
    if (written < 0 && errno != EINTR) throw std::system_error(errno, std::generic_category());
    bytes = bytes.subspan(std::max<ssize_t>(written, 0));
  }
}

// Returns false if the file ends too soon.
bool read_all(const Fd& file, size_t offset, ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t count = pread(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) throw std::system_error(errno, std::generic_category());
    if (count == 0) return false;
    bytes = bytes.subspan(count);
    offset += count;
  }
  return true;
}

// Subtracts each part's length from the file's size, so that no length read from the file is trusted beyond the file's
// size.
class SizeCheck {
 public:
  explicit SizeCheck(uint64_t file_bytes) : left_(file_bytes) {}

  bool take(uint64_t bytes) { return !__builtin_sub_overflow(left_, bytes, &left_); }
  uint64_t left() const { return left_; }

 private:
  uint64_t left_;
};

// Removes the first array from a KeptMemory::layout, and returns its name and size.
std::string_view take_array(std::string_view& layout) {
  if (layout.empty()) return "nothing more";
  constexpr std::string_view kEnd = " bytes)";
  const size_t end = layout.find(kEnd);
  const std::string_view array = layout.substr(0, end == std::string_view::npos ? end : end + kEnd.size());
  layout.remove_prefix(std::min(layout.size(), array.size() + std::string_view(", ").size()));
  return array;
}

std::string describe_first_difference(std::string_view found, std::string_view wanted) {
  for (;;) {
    const std::string_view held = take_array(found);
    const std::string_view kept = take_array(wanted);
    if (held != kept || (found.empty() && wanted.empty()))
      return fmt::format("holds {}, and this member keeps {}", held, kept);
  }
}

}  // namespace

uint64_t digest_of(const Provenance& provenance) {
  const auto of = [](const std::string& text) { return digest(std::as_bytes(std::span(text))); };
  return mix(of(provenance.program), of(provenance.description), of(provenance.layout), provenance.members,
             provenance.member, provenance.ranks);
}

std::string describe_difference(const Provenance& found, const Provenance& wanted) {
  if (found.program != wanted.program)
    return fmt::format("was written by the program '{}', and this is '{}'", found.program, wanted.program);
  if (found.members != wanted.members)
    return fmt::format("was written by a group of {} ranks, and this one has {}", found.members, wanted.members);
  if (found.ranks != wanted.ranks) return "was written by a group of other ranks, which needs a name of its own";
  if (found.description != wanted.description)
    return fmt::format("is of '{}', and this run is of '{}'", found.description, wanted.description);
  if (found.member != wanted.member) return fmt::format("belongs to member {}", found.member);
  return describe_first_difference(found.layout, wanted.layout);
}

void write_checkpoint_file(const Fd& file, const Provenance& provenance, const Generation& generation,
                           std::span<const Shard> shards) {
  const Header header{
      .label = generation.label,
      .members = provenance.members,
      .member = provenance.member,
      .ranks = provenance.ranks,
      .shards = static_cast<uint32_t>(shards.size()),
      .text_bytes = {provenance.program.size(), provenance.description.size(), provenance.layout.size()}};
  Bytes preamble;
  const auto append = [&](ByteView bytes) { preamble.insert(preamble.end(), bytes.begin(), bytes.end()); };
  append(bytes_of(header));
  for (const std::string* text : {&provenance.program, &provenance.description, &provenance.layout})
    append(std::as_bytes(std::span(*text)));
  for (const Shard& shard : shards)
    append(bytes_of(CheckpointFile::StoredShard{shard.label, digest(shard.data.bytes())}));
  const uint64_t checksum = checksum_of_preamble(preamble);
  std::memcpy(&preamble[offsetof(Header, checksum)], &checksum, sizeof checksum);

  write_all(file, preamble);
  write_all(file, generation.state());
  for (const Shard& shard : shards) write_all(file, shard.data.bytes());
}

std::optional<CheckpointFile> CheckpointFile::open(Fd file) {
  struct stat status {};
  Header header;
  require_success(fstat(file.get(), &status));
  if (!read_all(file, 0, writable_bytes_of(header)) || header.magic != kMagic) return std::nullopt;
  SizeCheck size(status.st_size);
  if (!size.take(sizeof header) || !size.take(header.shards * sizeof(StoredShard)) ||
      !std::ranges::all_of(header.text_bytes, [&](uint64_t bytes) { return size.take(bytes); }))
    return std::nullopt;
  Bytes preamble(status.st_size - size.left());
  if (!read_all(file, 0, preamble) || checksum_of_preamble(preamble) != header.checksum) return std::nullopt;

  CheckpointFile result;
  ByteView rest = ByteView(preamble).subspan(sizeof header);
  const auto next = [&](size_t bytes) { return std::exchange(rest, rest.subspan(bytes)).first(bytes); };
  const auto text = [&](size_t bytes) { return std::string(reinterpret_cast<const char*>(next(bytes).data()), bytes); };
  result.provenance_ = {text(header.text_bytes[0]),
                        text(header.text_bytes[1]),
                        text(header.text_bytes[2]),
                        header.members,
                        header.member,
                        header.ranks};
  result.shards_.resize(header.shards);
  if (!size.take(header.label.bytes)) return std::nullopt;
  for (StoredShard& shard : result.shards_) {
    std::ranges::copy(next(sizeof shard), writable_bytes_of(shard).begin());
    const auto& [state, owner, index] = shard.label;
    if (!state.code.is_valid() || index < 0 || index >= state.code.shards() || owner < 0 || owner >= header.members ||
        state.bytes > PTRDIFF_MAX || !size.take(state.shard_bytes()))
      return std::nullopt;
  }
  if (size.left() != 0) return std::nullopt;

  result.file_ = std::move(file);
  result.label_ = header.label;
  result.state_offset_ = preamble.size();
  return result;
}

std::shared_ptr<Generation> CheckpointFile::load(BufferPool& pool) const {
  size_t offset = state_offset_;
  const auto read_checked = [&](ByteSpan bytes, uint64_t checksum) {
    return read_all(file_, std::exchange(offset, offset + bytes.size()), bytes) && digest(bytes) == checksum;
  };
  auto generation = std::make_shared<Generation>(Generation::with_snapshot(label_, pool));
  if (!read_checked(generation->state(), label_.checksum)) return nullptr;
  for (const StoredShard& stored : shards_) {
    const Shard& shard =
        generation->held.emplace_back(Shard{stored.label, pool.take(stored.label.state.shard_bytes())});
    if (!read_checked(shard.data.bytes(), stored.checksum)) return nullptr;
  }
  generation->is_complete = true;
  return generation;
}

}  // namespace halyard::checkpoint
