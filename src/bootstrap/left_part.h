// One process's part of one checkpoint, which it has left with its launcher. See checkpoint/hand_over.h.
#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "base/error.h"
#include "base/ids.h"

namespace halyard {

// Where a checkpoint object stood among its process's. See checkpoint/twins.h.
struct BirthOrder {
  enum class HasTwins : uint16_t { kNo, kPerhaps, kYes };
  static constexpr uint32_t kAny = UINT32_MAX;
  auto operator<=>(const BirthOrder&) const = default;

  uint32_t position = 0;  // among those with the same group and options, in the order in which they were made
  // A digest of how many had been made and destroyed, and of its twins' places, when the last was first restored.
  uint32_t history = 0;
  // The same, with the places of its possible twins, when the first was restored. It is 0 if a twin was made after
  // that.
  uint32_t opening = 0;
  uint32_t first = kAny;           // the position of that first, unless all those have proved to be twins
  uint16_t position_in_shape = 0;  // as `position`, among those of its shape; it wraps around
  HasTwins has_twins = HasTwins::kNo;
};

struct LeftPart {
  // The part is in files on the launcher's machine, so the launcher need only stay.
  static constexpr uint64_t kOnDisk = 0;
  // A process that was moved before its first restore may have been about to read an earlier job's files.
  static constexpr uint64_t kUnknownObject = 0;
  // The `twin` of such a part, if the files are known to be there. A replacement needs them until it has named some
  // directory, whatever else it does.
  static constexpr uint32_t kKnownFiles = 1;
  // The `twin` of a part that stands for an earlier job's files of any rank, which need not have moved. Its `object` is
  // a digest of their name, and its `incarnation` is 0.
  static constexpr uint32_t kOfEarlierJob = UINT32_MAX;

  // What it is fetched by, with no directory.
  std::string name() const { return fmt::format("{}-{:x}-{:x}", rank, object, generation); }
  bool is_like(const LeftPart& other) const { return rank == other.rank && object == other.object; }
  bool is_of_same_object(const LeftPart& other) const { return is_like(other) && twin == other.twin; }
  auto operator<=>(const LeftPart&) const = default;

  uint64_t object = kUnknownObject;  // the same for a checkpoint object in every incarnation of the rank, and its twins
  Rank rank = kNoRank;
  Incarnation incarnation = 0;
  uint64_t generation = kOnDisk;
  uint32_t twin = 0;
  BirthOrder birth_order{};
  uint64_t lineage = 0;  // of `generation`, if this names a part that a replacement has saved in a directory
};

struct OfferedPart {
  LeftPart part;
  uint64_t launcher = 0;
};

}  // namespace halyard
