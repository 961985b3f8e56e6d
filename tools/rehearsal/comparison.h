// Finds where the checkpoints' state first differs between two runs.
#pragma once

#include "archive/rehearsal_notes.h"

namespace halyard::rehearsal {

struct Difference {
  std::string text;  // names the array, the rank, the step and the object
  bool follows_restart = false;
  bool has_healed = false;  // every rank's state was the same again at the end of that loop
};

std::optional<Difference> first_difference(const archive::RehearsalFolder& reference,
                                           const archive::RehearsalFolder& other);

}  // namespace halyard::rehearsal
