// Where a rehearsal stops the program, as chosen from the notes of an undisturbed run.
#pragma once

#include <map>

#include "archive/rehearsal_notes.h"

namespace halyard::rehearsal {

// Each restart may repeat all the loops before it, so of more than these only the first and the last are stopped.
constexpr size_t kMostLoopsStopped = 16;

using Stops = std::map<uint64_t, archive::Moment>;  // by object

struct Plan {
  size_t loops = 0;  // that could be stopped; an object that the program steps by hand counts as one
  Stops at_odd_steps;
  Stops at_even_steps;
  Stops after_loops;
  Stops last_steps;
  Stops pauses;  // one of those for each loop
};

Plan make_plan(const archive::RehearsalFolder& undisturbed);

}  // namespace halyard::rehearsal
