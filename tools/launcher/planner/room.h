// The slots of a pool that no task holds. A slot is room for one rank.
#pragma once

#include <set>

#include "launcher/record/change.h"

namespace halyard::launcher::record {

// A founder's index has its share of -n. A machine beyond those has as many as the largest share.
inline Rank slots_of(const Record& record, HostIndex index) {
  return block_of(index < record.hosts ? index : 0, record.ranks, record.hosts).count;
}

// Whether the members that stay, but for `without`, could run a task if they ran nothing else.
bool fits_a_task(const Record& record, const std::set<Token>& without = {});

class Room {
 public:
  // Counts the slots of those members that no world's placement has.
  Room(const Record& record, std::span<const Member* const> usable);

  void give_back(std::span<const Share> placement);
  void note_failure(const Cause& cause) { note_cut(cuts_, cause); }  // that the record is about to have
  // Places one task on as few hosts as the free slots allow, and none of it on `avoided`. If the hosts of `former` will
  // do as well, its ranks stay with their checkpoints. It spans a known cut only for want of other room. The result is
  // empty if there is none.
  std::vector<Share> take(std::span<const Share> former = {}, const std::set<Token>& avoided = {});

 private:
  struct Free {
    Token host = kNoToken;
    Rank slots = 0;
  };
  using FreeByIndex = std::map<HostIndex, Free>;

  std::vector<Share> place_near(const FreeByIndex& free, std::span<const Share> former) const;
  std::vector<Share> place(FreeByIndex free, std::span<const Share> kept) const;

  Rank ranks_;
  std::vector<Cut> cuts_;
  std::map<Token, HostIndex> usable_;
  FreeByIndex free_;  // no host is in it with none
};

}  // namespace halyard::launcher::record
