/* A program that has fork handlers before it opens the library, whose path is LIBRARY. */
#include <dlfcn.h>
#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>

static int children;
static void count_child(void) { ++children; }

int main(void) {
  pthread_atfork(NULL, NULL, count_child);
  void* library = dlopen(LIBRARY, RTLD_NOW);
  if (!library) return 2;
  ((void (*)(void))dlsym(library, "shmem_init"))();
  if (fork() == 0) _exit(children - 1);
  int status = 0;
  wait(&status);
  ((void (*)(void))dlsym(library, "shmem_finalize"))();
  return status == 0 ? 0 : 2;
}
