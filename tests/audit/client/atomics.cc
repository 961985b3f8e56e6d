#include "atomics.h"

namespace audit {
namespace {

// A narrow fetch must leave the other half of its place alone.
constexpr uint64_t kUnfetched = 0xa5a5a5a5a5a5a5a5;

uint64_t apply(halyard_atomic_op op, uint64_t word, uint64_t operand, uint64_t expected) {
  const uint64_t swapped = word == expected ? operand : word;
  return std::array{operand, word + operand, word & operand, word | operand, word ^ operand, swapped, word}[op];
}

// Its low half counts. In its high half each of the first members has a bit, which only that member changes.
template <typename Word>
void contend_for(const Team& team, Recorder& recorder, Word& word, int rank) {
  constexpr int kHalf = sizeof(Word) * 4;
  const auto update = [&](halyard_atomic_op op, Word operand, Word expected = 0) {
    Word old = 0;
    must(halyard_atomic(team.side, op, &word, sizeof word, operand, expected, &old, rank));
    return old;
  };
  const Word bit = team.me < kHalf ? Word{1} << (kHalf + team.me) : 0;
  recorder.expect(Promise::Atomics, update(HALYARD_ATOMIC_OR, bit) & bit, 0, "a bit, before its or");
  must(halyard_atomic(HALYARD_DEFAULT_CONTEXT, HALYARD_ATOMIC_ADD, &word, sizeof word, 1, 0, nullptr, rank));
  recorder.expect(Promise::Atomics, update(HALYARD_ATOMIC_AND, ~bit) & bit, bit, "a bit, before its and");
  for (Word guess = 0, old = 0; (old = update(HALYARD_ATOMIC_COMPARE_SWAP, guess + 1, guess)) != guess;) guess = old;
  recorder.expect(Promise::Atomics, update(HALYARD_ATOMIC_XOR, bit) & bit, 0, "a bit, before its xor");
  recorder.expect(Promise::Atomics, update(HALYARD_ATOMIC_XOR, bit) & bit, bit, "a bit, after its xor");
}

}  // namespace

void chain_atomics(const Team& team, Recorder& recorder, uint64_t key, std::span<uint64_t> fetched) {
  const int rank = team.ranks[key % team.size()];
  AtomicWords &atomic_words = team.my_area().atomic_words, model{}, found{};
  must(halyard_get(team.side, &model, &atomic_words, sizeof model, rank));
  std::vector<uint64_t> expected;
  for (uint64_t& place : fetched) {
    key = mix(key);
    const bool narrow = key % 2 == 0, fetches = mix(key, 1) % 4 != 0;
    const size_t which = mix(key, 2) % 2;
    const auto op = static_cast<halyard_atomic_op>(mix(key, 3) % (HALYARD_ATOMIC_READ + 1));
    const uint64_t mask = narrow ? UINT32_MAX : UINT64_MAX, old = narrow ? model.narrow[which] : model.wide;
    const uint64_t operand = mix(key, 4) & mask, guess = (old ^ (mix(key, 5) % 2) << mix(key, 6) % 64) & mask;
    void* word = narrow ? static_cast<void*>(&atomic_words.narrow[which]) : &atomic_words.wide;
    place = kUnfetched;
    expected.push_back(fetches ? (kUnfetched & ~mask) | old : kUnfetched);
    must((mix(key, 7) % 4 == 0 ? halyard_atomic : halyard_atomic_nbi)(team.side, op, word, narrow ? 4 : 8, operand,
                                                                      guess, fetches ? &place : nullptr, rank));
    must(halyard_fence(team.side));
    if (narrow)
      model.narrow[which] = apply(op, old, operand, guess);
    else
      model.wide = apply(op, old, operand, guess);
  }
  must(halyard_quiet(team.side));
  for (size_t i = 0; i < fetched.size(); ++i)
    recorder.expect(Promise::Atomics, fetched[i], expected[i], "what an atomic fetched");
  must(halyard_get(team.side, &found, &atomic_words, sizeof found, rank));
  recorder.expect(Promise::Atomics, digest(&found, sizeof found), digest(&model, sizeof model), "what a chain left");
}

void contend(const Team& team, Recorder& recorder, uint64_t key) {
  const int member = static_cast<int>(key % team.size()), rank = team.ranks[member];
  AtomicWords& words = team.shared->contested;
  team.signal(member, words.wide, 1, HALYARD_SIGNAL_ADD);
  contend_for(team, recorder, words.wide, rank);
  contend_for(team, recorder, words.narrow[0], rank);
  // Each token that is swapped in is swapped out once, or is left.
  const uint32_t token = mix(key, team.me);
  uint32_t old = 0;
  must(halyard_atomic(team.side, HALYARD_ATOMIC_SET, &words.narrow[1], 4, token, 0, &old, rank));
  recorder.sent(Promise::Atomics, token - old);
}

void settle_contest(const Team& team, Recorder& recorder, uint64_t key) {
  if (team.me != static_cast<int>(key % team.size())) return;
  AtomicWords& words = team.shared->contested;
  recorder.expect(Promise::Atomics, words.wide, 3 * team.size(), "a count by signals, adds and swaps");
  recorder.expect(Promise::Atomics, words.narrow[0], 2 * team.size(), "a count by adds and swaps");
  recorder.got(Promise::Atomics, words.narrow[1], words.narrow[1], "the last token");
  words = {};
}

}  // namespace audit
