/* Steps write by place in an added file, whose sync fails once with the errno in the first argument, as Linux reports a
 * failed write-back once. It goes on after each failed save, and prints the steps of those that succeed. */
#include <errno.h>
#include <fcntl.h>
#include <halyard.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_int next_error;

__attribute__((visibility("default"))) int fdatasync(int descriptor) {
  errno = atomic_exchange(&next_error, 0);
  return errno != 0 ? -1 : (int)syscall(SYS_fdatasync, descriptor);
}

int main(int count, char** words) {
  uint64_t step, state = 0;
  halyard_checkpoint checkpoint;
  const int file = open("placed", O_RDWR | O_CREAT, 0600);
  if (count != 2 || halyard_init_resilient(NULL) || halyard_file_add("placed", NULL, NULL) ||
      halyard_checkpoint_create(HALYARD_WORLD, NULL, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state) ||
      halyard_checkpoint_restore(checkpoint, &step) != HALYARD_NO_CHECKPOINT)
    return 2;
  for (step = 1; step < 5; step++) {
    if (pwrite(file, "x", 1, (off_t)step) != 1) return 2;
    if (step == 2) next_error = atoi(words[1]);
    const halyard_status status = halyard_checkpoint_save(checkpoint, step);
    if (!halyard_checkpoint_wait(checkpoint) && !status) printf("%d\n", (int)step);
  }
  return halyard_finalize() != HALYARD_OK;
}
