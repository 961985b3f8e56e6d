// Applies the rule across places: where a restore takes its state from, what the user is told of the checkpoints that
// it leaves, and which timeline follows. It does no I/O of its own, and every member comes to the same result.
#pragma once

#include <string>

#include "archive/history.h"
#include "base/function_ref.h"

namespace halyard::archive {

// What the hosts have, in memory or on their disks. Their store has chosen it by the same rule.
struct Offer {
  enum class Kind : uint8_t { kNothing, kWhole, kLost };

  Kind kind = Kind::kNothing;
  uint64_t count = 0;
  std::optional<Label> label;  // one that is lost may have none
  std::optional<Label> passed_over;
  std::string loss;  // what is missing
};

struct Quest {
  Wish wish;
  std::string name;       // the object's
  std::string directory;  // empty if it has none
  bool is_inner = false;  // the object was made inside another's loop
  uint64_t timeline = 0;  // the id of the one that is to begin
  uint64_t clock = 0;     // date_of_choice; it orders a start against choices on disks that this job does not have
  uint64_t directory_interval = 0;  // as in History::is_due
};

struct Places {
  Offer offer;                       // of hosts that have answered promptly
  const History* history = nullptr;  // the directory's, if that is open
  // Asks again, and waits for the hosts. It returns nothing after an error.
  FunctionRef<std::optional<Offer>()> await_hosts;
  // As SharedDirectory::restore.
  FunctionRef<std::optional<Label>(const Rival&)> read_directory;
};

struct Resumption {
  std::optional<Label> label;  // of the state, if there is one
  bool is_from_directory = false;
  bool continues_offer = false;     // the state is what the hosts have, or descends from it
  std::optional<std::string> loss;  // why there is none, though one was saved
  // The state must be saved again at once: the directory lacks it, or it records the user's choice.
  bool is_unwritten = false;
  // It is the step that the user has chosen, from which no step may be taken until it is in every place.
  bool is_chosen_step = false;
  // The directory must be told that a choice has made the object start afresh, since no save may follow.
  bool needs_note = false;
  std::vector<std::string> warnings;
  Timeline timeline;
  uint64_t highest_count = 0;  // the next save's is above it
};

// Returns nothing if `await_hosts` does. It throws HALYARD_MISMATCH if a step that the user has chosen cannot be had.
std::optional<Resumption> resume(const Quest& quest, const Places& places);

}  // namespace halyard::archive
