// Scope and Fence. Each program runs with what orders it, where its outcome is forbidden, and without.
#include "litmus/litmus.h"

namespace litmus {
namespace {

enum class Between { kNothing, kFence, kQuiet };

template <Between kBetween>
void order() {
  if (kBetween == Between::kFence) must(halyard_fence(kContext));
  if (kBetween == Between::kQuiet) must(halyard_quiet(kContext));
}

// One in the heap and one registered, since on one host the first is stored directly and the second travels.
std::array<uint64_t*, 2> two_words() {
  auto* registered = new uint64_t{};
  must(halyard_register(registered, sizeof *registered));
  return {&symmetric<uint64_t>(), registered};
}

// Rank 0 writes data and then a flag to rank 1. Does rank 1 see the flag without the data? The rounds go through each
// kind of operation and of memory.
template <Between kBetween>
bool flag_passes_data(uint64_t round) {
  static const auto data_words = two_words(), flags = two_words();
  static uint64_t source;
  uint64_t& data = *data_words[round % 2];
  uint64_t& flag = *flags[round / 2 % 2];
  const auto write = [&](uint64_t& word, uint64_t kind) {
    if (kind == 0) must(halyard_put_nbi(kContext, &word, &source, sizeof word, 1));
    if (kind == 1) signal(word, round, 1);
    if (kind == 2) must(halyard_atomic(kContext, HALYARD_ATOMIC_SET, &word, sizeof word, round, 0, nullptr, 1));
  };
  if (rank == 0) {
    source = round;
    write(data, round / 4 % 3);
    order<kBetween>();
    write(flag, round / 12 % 3);
  }
  if (rank != 1) return false;
  await(flag, round);
  return peek(data) != round;
}

// Rank 0 puts, and then puts with a signal. Does the signal come before the first put?
bool signal_passes_another_put(uint64_t round) {
  static auto& words = symmetric<std::array<uint64_t, 3>>();
  auto& [other, own, arrived] = words;
  if (rank == 0) {
    put(other, round, 1);
    must(halyard_put_signal(kContext, &own, &round, sizeof own, &arrived, round, HALYARD_SIGNAL_SET, 1));
  }
  if (rank != 1) return false;
  await(arrived, round);
  require(peek(own) == round);
  return peek(other) != round;
}

// Rank 0 sets one word twice. Is the first value the one that stays?
template <Between kBetween>
bool set_goes_backwards(uint64_t round) {
  static uint64_t& word = symmetric<uint64_t>();
  if (rank != 0) return false;
  signal(word, 2 * round, 1);
  order<kBetween>();
  signal(word, 2 * round + 1, 1);
  must(halyard_quiet(kContext));
  return get(word, 1) == 2 * round;
}

// Rank 0 puts to rank 1, and tells rank 2. Does rank 2 fetch the old value from rank 1?
template <Between kBetween>
bool third_party_reads_old(uint64_t round) {
  static auto& words = symmetric<std::array<uint64_t, 2>>();
  auto& [data, told] = words;
  if (rank == 0) {
    put(data, round, 1);
    order<kBetween>();
    signal(told, round, 2);
  }
  if (rank != 2) return false;
  await(told, round);
  return get(data, 1) != round;
}

// Rank 0 puts on one context, and quiets only another before it signals.
bool quiet_leaves_another_context(uint64_t round) {
  static auto& words = symmetric<std::array<uint64_t, 2>>();
  auto& [data, told] = words;
  if (rank == 0) {
    halyard_context other = nullptr;
    must(halyard_context_create(&other));
    must(halyard_put(other, &data, &round, sizeof data, 1));
    must(halyard_quiet(kContext));
    signal(told, round, 1);
    must(halyard_context_destroy(other));
  }
  if (rank != 1) return false;
  await(told, round);
  return peek(data) != round;
}

// Ranks 0 and 1 each send rank 2 a strip for each of two steps. Rank 0 is a step ahead, as a neighbour may be, and rank
// 1 is slow. Does rank 2 take step 0 for complete without rank 1's strip?
template <size_t kCounters>
bool step_ends_early(uint64_t round) {
  struct Inbox {
    uint64_t strips[2][2];  // by step and sender
    uint64_t counters[2];
    uint64_t looked;
  };
  static Inbox& inbox = symmetric<Inbox>();
  const uint64_t before = (round - 1) * 4 / kCounters;
  if (rank == 1) await(inbox.looked, round);
  for (size_t step = 0; step < 2 && rank < 2; ++step) {
    must(halyard_put_signal(kContext, &inbox.strips[step][rank], &round, sizeof round,
                            &inbox.counters[step % kCounters], 1, HALYARD_SIGNAL_ADD, 2));
  }
  if (rank != 2) return false;

  // Both of rank 0's strips are counted, and rank 1 has sent nothing yet.
  for (size_t step = 0; step < 2; ++step) await(inbox.counters[step % kCounters], before + 2 / kCounters);
  const bool looks_complete = peek(inbox.counters[0]) >= before + 2;
  signal(inbox.looked, round, 1);
  return looks_complete;
}

}  // namespace

LITMUS(fence) { never(flag_passes_data<Between::kFence>, 216); }
LITMUS(quiet_orders) { never(flag_passes_data<Between::kQuiet>, 72); }
LITMUS(fenced_sets) { never(set_goes_backwards<Between::kFence>, 100); }
LITMUS(quiet_reaches_third_parties) { never(third_party_reads_old<Between::kQuiet>, 150); }
LITMUS(alternating_counters) { never(step_ends_early<2>, 10); }

LITMUS(allowed_puts_pass_each_other) { sometimes(flag_passes_data<Between::kNothing>); }
LITMUS(allowed_signal_passes_another_put) { sometimes(signal_passes_another_put); }
LITMUS(allowed_set_goes_backwards) { sometimes(set_goes_backwards<Between::kNothing>); }
LITMUS(allowed_fence_misses_third_parties) { sometimes(third_party_reads_old<Between::kFence>); }
LITMUS(allowed_quiet_misses_other_contexts) { sometimes(quiet_leaves_another_context); }
LITMUS(allowed_one_counter_ends_a_step_early) { sometimes(step_ends_early<1>); }

}  // namespace litmus
