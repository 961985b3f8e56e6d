// The launcher's end of the page through which it tells its ranks things while they run. See bootstrap/control.h.
#pragma once

#include "bootstrap/control.h"

namespace halyard::launcher {

class RankFlagsPage {
 public:
  explicit RankFlagsPage(Rank ranks)
      : file_(make_memory_file("halyard-flags", kRankFlagsOffset + ranks)),
        mapping_(file_, Mapping::Access::kReadWrite) {}

  const Fd& file() const { return file_; }
  // The release pairs with the ranks' loads, so that they see flags in the order in which they were set.
  void set(Rank rank, uint8_t flags) { at(rank).fetch_or(flags, std::memory_order_release); }
  void clear(Rank rank, uint8_t flags) { at(rank).fetch_and(~flags, std::memory_order_release); }
  void set_move_question(uint32_t id) {
    reinterpret_cast<MoveQuestionId*>(mapping_.data())->store(id, std::memory_order_release);
  }

 private:
  RankFlags& at(Rank rank) { return reinterpret_cast<RankFlags*>(mapping_.data() + kRankFlagsOffset)[rank]; }

  Fd file_;
  Mapping mapping_;
};

}  // namespace halyard::launcher
