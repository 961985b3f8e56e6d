// Peer areas that are static variables, and what a fork does to them.
#pragma once

#include "team.h"

namespace audit {

// As many peer areas as fit in 64 MiB, which halyard_init will move to shared memory.
struct Variables {
  uint64_t private_word;  // no other process writes it
  PeerArea areas[24];
};

extern Variables variables;

// A child must get the variables as they were, see no later write to them, and be unable to change its parent's.
void try_fork(const Team& team, const Recorder& recorder);

}  // namespace audit
