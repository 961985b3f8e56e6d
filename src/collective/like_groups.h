// Tells apart groups that have the same list and tag, and parents that are alike in the same way.
//
// Members that make a group together agree on its id. One that makes it alone has to guess, and members differ in which
// like groups they have: one destroys an older group late, a replacement skips a destroyed one, or survivors hold a
// newer one. So a recovery may meet nobody, and then takes a higher id that another member has published. Or it may
// meet another group's recovery, which the members find out by comparing their positions.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace halyard {

// How one process has numbered one of its groups. The group's id is a hash of the name and the ordinal.
struct Numbering {
  uint64_t family = 0;            // a hash of its list, its tag and its parent's family, which all members share
  uint64_t name = 0;              // see group_name
  uint64_t ordinal = 0;           // among the groups of that name
  uint64_t serial = 0;            // how many groups of the family were made before it, destroyed ones included
  std::vector<uint64_t> lineage;  // for each ancestor and then for itself, how many groups the process had made before
  bool may_be_low =
      false;               // it was made alone, after one of its name had been destroyed that others may still have had
  bool may_skip = false;   // a replacement made it alone, and may have left out older groups
  bool is_orphan = false;  // its parent was destroyed before the members had agreed on that one's id
  bool is_agreed = false;  // the members have opened it together, or are about to
  bool is_broken = false;

  bool is_child_of(const Numbering& parent) const;
};

// A hash of the list, the tag and the parent's id. Names of one family are ordered by their ancestors' ordinals.
uint64_t group_name(uint64_t list_digest, uint64_t tag, const Numbering* parent);
uint64_t group_id(const Numbering& group);
// Whether any member could have given the group a lower name.
bool has_raised_name(const Numbering& group);

// Where a group stands among this process's living groups of its name, or of its family.
struct Position {
  uint64_t older = 0;
  uint64_t newer = 0;
  bool has_broken_older = false;
  bool has_broken_newer = false;
  bool may_have_an_older_ones_id = false;  // the id that other members gave that one
};
Position position_in_name(std::span<const Numbering> family, const Numbering& group);
Position position_in_family(std::span<const Numbering> family, const Numbering& group);

// What a member publishes about a group whose recovery has waited long, for those that have as many newer ones.
struct OrdinalOffer {
  uint64_t ordinal = 0;
  uint64_t older = 0;
  uint64_t serial = 0;
  bool has_threads = false;

  // The highest ordinal gives the highest number.
  uint64_t pack() const;
  static OrdinalOffer unpack(uint64_t number);
};
// Whether the member that made the offer means this group, and has given it a higher ordinal.
bool is_to_be_taken(const OrdinalOffer& offer, const Numbering& group, Position position, bool has_threads);

// These return the groups that change, with their new numbers, or nothing if an agreed one would have to.
std::vector<Numbering> with_higher_ordinal(std::span<const Numbering> family, const Numbering& group, uint64_t ordinal);
std::vector<Numbering> with_higher_name(std::span<const Numbering> family, const Numbering& group, uint64_t name);

// The members of a recovery take the maximum of these words, and then know whether they all mean the same group.
using PairingEvidence = std::array<uint64_t, 8>;
PairingEvidence pairing_evidence(std::span<const Numbering> family, const Numbering& group, bool has_threads);
enum class Pairing { kRight, kWrong, kInDoubt };
Pairing judge_pairing(const PairingEvidence& maxima);

}  // namespace halyard
