#include "bench/worker.h"

namespace halyard::bench {

int my_rank() {
  int rank = 0;
  must(halyard_rank(&rank));
  return rank;
}

int job_size() {
  int ranks = 0;
  must(halyard_size(&ranks));
  return ranks;
}

int host_of(int rank) {
  int host = 0;
  must(halyard_host_of(rank, &host));
  return host;
}

int host_count() {
  int last = 0;
  for (int rank = job_size() - 1; rank >= 0; --rank) last = std::max(last, host_of(rank));
  return last + 1;
}

uint64_t counter(const char* name) {
  uint64_t value = 0;
  must(halyard_counter(name, &value));
  return value;
}

Duration cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

void compute_for(Duration span) {
  const Duration enough = cpu_time(CLOCK_THREAD_CPUTIME_ID) + span;
  // The wall clock is the cheaper to read, and never runs slower than this thread's.
  for (Duration left = span; left > Duration::zero(); left = enough - cpu_time(CLOCK_THREAD_CPUTIME_ID))
    for (const Time until = now() + left; now() < until;) continue;
}

}  // namespace halyard::bench
