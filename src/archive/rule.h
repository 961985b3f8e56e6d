// The one rule by which checkpoints are chosen and kept, in memory, on local disks and in a shared directory.
// journal/one-label-one-rule.md says why it is so. The labels that are given to a function are all of one object, and
// of the requester's own command.
#pragma once

#include <span>

#include "archive/label.h"

namespace halyard::archive {

// What a restore asks for. It is sent as it lies in memory, and all zeros ask for the best.
struct Wish {
  uint64_t job = 0;       // the requester's
  uint64_t has_step = 0;  // the user has chosen the checkpoint of `step`
  uint64_t step = 0;
  // A loop around this one, or before it, has gone on from this choice. What was saved without it is of the branch that
  // the user has left.
  uint64_t least_choice = 0;
  // The date and the step of an earlier job's ask, if the user has chosen no step now. See asks.h.
  uint64_t asked_at = 0;
  uint64_t asked_step = 0;
  uint64_t is_asked_in_directory = 0;  // whatever has begun since then has heard of it, and carries it
  uint64_t own_choice = 0;             // the date of this job's asks; all its choices get that number

  // No earlier job can have saved anything that is wanted.
  bool leaves_earlier_jobs() const { return !has_step && own_choice != 0 && least_choice >= own_choice; }
  bool operator==(const Wish&) const = default;
};

// Whether it is from before the wish's ask, which is then still to be carried out.
bool precedes_ask(const Label& label, const Wish& wish);

// The indices of those that may be restored, the best first. A descendant comes before its ancestors. Between branches
// the user's later choice decides, and then the greater distance. Of two copies of one checkpoint the first stays
// first.
//
// The requester's own saves come before all others, so a restart stays on the branch that its job has chosen. With a
// chosen step there follow only that step, and then what an earlier job has made of the same choice.
std::vector<size_t> choose(std::span<const Label> labels, const Wish& wish = {});

// Whether `one` comes before `other`, where there are only the two.
bool beats(const Label& one, const Label& other);

// The best of those whose work `chosen` does not hold, and of which the user must therefore be told.
std::optional<size_t> passed_over(std::span<const Label> labels, const Label& chosen);

enum class Fate : uint8_t {
  kLatest,       // it stays
  kFallback,     // the latest's nearest ancestor stays, in case the latest is damaged
  kOtherBranch,  // it stays until the user removes it
  kSuperseded,   // a further ancestor: the only fate for which a committed checkpoint may be removed
};

// The fate of each of `held`, which are all in one kind of place. `latest` is the job's own, and is committed there.
std::vector<Fate> retain(std::span<const Label> held, const Label& latest);

}  // namespace halyard::archive
