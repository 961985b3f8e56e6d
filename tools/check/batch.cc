#include "check/batch.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace halyard::check {
namespace {

constexpr size_t kStripBytes = 64 * kKiB;

Ordering draw_ordering(Random& random) {
  const uint64_t roll = random.below(100);
  if (roll < 40) return Ordering::kSignalled;
  if (roll < 70) return Ordering::kCounted;
  return roll < 88 ? Ordering::kFenced : Ordering::kRelayed;
}

size_t draw_size(Random& random, size_t most_bytes) {
  const uint64_t roll = random.below(10'000);
  if (roll < 3) return random.between(most_bytes / 16, most_bytes);
  if (roll < 150) return kStripBytes;
  if (roll < 1'000) return 0;
  return random.between(1, size_t{2} << random.below(13));
}

// Word `index` of the pattern. Misplaced and stale bytes both differ from it.
uint64_t pattern_word(uint64_t key, size_t index) {
  const uint64_t value = key + index * 0x9e3779b97f4a7c15;
  return value ^ value >> 29;
}

}  // namespace

Batch::Batch(uint64_t seed, const Name& name, size_t most_bytes) : name(name) {
  Random random{seed, name.epoch, static_cast<uint64_t>(name.sender), static_cast<uint64_t>(name.receiver),
                name.number};
  key = random.next();
  ordering = draw_ordering(random);
  pooled = random.between(1, UINT32_MAX);
  if (ordering == Ordering::kRelayed) most_bytes = std::min(most_bytes, kMaxRelayedBytes);

  // Each get of a relayed batch may cost a round trip.
  pieces.resize(random.between(1, ordering == Ordering::kRelayed ? 8 : kMaxPieces));
  size_t offset = 0;
  for (Piece& piece : pieces) {
    piece = {.offset = offset,
             .bytes = std::min(draw_size(random, most_bytes), most_bytes - offset),
             .form = static_cast<Piece::Form>(random.below(5) / 2),
             .signal = random.between(1, UINT32_MAX)};
    offset += piece.bytes;
    signalled += piece.signal;
  }
}

Entry Batch::entry(Entry::Kind kind) const {
  return {.epoch = name.epoch,
          .number = name.number,
          .bytes = bytes(),
          .pooled = pooled,
          .sender = static_cast<uint32_t>(name.sender),
          .receiver = static_cast<uint32_t>(name.receiver),
          .puts = static_cast<uint32_t>(pieces.size()),
          .kind = kind,
          .ordering = ordering,
          .strips = static_cast<uint16_t>(std::ranges::count(pieces, kStripBytes, &Piece::bytes))};
}

void Batch::fill(std::byte* area) const {
  const size_t words = round_up(bytes(), 8) / 8;
  const uint64_t start = key;  // a local, which the stores cannot alias
  for (size_t index = 0; index < words; ++index) {
    const uint64_t word = pattern_word(start, index);
    std::memcpy(area + 8 * index, &word, 8);
  }
}

// From the end backwards: after a signal that came early, the end is what is most likely still missing.
size_t Batch::count_wrong(const std::byte* area, const Piece& piece) const {
  std::array<uint64_t, 128> words;
  size_t wrong = 0;
  for (size_t end = piece.offset + piece.bytes; end > piece.offset;) {
    const size_t begin = std::max(piece.offset, (end - 1) / sizeof words * sizeof words);
    const size_t count = (end + 7) / 8 - begin / 8;
    for (size_t index = 0; index < count; ++index) words[index] = pattern_word(key, begin / 8 + index);
    const std::byte* right = reinterpret_cast<const std::byte*>(words.data()) + begin % 8;
    if (std::memcmp(area + begin, right, end - begin) != 0) {
      size_t differing = 0;
      for (size_t at = begin; at < end; ++at) differing += area[at] != right[at - begin];
      wrong += std::max<size_t>(differing, 1);  // they may have landed since the first look
    }
    end = begin;
  }
  return wrong;
}

uint64_t Batch::digest(const std::byte* area, const Piece& piece) {
  return XXH3_64bits(area + piece.offset, piece.bytes) * (2 * piece.signal + 1);
}

}  // namespace halyard::check
