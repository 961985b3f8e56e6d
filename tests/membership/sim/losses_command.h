#pragma once

namespace halyard::sim {

// `membership_sim losses`: prints a line for each seed. Returns 1 if any lost a healthy rank or answered late.
int run_losses_command(int count, char** arguments);

}  // namespace halyard::sim
