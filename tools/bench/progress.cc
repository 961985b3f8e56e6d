// halyard bench progress: does a quiet have to wait for its target's next call?
#include <atomic>
#include <thread>
#include <utility>

#include "bench/benchmarks.h"
#include "bench/strip.h"
#include "bench/worker.h"

namespace halyard::bench {
namespace {

// A target whose strips land only when it calls gives up after this long, and the quiet that it held up shows it.
constexpr Duration kLongestCompute = 10s;

Histogram time_quiets(std::span<std::byte> strip, uint64_t* arrived, uint64_t first, uint64_t last, int target) {
  Histogram quiets;
  for (uint64_t round = first; round <= last; ++round) {
    fill(strip, mix(round));
    std::this_thread::sleep_for(1ms);  // so that no later strip brings the acknowledgement along
    const Time began = now();
    must(halyard_put_signal_nbi(HALYARD_DEFAULT_CONTEXT, strip.data(), strip.data(), strip.size(), arrived, 1,
                                HALYARD_SIGNAL_ADD, target));
    must(halyard_quiet(HALYARD_DEFAULT_CONTEXT));
    quiets.add(now() - began);
  }
  return quiets;
}

void compute_until(uint64_t& arrived, uint64_t last) {
  const std::atomic_ref count(arrived);
  Time moved = now();
  // Relaxed, since the wait that follows is what orders the strip's bytes.
  for (uint64_t seen = 0; seen < last && now() - moved < kLongestCompute; compute_for(1ms)) {
    const uint64_t before = std::exchange(seen, count.load(std::memory_order_relaxed));
    if (seen != before) moved = now();
  }
}

}  // namespace

Json run_progress(const ProgressOptions& options) {
  const int rank = my_rank(), target = job_size() - 1;
  const auto strip = allocate<std::byte>(options.bytes);
  uint64_t& arrived = allocate<uint64_t>(1)[0];
  if (rank == 0) must(halyard_connect(&target, 1));

  enum Target { kWaits, kComputes };
  std::array<Histogram, 2> quiets;
  uint64_t wrong = 0;
  for (const Target behaviour : {kWaits, kComputes}) {
    const uint64_t first = behaviour * options.rounds + 1, last = first + options.rounds - 1;
    must(halyard_sync(HALYARD_WORLD));
    if (rank == 0) quiets[behaviour] = time_quiets(strip, &arrived, first, last, target);
    if (rank != target) continue;
    if (behaviour == kComputes) compute_until(arrived, last);
    must(halyard_wait(&arrived, HALYARD_GE, last, nullptr, nullptr));
    wrong += count_wrong(strip, mix(last));
  }
  wrong = reduced(wrong, kSum);

  if (rank == 0) {
    say(fmt::format("A put of {} and its quiet: {}", readable_bytes(options.bytes), describe_job()));
    say_row("target waits", "{}", readable(quiets[kWaits]));
    say_row("target computes", "{}", readable(quiets[kComputes]));
    say_row("wrong bytes", "{}", wrong);
  }
  return {{"bytes", options.bytes},
          {"target_waits", to_json(quiets[kWaits])},
          {"target_computes", to_json(quiets[kComputes])},
          {"wrong", wrong}};
}

}  // namespace halyard::bench
