// What a launcher asks its ranks before it stops some of them for a move, and what they answer.
#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace halyard {

constexpr uint32_t kNoMove = 0;

struct MoveQuestion {
  uint32_t id = kNoMove;        // changes whenever `leavers` does
  std::vector<Rank> leavers;    // sorted: the ranks of this move and of every move ahead of it, on any host
  bool launcher_stays = false;  // to serve this machine's files until the replacements have saved
};

// Whether a process's checkpoints can be restored without all the leavers together. The greatest over its checkpoint
// objects is the answer.
enum class MoveSafety : uint8_t {
  kSafe,
  kAfterSave,  // they can once the group has saved for the move, or has heard from all its members again
  kNotNow,     // they may once an earlier move, a recovery or a save has ended
  kNever,      // the leavers on this host are too many by themselves
};

// With kNoMove it says only whether the whole host could ever leave, and kAfterSave if that is not yet known.
struct MoveAnswer {
  uint32_t question = kNoMove;
  MoveSafety safety = MoveSafety::kSafe;
  uint8_t stands_still = 0;    // some object has saved for the move, and makes no more steps
  uint8_t save_is_coming = 0;  // some object has yet to, and is making steps
  uint8_t is_idle = 0;         // some object has yet to, and is making none; or the process is finishing its work

  bool operator==(const MoveAnswer&) const = default;
};

}  // namespace halyard
