// Opens the kernel as Python would, saves after each of its steps, and ends as if it had been killed. With
// DIRECTORY a second run only resumes.
#include <dlfcn.h>
#include <halyard.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
  void (*write_sample)(int) = NULL;
  *(void**)&write_sample = dlsym(dlopen(KERNEL, RTLD_NOW | RTLD_LOCAL), "write_sample");
  uint64_t state = 0, first = 0;
  halyard_checkpoint checkpoint = NULL;
  const halyard_checkpoint_options options = {.size = sizeof options, .directory = getenv("DIRECTORY")};
  if (halyard_init(NULL) || halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state))
    return 2;
  if (halyard_checkpoint_restore(checkpoint, &first) == HALYARD_OK) return halyard_finalize();
  if (dup(STDOUT_FILENO) < 0) return 2;  // no unit has it, so every number is tried
  for (int step = 1; step <= 5; step++) {
    write_sample(step);
    if (halyard_checkpoint_save(checkpoint, step)) return 3;
  }
  _exit(halyard_checkpoint_wait(checkpoint));
}
