// halyard bench overtake: does a small put wait for a large one that was issued before it?
#include "bench/benchmarks.h"
#include "bench/strip.h"
#include "bench/worker.h"

namespace halyard::bench {
namespace {

enum Size { kSmall, kLarge };

// The target answers each put as it arrives, so that both times can be read from the sender's clock.
class Race {
 public:
  explicit Race(size_t bytes)
      : inbox_{allocate<std::byte>(8), allocate<std::byte>(bytes)}, signals_(allocate<uint64_t>(2)) {}

  std::array<Duration, 2> send(uint64_t round, int target) {
    for (const Size size : {kSmall, kLarge}) fill(inbox_[size], mix(round, size));
    must(halyard_sync(HALYARD_WORLD));
    const Time began = now();
    for (const Size size : {kLarge, kSmall}) signal(size, inbox_[size].size(), round, target);
    std::array<Duration, 2> took{};
    on_each_arrival(round, [&](Size size) { took[size] = now() - began; });
    must(halyard_quiet(HALYARD_DEFAULT_CONTEXT));
    return took;
  }

  // Returns the number of wrong bytes.
  uint64_t answer(uint64_t round) {
    must(halyard_sync(HALYARD_WORLD));
    on_each_arrival(round, [&](Size size) { signal(size, 0, round, 0); });
    return count_wrong(inbox_[kLarge], mix(round, kLarge)) + count_wrong(inbox_[kSmall], mix(round, kSmall));
  }

 private:
  void signal(Size size, size_t bytes, uint64_t round, int rank) {
    must(halyard_put_signal_nbi(HALYARD_DEFAULT_CONTEXT, inbox_[size].data(), inbox_[size].data(), bytes,
                                &signals_[size], round, HALYARD_SIGNAL_SET, rank));
  }

  void on_each_arrival(uint64_t round, auto arrived) {
    const std::array<halyard_condition, 2> both{{{&signals_[kSmall], round, HALYARD_EQ, HALYARD_WORD_U64},
                                                 {&signals_[kLarge], round, HALYARD_EQ, HALYARD_WORD_U64}}};
    size_t first = 0;
    must(halyard_wait_any(both.data(), both.size(), nullptr, &first));
    arrived(static_cast<Size>(first));
    must(halyard_wait_all(both.data(), both.size(), nullptr));
    arrived(static_cast<Size>(1 - first));
  }

  std::array<std::span<std::byte>, 2> inbox_;  // the sender's serve as its sources
  std::span<uint64_t> signals_;
};

}  // namespace

Json run_overtake(const OvertakeOptions& options) {
  const int rank = my_rank(), target = job_size() - 1;
  Race race(options.bytes);
  Histogram small, large;
  uint64_t wrong = 0;
  double worst_ratio = 0;
  for (uint64_t round = 1; round <= options.rounds + 1; ++round) {
    if (rank == target) {
      wrong += race.answer(round);
    } else if (rank != 0) {
      must(halyard_sync(HALYARD_WORLD));
    } else if (const auto took = race.send(round, target); round > 1) {  // the first opens paths and touches pages
      small.add(took[kSmall]);
      large.add(took[kLarge]);
      kMax(worst_ratio, in_seconds(took[kSmall]) / in_seconds(took[kLarge]));
    }
  }
  wrong = reduced(wrong, kSum);
  if (rank != 0) return {{"wrong", wrong}};

  const double ratio = in_seconds(small.percentile(0.5)) / in_seconds(large.percentile(0.5));
  say(fmt::format("8 bytes issued behind {}, timed until each is answered: {}", readable_bytes(options.bytes),
                  describe_job()));
  say_row("small put", "{}", readable(small));
  say_row("large put", "{}", readable(large));
  say_row("small / large", "{:.3f} at the median, {:.3f} at worst", ratio, worst_ratio);
  say_row("wrong bytes", "{}", wrong);
  return {{"bytes", options.bytes},
          {"small", to_json(small)},
          {"large", to_json(large)},
          {"ratio", rounded(ratio, 4)},
          {"worst_ratio", rounded(worst_ratio, 4)},
          {"wrong", wrong}};
}

}  // namespace halyard::bench
