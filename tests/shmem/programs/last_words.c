/* What PEs do last, and what must be left of it. The first argument names the case, and the second a folder to work in.
 */
#define _GNU_SOURCE
#include <halyard.h>
#include <pthread.h>
#include <shmem.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static const char* how;
static int is(const char* name) { return strcmp(how, name) == 0; }

static void slow_exit_handler(void) { sleep(2); }

static void* read_for_ever(void* unused) {
  int ends[2];
  if (pipe(ends) == 0) fgetc(fdopen(ends[0], "r"));
  return unused;
}

static int exit_globally(int me) {
  fprintf(fopen("results", "a"), "PE %d\n", me);
  pthread_t reader;
  if (is("caller-reads") && me == 0) pthread_create(&reader, NULL, read_for_ever, NULL);
  shmem_barrier_all();
  if (me == 0) {
    if (is("returned")) atexit(slow_exit_handler);
    usleep(300000);
    shmem_global_exit(0);
  }
  if (is("returned")) return 0;
  if (is("others-read")) read_for_ever(NULL);
  shmem_barrier_all();
  return 2;
}

/* A file takes the directory's place, so the save fails after its call has returned. */
static int fail_last_save(int me) {
  static char state[64];
  const halyard_checkpoint_options options = {.size = sizeof options, .directory = "saved"};
  halyard_checkpoint checkpoint;
  uint64_t step;
  if (halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", state, sizeof state) ||
      halyard_checkpoint_restore(checkpoint, &step) != HALYARD_NO_CHECKPOINT)
    return 2;
  if (me == 0 && system("rm -r saved && touch saved") != 0) return 2;
  shmem_barrier_all();
  if (halyard_checkpoint_save(checkpoint, 1)) return 2;
  shmem_finalize();
  return 0;
}

static int get_constants(int me) {
  static long variable;
  static const struct Entry { long number, *address; } constant = {7, &variable};
  static struct Entry copy;
  static int (*const in_a_library)(const char*) = puts;
  struct Entry got, truth;
  copy = constant;
  shmem_barrier_all();
  if (is("constant-in-library")) shmem_getmem(&got, &in_a_library, sizeof in_a_library, 1 - me);
  shmem_getmem(&got, &constant, sizeof got, 1 - me);
  shmem_getmem(&truth, &copy, sizeof truth, 1 - me);
  const long word = shmem_long_g((const long*)&constant + 1, 1 - me);
  shmem_finalize();
  return memcmp(&got, &truth, sizeof got) == 0 && word == (long)truth.address ? 0 : 2;
}

int main(int argc, char** argv) {
  if (argc != 3 || chdir(argv[2]) != 0) return 2;
  how = argv[1];
  is("returned") ? start_pes(0) : shmem_init();
  const int me = shmem_my_pe();
  if (is("failed-save")) return fail_last_save(me);
  if (is("constant") || is("constant-in-library")) return get_constants(me);
  return exit_globally(me);
}
