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
  uint8_t firsthand = 1;  // from the rank's own launcher, and not from a verdict that some other rank heard
  Rank rank = kNoRank;    // the one at fault
  int32_t exit_status = 1;
  std::string text;
};

class Outcome {
 public:
  // Returns whether it changes anything: the first ending, a better account of it, or a more urgent one.
  bool consider(const Ending& ending) {
    const bool better = !first_ || (ending.rank == first_->rank && ending.firsthand && !first_->firsthand);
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
