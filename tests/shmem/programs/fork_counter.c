/* A library whose fork handler changes a variable that the program names too, and which so lies among the program's. */
#include <pthread.h>
#include <stddef.h>

__attribute__((visibility("default"))) int forks_seen;

static void count(void) { ++forks_seen; }

__attribute__((constructor)) static void start(void) { pthread_atfork(NULL, NULL, count); }
