// Finds two members that wait for each other in different calls: collective calls or halo exchanges.
//
// A member that has waited long in a call which needs every member says so. Another, which has waited long elsewhere
// and has not entered that call, answers with the call that it is in. If that needs the first, and the first has not
// entered it, neither can ever go on. Only a process with one thread takes part, since another thread could make the
// missing call. So nothing here rests on time: an answer stays true until the member that reads it moves.
//
// Any other deadlock is found later, once it has stopped the whole job (standstill.h).
#pragma once

#include "collective/groups.h"

namespace halyard {

// With no failure timeout the job is set up for a debugger, and a wait that can never end is left for that to show.
inline bool is_being_debugged(const Agent& agent) { return agent.settings().failure_timeout == Duration::zero(); }

inline Duration deadlock_timeout(const Agent& agent) {
  return std::min(thresholds::kDeadlockedWait, agent.settings().startup_timeout);
}

// A call, by its sequence and its number there, which are the same at every member.
struct CallId {
  uint64_t sequence;
  uint64_t number;
};

// For a wait in a collective call. Throws HALYARD_MISMATCH if it is deadlocked.
void require_no_deadlock(Groups& groups, CallId call, Time began);
// For a wait in a halo exchange. A deadlock with a call of another kind is found by the member in that call.
void check_long_exchange(Group& group, const Attachment::Steps& exchange, Time began);

}  // namespace halyard
