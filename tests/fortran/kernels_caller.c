// Opens the kernel as Python would, saves after each of its steps, and ends as if it had been killed.
#include <dlfcn.h>
#include <halyard.h>
#include <unistd.h>

int main(void) {
  void (*write_sample)(int) = NULL;
  *(void**)&write_sample = dlsym(dlopen(KERNEL, RTLD_NOW | RTLD_LOCAL), "write_sample");
  uint64_t state = 0, first = 0;
  halyard_checkpoint checkpoint = NULL;
  if (halyard_init(NULL) || halyard_checkpoint_create(HALYARD_WORLD, NULL, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state) ||
      halyard_checkpoint_restore(checkpoint, &first) != HALYARD_NO_CHECKPOINT)
    return 2;
  if (dup(STDOUT_FILENO) < 0) return 2;  // no unit has it, so every number is tried
  for (int step = 1; step <= 5; step++) {
    write_sample(step);
    if (halyard_checkpoint_save(checkpoint, step)) return 3;
  }
  _exit(0);
}
