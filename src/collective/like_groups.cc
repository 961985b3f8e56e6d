#include "collective/like_groups.h"

#include <algorithm>

#include "base/digest.h"

namespace halyard {
namespace {

// Above its hash, a name has the sum of the ancestors' ordinals.
constexpr int kNameHashBits = 48;
constexpr uint64_t kMostInSixteenBits = 0xffff;

bool is_sibling(const Numbering& a, const Numbering& b) {
  return std::equal(a.lineage.begin(), a.lineage.end() - 1, b.lineage.begin(), b.lineage.end() - 1);
}

std::vector<Numbering> by_ordinal(std::span<const Numbering> family) {
  std::vector<Numbering> sorted(family.begin(), family.end());
  std::ranges::sort(sorted, {}, &Numbering::ordinal);
  return sorted;
}

void count(Position& position, const Numbering& other, bool is_older, bool may_be_shifted) {
  ++(is_older ? position.older : position.newer);
  (is_older ? position.has_broken_older : position.has_broken_newer) |= other.is_broken;
  position.may_have_an_older_ones_id |= is_older && may_be_shifted && !other.is_agreed;
}

// The maximum of these is that of the unsure member with the fewest newer groups, and has its serial below that count.
uint64_t unsure_word(Position position, uint64_t serial) {
  return position.may_have_an_older_ones_id ? ~position.newer << 32 | static_cast<uint32_t>(serial) : 0;
}

}  // namespace

bool Numbering::is_child_of(const Numbering& parent) const {
  return std::ranges::equal(std::span(lineage).first(lineage.size() - 1), parent.lineage);
}

uint64_t group_name(uint64_t list_digest, uint64_t tag, const Numbering* parent) {
  const uint64_t ordinals = parent ? (parent->name >> kNameHashBits) + parent->ordinal : 0;
  const uint64_t hash = mix(list_digest, tag, parent ? group_id(*parent) : 0);
  return std::min(ordinals, kMostInSixteenBits) << kNameHashBits | hash >> (64 - kNameHashBits);
}

uint64_t group_id(const Numbering& group) { return mix(group.name, group.ordinal); }

bool has_raised_name(const Numbering& group) { return group.name >> kNameHashBits != 0; }

Position position_in_name(std::span<const Numbering> family, const Numbering& group) {
  Position position;
  for (const Numbering& other : family)
    if (other.name == group.name && other.ordinal != group.ordinal)
      count(position, other, other.ordinal < group.ordinal, !group.is_agreed && (other.may_be_low || other.may_skip));
  return position;
}

Position position_in_family(std::span<const Numbering> family, const Numbering& group) {
  Position position;
  for (const Numbering& other : family)
    if (other.lineage != group.lineage)
      count(position, other, other.lineage < group.lineage, !group.is_agreed && group.is_orphan);
  return position;
}

uint64_t OrdinalOffer::pack() const {
  return ordinal << 33 | (older & kMostInSixteenBits) << 17 | (serial & kMostInSixteenBits) << 1 |
         uint64_t{has_threads};
}

OrdinalOffer OrdinalOffer::unpack(uint64_t number) {
  return {number >> 33, number >> 17 & kMostInSixteenBits, number >> 1 & kMostInSixteenBits, number % 2 == 1};
}

// The offer could be for this member's next group, if the other member holds a temporary one. It is not if no newer or
// no older group is left to recover, or they have made as many before it, or they recover their groups one by one.
bool is_to_be_taken(const OrdinalOffer& offer, const Numbering& group, Position position, bool has_threads) {
  if (offer.ordinal <= group.ordinal || group.is_agreed) return false;
  if (!group.may_be_low && !(group.may_skip && offer.older == position.older)) return false;
  return !position.has_broken_newer || (offer.older == position.older && !position.has_broken_older) ||
         offer.serial == (group.serial & kMostInSixteenBits) || !(offer.has_threads || has_threads);
}

// Newer groups make way.
std::vector<Numbering> with_higher_ordinal(std::span<const Numbering> family, const Numbering& group,
                                           uint64_t ordinal) {
  std::vector<Numbering> changed;
  for (Numbering& other : by_ordinal(family)) {
    if (other.name != group.name || other.ordinal < group.ordinal) continue;
    if (!changed.empty() && other.ordinal > changed.back().ordinal) break;
    if (other.is_agreed) return {};
    other.ordinal += ordinal - group.ordinal;
    changed.push_back(other);
  }
  return changed;
}

// Its siblings come along, behind the older groups that have the name. Newer ones that have it get the next, which
// nobody has, until their own recoveries find theirs.
std::vector<Numbering> with_higher_name(std::span<const Numbering> family, const Numbering& group, uint64_t name) {
  uint64_t next = 0;
  for (const Numbering& other : family)
    if (other.name == name && other.lineage < group.lineage) next = std::max(next, other.ordinal + 1);
  uint64_t unused = name + 1;
  while (std::ranges::count(family, unused, &Numbering::name) != 0) ++unused;

  std::vector<Numbering> changed;
  for (Numbering& other : by_ordinal(family)) {
    if (other.name == group.name && is_sibling(other, group)) {
      other.name = name;
      other.ordinal = next++;
      other.may_be_low = true;
    } else if (other.name == name && other.lineage > group.lineage) {
      if (!other.is_orphan) return {};
      other.name = unused;
    } else {
      continue;
    }
    if (other.is_agreed) return {};
    changed.push_back(other);
  }
  return changed;
}

// The maximum of the complements is the complement of the minimum.
PairingEvidence pairing_evidence(std::span<const Numbering> family, const Numbering& group, bool has_threads) {
  const Position in_name = position_in_name(family, group);
  const Position in_family = position_in_family(family, group);
  const bool is_unsure = in_name.may_have_an_older_ones_id || in_family.may_have_an_older_ones_id;
  return {in_name.newer,
          unsure_word(in_name, group.serial),
          in_family.newer,
          unsure_word(in_family, group.serial),
          is_unsure ? group.serial : 0,
          ~group.serial,
          in_family.has_broken_newer,
          has_threads};
}

// If one member's group has met another's next, the first has more newer groups, or has made fewer before it. But so it
// has if it holds a temporary one, or is a replacement that skips some. Members with one thread each recover their
// groups in the same order, and so mean the same one, unless both signs show a mistake.
Pairing judge_pairing(const PairingEvidence& maxima) {
  const auto [most_in_name, unsure_in_name, most_in_family, unsure_in_family, unsure_serial, least_serial, any_newer,
              any_threads] = maxima;
  if (!any_newer) return Pairing::kRight;
  for (const auto [most, unsure] : {std::array{most_in_name, unsure_in_name}, {most_in_family, unsure_in_family}}) {
    if (most <= ~unsure >> 32) continue;
    if (any_threads) return Pairing::kInDoubt;
    if (static_cast<uint32_t>(unsure) > ~least_serial) return Pairing::kWrong;
  }
  return any_threads && unsure_serial > ~least_serial ? Pairing::kInDoubt : Pairing::kRight;
}

}  // namespace halyard
