/* sick_rejoiner FOLDER: a task that rejoins after each failure, until FOLDER/stop-TASK exists. */
#define _DEFAULT_SOURCE
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char** arguments) {
  const char* task = getenv("HALYARD_TASK");
  if (count != 2 || !task || chdir(arguments[1]) != 0) return 2;
  char stop[32];
  snprintf(stop, sizeof stop, "stop-%s", task);
  const halyard_init_options options = {.size = sizeof options, .will_rejoin = 1};
  for (halyard_status status = halyard_init(&options);; status = halyard_rejoin()) {
    if (!status) printf("joined as %d\n", getpid());
    for (int64_t stops = 0; !status && stops == 0; usleep(20000)) {
      const int64_t own = access(stop, F_OK) == 0;
      status = halyard_allreduce(HALYARD_WORLD, &own, &stops, 1, HALYARD_INT64, HALYARD_SUM);
    }
    if (status != HALYARD_PEER_FAILED) return status || halyard_finalize();
  }
}
