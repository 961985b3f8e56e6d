/* usage: dies_in_init MICROSECONDS
 * Rank 5 is killed that long after its failure detector has started. The others print any error of halyard_init. */
#include <glob.h>
#include <halyard.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int has_detector(void) {
  glob_t threads;
  int found = 0;
  glob("/proc/self/task/*/comm", 0, NULL, &threads);
  for (size_t each = 0; each < threads.gl_pathc; ++each) {
    char name[32];
    FILE* file = fopen(threads.gl_pathv[each], "r");
    found |= file && fgets(name, sizeof name, file) && strstr(name, "halyard-detect");
    if (file) fclose(file);
  }
  globfree(&threads);
  return found;
}

static void* die(void* delay) {
  while (!has_detector()) usleep(50);
  usleep(atoi(delay));
  raise(SIGKILL);
  return NULL;
}

int main(int count, char** arguments) {
  pthread_t killer;
  if (count != 2) return 1;
  if (strcmp(getenv("HALYARD_RANK"), "5") == 0) pthread_create(&killer, NULL, die, arguments[1]);
  if (halyard_init(NULL)) return printf("told %s\n", halyard_last_error()->message), 1;
  while (halyard_barrier(HALYARD_WORLD) == HALYARD_OK) usleep(1000);
  return 1;
}
