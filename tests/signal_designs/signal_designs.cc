// Three ways to tell a target that a put has landed, side by side. journal/receiver-applied-signal.md has the results.
// For figures, give it more time than the test does:  SECONDS_EACH=3 halyard run -n 2 -- signal_designs
#include <chrono>

#include "api/ring.h"

namespace halyard::test {
namespace {

using Clock = std::chrono::steady_clock;

enum class Design { kReceiverApplied, kRoundTripFirst, kUnordered };

// The sender fills this many slots, each with a signal of its own, and then waits to hear that they were read.
constexpr size_t kSlots = 64;

bool paths_reorder() {
  const char* impairment = getenv("HALYARD_IMPAIR");
  return impairment && std::strstr(impairment, "jitter");
}

void send(Design design, uint64_t* slot, std::span<const uint64_t> source, uint64_t* signal) {
  if (design == Design::kReceiverApplied) {
    ASSERT_OK(
        halyard_put_signal_nbi(kDefault, slot, source.data(), source.size_bytes(), signal, 1, HALYARD_SIGNAL_ADD, 1));
    return;
  }
  ASSERT_OK(halyard_put_nbi(kDefault, slot, source.data(), source.size_bytes(), 1));
  ASSERT_OK(design == Design::kRoundTripFirst ? halyard_quiet(kDefault) : HALYARD_OK);
  ASSERT_OK(halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, signal, 8, 1, 0, nullptr, 1));
}

// The unordered design is meant to race with the kernel's write, which the thread sanitizer would now and then report.
[[gnu::no_sanitize_thread, gnu::noinline]] uint64_t read_racing(const volatile uint64_t* word) { return *word; }

// Returns, on rank 1, how many signals came before their data.
uint64_t measure(const char* name, Design design, size_t bytes) {
  const char* seconds = getenv("SECONDS_EACH");
  const std::chrono::duration<double> span(seconds ? std::stod(seconds) : 0.2);
  const size_t words = bytes / 8;
  const Symmetric<uint64_t> slots(kSlots * words);
  const Symmetric<uint64_t> signals(kSlots);

  uint64_t early = 0;
  uint64_t round = 0;
  const Clock::time_point began = Clock::now();
  for (bool more = true; more;) {
    const std::vector<uint64_t> source(words, ++round);
    for (size_t slot = 0; slot < kSlots; ++slot) {
      if (my_rank() == 0) {
        send(design, &slots[slot * words], source, &signals[slot]);
      } else {
        await(&signals[slot], round);
        const uint64_t* last = &slots[(slot + 1) * words - 1];
        early += (design == Design::kUnordered ? read_racing(last) : __atomic_load_n(last, __ATOMIC_ACQUIRE)) != round;
      }
    }
    EXPECT_OK(halyard_quiet(kDefault));
    const bool yet_to_be_caught = design == Design::kUnordered && paths_reorder() && early == 0 && round < 1000;
    more = yet_to_be_caught || Clock::now() - began < span;
    EXPECT_OK(halyard_broadcast(HALYARD_WORLD, &more, sizeof more, 1));
  }

  const double puts = static_cast<double>(round * kSlots);
  if (my_rank() == 1)
    std::printf("%-18s %6zu bytes  %9.0f puts/s  %7lu early of %.0f\n", name, bytes,
                puts / std::chrono::duration<double>(Clock::now() - began).count(), early, puts);
  return early;
}

TEST(SignalDesigns, OnlyTheUnorderedOneSignalsEarly) {
  for (const size_t bytes : {64, 65'536}) {
    EXPECT_EQ(measure("receiver-applied", Design::kReceiverApplied, bytes), 0U);
    EXPECT_EQ(measure("round trip first", Design::kRoundTripFirst, bytes), 0U);
    const uint64_t early = measure("unordered", Design::kUnordered, bytes);
    if (my_rank() == 1 && paths_reorder()) {
      EXPECT_GT(early, 0U);
    }
  }
}

}  // namespace
}  // namespace halyard::test
