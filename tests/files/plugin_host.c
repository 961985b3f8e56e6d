// In each step, rank 0's threads load a library that appends to files, and unload it. Rank 1 dies once.
#include <dlfcn.h>
#include <halyard.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>

enum { kThreads = 3 };

// The thread sanitizer does not see the loader's own.
static pthread_mutex_t loader = PTHREAD_MUTEX_INITIALIZER;

static void* load(void* path) {
  pthread_mutex_lock(&loader);
  void* const library = dlopen(path, RTLD_NOW);
  if (!library) abort();
  void (*append)(const char*) = NULL;
  *(void**)&append = dlsym(library, "append");
  pthread_mutex_unlock(&loader);
  append("calls");
  pthread_mutex_lock(&loader);
  if (dlclose(library)) abort();
  pthread_mutex_unlock(&loader);
  return NULL;
}

int main(int count, char** words) {
  int rank = 0;
  uint32_t incarnation = 0;
  uint64_t state = 0, step = 0;
  halyard_checkpoint checkpoint = NULL;
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 10};
  if (count != 2 || halyard_init_resilient(NULL) || halyard_rank(&rank) || halyard_incarnation(&incarnation) ||
      halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state))
    return 2;
  halyard_status status = HALYARD_OK;
  while (halyard_checkpoint_loop(checkpoint, &status, &step))
    for (; step < 30 && !status; step++) {
      status = halyard_checkpoint_step(checkpoint, step);
      if (!status) status = halyard_checkpoint_wait(checkpoint);
      if (rank == 0) {
        pthread_t threads[kThreads];
        for (int each = 0; each < kThreads; each++)
          if (pthread_create(&threads[each], NULL, load, words[1])) abort();
        for (int each = 0; each < kThreads; each++) pthread_join(threads[each], NULL);
      }
      if (!status) status = halyard_barrier(HALYARD_WORLD);
      if (rank == 1 && incarnation == 0 && step == 25) raise(SIGKILL);
    }
  return status || halyard_finalize();
}
