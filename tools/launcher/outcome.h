// Why a job ends early. One failure sets off many, so it is the first that counts.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/ids.h"

namespace halyard::launcher {

struct Ending {
  // In order of urgency.
  enum class Kind : uint8_t {
    kFailure,    // the surviving ranks have HALYARD_GRACE to exit
    kInterrupt,  // they get SIGINT, and have kAfterInterrupt
    kAbort,      // they have kAfterAbort
  };

  Kind kind = Kind::kFailure;
  // From the rank's own launcher, and not from a verdict that some other rank heard. For a signal: it came to a
  // launcher that knew of no failure.
  uint8_t firsthand = 1;
  Rank rank = kNoRank;  // the one at fault
  int32_t exit_status = 1;
  std::string text;

  bool is_signal() const { return rank == kNoRank && exit_status > 128; }
};

class Outcome {
 public:
  // Returns whether it changes anything: the first ending, a better account of it, or a more urgent one. The news of a
  // signal can be outrun by a verdict on any rank, since those that it ends take others with them.
  bool consider(const Ending& ending) {
    const bool better =
        !first_ || (ending.firsthand && !first_->firsthand && (ending.rank == first_->rank || ending.is_signal()));
    if (better) first_ = ending;
    const bool more_urgent = ending.kind > urgency_;
    if (more_urgent) urgency_ = ending.kind;
    return better || more_urgent;
  }

  const std::optional<Ending>& first() const { return first_; }

 private:
  std::optional<Ending> first_;
  Ending::Kind urgency_ = Ending::Kind::kFailure;
};

}  // namespace halyard::launcher
