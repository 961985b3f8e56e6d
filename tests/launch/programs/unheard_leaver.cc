// The last rank tells its launcher that it has finalized, and exits. To the other ranks it is as if it had come through
// the last barrier behind a cut, which lost all that it sent them.
#include <unistd.h>

#include <cstdlib>

#include "bootstrap/control.h"
#include "halyard.h"

int main() {
  int rank = 0;
  int ranks = 0;
  if (halyard_init_resilient(nullptr) || halyard_rank(&rank) || halyard_size(&ranks)) return 2;
  if (uint32_t incarnation = 0; rank < ranks - 1 || halyard_incarnation(&incarnation) || incarnation > 0)
    return halyard_finalize() != HALYARD_OK;
  const halyard::Report report{.kind = halyard::Report::Kind::kFinalized};
  const char* control = std::getenv("HALYARD_LAUNCHER_FD");
  _exit(!control || write(std::atoi(control), &report, sizeof report) < 0);
}
