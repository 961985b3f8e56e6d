// Replaces operator new for the whole process, the library and its threads included.
#pragma once

namespace halyard::test {

enum class Shortage { kBrief, kLasting };

// After `successes` more allocations the next one fails; and if the shortage lasts, so do all later ones.
void fail_allocations(long successes, Shortage shortage);
// Ends the shortage. Returns whether any allocation has failed.
bool restore_allocations();

}  // namespace halyard::test
