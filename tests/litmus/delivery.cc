// Arrival, Once, Release and Progress.
#include <algorithm>
#include <thread>
#include <vector>

#include "litmus/litmus.h"

namespace litmus {
namespace {

Strip source;

void send(Strip& target, uint64_t fill, uint64_t& word, uint64_t value, halyard_signal_op op, int to) {
  source.fill(fill);
  must(halyard_put_signal(kContext, &target, &source, sizeof source, &word, value, op, to));
  source.fill(0);  // a blocking put has let go of its source, even if it must be sent again
}

}  // namespace

LITMUS(arrival) {
  never(
      [](uint64_t round) {
        static Strip& strip = symmetric<Strip>();
        static uint64_t& arrived = symmetric<uint64_t>();
        if (rank == 0) send(strip, round, arrived, round, HALYARD_SIGNAL_SET, 1);
        if (rank != 1) return false;
        await(arrived, round);
        return !is_all(strip, round);
      },
      60);
}

// Each put adds its own bit, so that every sum says which puts it counts.
LITMUS(arrival_of_a_sum) {
  never(
      [](uint64_t round) {
        constexpr int kPuts = 4;
        static auto& strips = symmetric<std::array<Strip, kPuts>>();
        static uint64_t& sum = symmetric<uint64_t>();
        if (rank < 2) {
          for (int i = rank; i < kPuts; i += 2) send(strips[i], round, sum, 1U << i, HALYARD_SIGNAL_ADD, 2);
          return false;
        }
        for (uint64_t seen = 0; seen != (1U << kPuts) - 1;) {
          must(halyard_wait(&sum, HALYARD_NE, seen, nullptr, &seen));
          for (int i = 0; i < kPuts; ++i) {
            if (seen >> i & 1 && !is_all(strips[i], round)) return true;
          }
        }
        put(sum, 0, rank);
        return false;
      },
      20);
}

// Rank 0 reaches its own word directly and the others by their paths. A signal of zero bytes is an add like any other.
LITMUS(once) {
  constexpr uint64_t kEach = 1000;
  uint64_t& word = symmetric<uint64_t>();
  auto& drawn = symmetric<std::array<uint64_t, 3 * kEach>>();
  std::vector<uint64_t> fetched(kEach);
  constexpr uint64_t kOneSignal = uint64_t{1} << 32;
  for (uint64_t& old : fetched) {
    must(halyard_put_signal(kContext, nullptr, nullptr, 0, &word, kOneSignal, HALYARD_SIGNAL_ADD, 0));
    must(halyard_atomic_nbi(kContext, HALYARD_ATOMIC_ADD, &word, sizeof word, 1, 0, &old, 0));
  }
  must(halyard_quiet(kContext));
  for (const uint64_t old : fetched) {
    must(halyard_atomic(kContext, HALYARD_ATOMIC_ADD, &drawn.at(old % kOneSignal), sizeof word, 1, 0, nullptr, 1));
  }
  barrier();
  require(get(word, 0) == 3 * kEach * (kOneSignal + 1));
  require(rank != 1 || is_all(drawn, 1));
}

// The target wipes the strip as soon as it may, and a late copy would show.
template <bool kByQuiet>
bool is_written_again(uint64_t round) {
  static Strip& strip = symmetric<Strip>();
  static uint64_t& arrived = symmetric<uint64_t>();
  if (rank == 0 && kByQuiet) {
    source.fill(round);
    must(halyard_put_nbi(kContext, &strip, &source, sizeof source, 1));
    must(halyard_quiet(kContext));
    signal(arrived, round, 1);
  }
  if (rank == 0 && !kByQuiet) send(strip, round, arrived, round, HALYARD_SIGNAL_SET, 1);
  if (rank != 1) return false;
  await(arrived, round);
  strip.fill(0);
  std::this_thread::sleep_for(5ms);
  return !is_all(strip, 0);
}

LITMUS(nothing_after_the_signal) { never(is_written_again<false>, 40); }
LITMUS(nothing_after_quiet) { never(is_written_again<true>, 40); }

// Rank 1 reads the strip and says so with a bare signal, upon which rank 0 overwrites it. Rank 1 also says so of a
// plain store of its own, which rank 0 then fetches.
LITMUS(release) {
  constexpr uint64_t kRounds = 60;
  Strip& strip = symmetric<Strip>();
  auto& [arrived, finished, note] = symmetric<std::array<uint64_t, 3>>();
  for (uint64_t round = 1; round <= kRounds && rank == 0; ++round) {
    send(strip, round, arrived, round, HALYARD_SIGNAL_SET, 1);
    await(finished, round);
    require(get(note, 1) == round);
  }
  for (uint64_t round = 1; round <= kRounds && rank == 1; ++round) {
    await(arrived, round);
    require(std::ranges::count(strip, round) == std::ssize(strip));
    note = round;
    signal(finished, round, 0);
  }
}

// Rank 1 makes no call until rank 0 has put, quieted, fetched and signalled.
LITMUS(progress) {
  Strip& strip = symmetric<Strip>();
  auto& [arrived, done] = symmetric<std::array<uint64_t, 2>>();
  if (rank == 0) {
    send(strip, 7, arrived, 1, HALYARD_SIGNAL_SET, 1);
    must(halyard_quiet(kContext));
    require(get(strip.back(), 1) == 7);
    signal(done, 1, 1);
  }
  if (rank == 1) {
    const auto deadline = Clock::now() + 60s;
    while (peek(done) == 0) require(Clock::now() < deadline);
    require(peek(arrived) == 1 && is_all(strip, 7));
  }
}

}  // namespace litmus
