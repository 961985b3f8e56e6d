/* PE 0 makes one kind of transfer over and over, while PE 1 waits in a barrier. It builds with any OpenSHMEM. */
#include <pthread.h>

#include "common.h"

enum { kWords = 8192, kMostThreads = 4, kBurst = 64 };

static long* remote; /* 2 * kWords of them, and each holds its index */
static long local[kWords];

static void strided_get(void) { shmem_long_iget(local, remote, 1, 2, kWords, 1); }
static void strided_put(void) { shmem_long_iput(remote, local, 2, 1, kWords, 1), shmem_quiet(); }
static void put_and_quiet(void) { shmem_long_p(remote + 1, 1, 1), shmem_quiet(); }
static void fetch_add(void) { require(shmem_long_atomic_fetch_add(remote + 3, 0, 1) == 3, "an atomic is wrong"); }

static void time_call(const char* name, void (*call)(void)) {
  long calls = 0;
  call();
  const double began = seconds();
  for (long batch = 1; seconds() - began < 0.1; calls += batch, batch *= 2)
    for (long count = 0; count < batch; ++count) call();
  report("transfers", name, (seconds() - began) / (double)calls * 1e6, "us");
}

struct Writer {
  pthread_t thread;
  long first; /* of its words */
  double puts_a_second;
};

/* The order of the words keeps the puts from being merged. */
static void* put_in_bursts(void* argument) {
  struct Writer* writer = argument;
  shmem_ctx_t context;
  require(shmem_ctx_create(SHMEM_CTX_PRIVATE, &context) == 0, "there is no context");
  long puts = 0;
  const double began = seconds();
  for (; seconds() - began < 0.2; puts += kBurst) {
    for (long count = 0; count < kBurst; ++count) {
      const long index = writer->first + count * count % 61;
      shmem_ctx_long_p(context, remote + index, index, 1);
    }
    shmem_ctx_quiet(context);
  }
  writer->puts_a_second = (double)puts / (seconds() - began);
  shmem_ctx_destroy(context);
  return NULL;
}

static void time_threads(const char* name, int threads) {
  struct Writer writers[kMostThreads];
  double rate = 0;
  for (int index = 0; index < threads; ++index) {
    writers[index].first = index * 1024;
    pthread_create(&writers[index].thread, NULL, put_in_bursts, &writers[index]);
  }
  for (int index = 0; index < threads; ++index) {
    pthread_join(writers[index].thread, NULL);
    rate += writers[index].puts_a_second;
  }
  report("transfers", name, 1e6 / rate, "us");
}

int main(void) {
  int level = 0;
  shmem_init_thread(SHMEM_THREAD_MULTIPLE, &level);
  remote = shmem_malloc(2 * kWords * sizeof *remote);
  for (long index = 0; index < 2 * kWords; ++index) remote[index] = index;
  shmem_barrier_all();
  if (shmem_my_pe() == 0) {
    time_call("strided-get", strided_get);
    for (long index = 0; index < kWords; ++index) require(local[index] == 2 * index, "a strided get is wrong");
    time_call("strided-put", strided_put);
    time_call("put-and-quiet", put_and_quiet);
    time_call("fetch-add", fetch_add);
    time_threads("one-thread", 1);
    time_threads("four-threads", kMostThreads);
  }
  shmem_barrier_all();
  for (long index = 0; index < 2 * kWords; ++index) require(remote[index] == index, "a put is wrong");
  shmem_finalize();
}
