// Why an incarnation is closed, or a job ends.
#pragma once

#include <csignal>
#include <string>

#include "launcher/core/contact.h"

namespace halyard::launcher::record {

using WorldId = uint32_t;  // a job without tasks has only world 0
using Version = uint64_t;  // of the record; the first is 1

struct Cause {
  // One failure sets off many. Of several accounts, the one that is latest in this list is believed.
  enum class Kind : uint8_t {
    kNone,         // nothing has failed: the work is done
    kConsequence,  // a rank ended after it had heard of a failure or lost touch, or a host's lease ran out
    kVerdict,      // the ranks' detector says that `rank` is silent or was paused
    kHostLost,     // the keepers do not hear `host`
    kCut,          // `host` and `other_host` cannot reach each other, and `rank`, on the first, was evicted
    kExit,         // `rank` ended badly, or could not be started, and had heard of no failure
    kMove,         // the planner wants the ranks elsewhere
    // No restart follows these.
    kFatal,      // a restart cannot cure it; the survivors have HALYARD_GRACE
    kInterrupt,  // a signal to a launcher that means the whole job
    kAbort,      // halyard_abort or MPI_Abort, whose status may be 0
  };

  Kind kind = Kind::kNone;
  Rank rank = kNoRank;
  Token host = kNoToken;  // the one at fault, if that is known
  Token other_host = kNoToken;
  int32_t exit_status = 1;     // the job's, if it ends for this
  std::string text;            // such as "rank 3 was killed by SIGKILL (pid 7 on host 1)"
  bool at_checkpoint = false;  // of a move: the ranks had saved, and stood still
  HALYARD_FIELDS(kind, rank, host, other_host, exit_status, text, at_checkpoint)

  bool is_final() const { return kind >= Kind::kFatal; }
  bool is_abort_with_0() const { return kind == Kind::kAbort && exit_status == 0; }
  bool is_programs_error() const { return kind == Kind::kExit && exit_status != 128 + SIGKILL; }
};

}  // namespace halyard::launcher::record
