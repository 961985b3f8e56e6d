// Memory, waits, reductions, and calls at the wrong time.
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>
#include <thread>
#include <vector>

#include "drill.h"

namespace audit {
namespace {

constexpr halyard_context kDefault = nullptr;
constexpr uint64_t kPoison = 666;
constexpr size_t kBlockWords = 1 << 16;

// Only the free completes the puts: one into a block that stays, and one into the block that goes.
void frees(Drill& drill) {
  constexpr size_t kMost = 3 << 20;
  uint8_t* const kept = allocate<uint8_t>(kMost);
  const int right = (drill.rank + 1) % drill.size();
  for (int round = 0; round < 30; ++round) {
    const size_t bytes = 1 + drill.draw(drill.draw(2) != 0 ? kMost : 256);
    uint8_t* const freed = allocate<uint8_t>(bytes);
    drill.expect(std::ranges::count(freed, freed + bytes, 0) == std::ssize(std::span(freed, bytes)), "new memory");
    must(halyard_sync(HALYARD_WORLD));
    const Bytes source = noise(mix(round, right), bytes);
    must(halyard_put_nbi(kDefault, kept, source.data(), bytes, right));
    must(halyard_put_nbi(kDefault, freed, source.data(), bytes, right));
    must(halyard_free(freed));
    drill.expect(std::ranges::equal(noise(mix(round, drill.rank), bytes), std::span(kept, bytes)),
                 "a put before a free");
  }
}

void full_heap(Drill& drill) {
  void* memory = nullptr;
  drill.returns(halyard_alloc(size_t{1} << 45, 0, &memory), HALYARD_HEAP_FULL, "too much");
  drill.returns(halyard_alloc(SIZE_MAX, 0, &memory), HALYARD_HEAP_FULL, "all that there is");
  for (size_t alignment = 1; alignment <= size_t{1} << 30; alignment <<= 3) {
    must(halyard_alloc(1 + drill.draw(5000), alignment, &memory));
    drill.expect(reinterpret_cast<uintptr_t>(memory) % alignment == 0, "alignment");
  }
}

template <typename Real>
void nans_of(Drill& drill, halyard_datatype type) {
  for (int round = 0; round < 60; ++round) {
    const auto reduction = static_cast<halyard_reduction>(round % 3);
    std::vector<Real> values(1 + drill.draw(round % 10 == 0 ? 100000 : 40), static_cast<Real>(drill.rank));
    const size_t place = drill.draw(values.size());
    const int size = drill.size(), sum = size * (size - 1) / 2;
    if (drill.draw(2) != 0) values[place] = std::numeric_limits<Real>::infinity() * (round % 2 != 0 ? 1 : -1);
    if (drill.draw(size) == static_cast<uint64_t>(drill.rank)) values[place] = std::numeric_limits<Real>::quiet_NaN();
    must(halyard_allreduce(HALYARD_WORLD, values.data(), values.data(), values.size(), type, reduction));
    drill.expect(std::isnan(values[place]), "a NaN at one member");
    const auto others = static_cast<Real>(std::array{sum, 0, size - 1}[reduction]);
    drill.expect(std::ranges::count(values, others) == std::ssize(values) - 1, "the elements beside a NaN");
  }
}

// Rank 0 writes values about the limits of the type, each beside a word that must not be read.
template <typename Word>
void waits_on(Drill& drill, halyard_word_type type) {
  using Limits = std::numeric_limits<Word>;
  constexpr std::array<Word, 6> kValues{Limits::min(),         static_cast<Word>(-1), 0, 1,
                                        Limits::max() / 2 + 1, Limits::max()};
  Word* const words = allocate<Word>(3);
  words[0] = words[2] = 0x5555;
  for (int round = 0; round < 40; ++round) {
    const Word before = kValues[drill.draw(6)], after = kValues[drill.draw(6)], bound = kValues[drill.draw(6)];
    const auto compare = static_cast<halyard_compare>(drill.draw(6));
    const auto holds = [&](Word w) {
      return std::array{w == bound, w != bound, w > bound, w >= bound, w < bound, w <= bound}[compare];
    };
    const halyard_condition condition{&words[1], static_cast<uint64_t>(bound), compare, type};
    int met = 0;
    words[1] = before;
    must(halyard_test_all(&condition, 1, nullptr, &met));
    drill.expect((met != 0) == holds(before), "a test");
    must(halyard_barrier(HALYARD_WORLD));
    sleep_for(drill.rank == 0 && round % 8 == 0 ? 0.02 : 0);  // the others go to sleep
    for (int rank = 0; drill.rank == 0 && rank < drill.size(); ++rank)
      must(halyard_put(kDefault, &words[1], &after, sizeof after, rank));
    if (holds(after)) must(halyard_wait_all(&condition, 1, nullptr));
    drill.expect(holds(before) || !holds(after) || words[1] == after, "a wait");
    must(halyard_barrier(HALYARD_WORLD));
  }
}

void words(Drill& drill) {
  waits_on<uint64_t>(drill, HALYARD_WORD_U64), waits_on<int64_t>(drill, HALYARD_WORD_I64);
  waits_on<uint32_t>(drill, HALYARD_WORD_U32), waits_on<int32_t>(drill, HALYARD_WORD_I32);
  waits_on<uint16_t>(drill, HALYARD_WORD_U16), waits_on<int16_t>(drill, HALYARD_WORD_I16);
}

// Each thread has a group of all ranks, a context, and a counter at rank 0.
void threads(Drill& drill) {
  constexpr int kThreads = 4, kRounds = 60;
  uint64_t* const counters = allocate<uint64_t>(kThreads);
  std::vector<int> ranks(drill.size());
  std::ranges::generate(ranks, [next = 0]() mutable { return next++; });
  std::array<uint64_t, kThreads> right{};
  const auto work = [&](int thread) {
    halyard_group group{};
    halyard_context context{};
    must(halyard_group_create(ranks.data(), ranks.size(), thread, &group));
    must(halyard_context_create(&context));
    for (uint64_t round = 1; round <= kRounds; ++round) {
      uint64_t sum = mix(thread, round), count = 0;
      must(halyard_atomic_nbi(context, HALYARD_ATOMIC_ADD, &counters[thread], 8, 1, 0, nullptr, 0));
      must(halyard_quiet(context));
      must(halyard_allreduce(group, &sum, &sum, 1, HALYARD_UINT64, HALYARD_SUM));
      must(halyard_get(context, &count, &counters[thread], 8, 0));
      must(halyard_sync(group));
      right[thread] += sum == mix(thread, round) * ranks.size() && count == round * ranks.size();
    }
    must(halyard_context_destroy(context));
    must(halyard_group_destroy(group));
  };
  std::vector<std::jthread> workers;
  for (int thread = 0; thread < kThreads; ++thread) {
    workers.emplace_back([&, thread] {
      try {
        work(thread);
      } catch (const CallFailed&) {
        give_up(drill.recorder);
      }
    });
  }
  workers.clear();
  for (const uint64_t rounds : right) drill.expect(rounds == kRounds, "a thread's sums and counts");
}

// One member leaves out a call, or makes it with a wrong argument, and all go on. What succeeds must be of its own
// turn.
void left_out(Drill& drill, bool is_refused) {
  const int size = drill.size();
  std::vector<int> everyone(size);
  std::iota(everyone.begin(), everyone.end(), 0);
  for (int round = 0; round < 12; ++round) {
    halyard_group group{};
    must(halyard_group_create(everyone.data(), everyone.size(), 0, &group));
    const bool is_odd = drill.draw(size) == static_cast<uint64_t>(drill.rank);
    const uint64_t odd_turn = drill.draw(3);
    for (uint64_t turn = 0, kind = 0; turn < 8; ++turn) {
      kind = turn == odd_turn + 1 && !is_refused ? (kind + 1) % 3 : drill.draw(3);  // or nobody could tell
      const bool errs = is_odd && turn == odd_turn;
      if (errs && !is_refused) continue;
      const uint64_t mine = mix(round, turn) / size;
      std::vector<uint64_t> found(size, mine);
      uint64_t* const result = errs ? nullptr : found.data();
      const halyard_status status = kind == 0 ? halyard_broadcast(group, result, 8, round % size)
                                    : kind == 1
                                        ? halyard_allgather(group, &mine, result, 8)
                                        : halyard_allreduce(group, &mine, result, 1, HALYARD_UINT64, HALYARD_SUM);
      drill.expect(status != HALYARD_OK || (found.back() == mine && found[0] == mine * (kind == 2 ? size : 1) &&
                                            std::ranges::count(found, mine) >= size - 1),
                   "another turn's data");
    }
    must(halyard_group_destroy(group));
  }
}

uint64_t own_word = 0;
uint64_t* word = &own_word;  // once `mark` has run, the last of a symmetric block

void mark(Drill& drill) {
  word = allocate<uint64_t>(kBlockWords) + kBlockWords - 1;
  must(halyard_put(kDefault, word, &drill.number, 8, (drill.rank + 1) % drill.size()));
  must(halyard_barrier(HALYARD_WORLD));
}

// One call of each family.
std::vector<std::pair<const char*, halyard_status>> calls_of_every_kind() {
  int number = 0;
  uint64_t one = 1;
  void* memory = nullptr;
  halyard_group group{};
  halyard_context context{};
  halyard_halo halo{};
  halyard_grid grid{};
  halyard_checkpoint checkpoint{};
  auto rod = sized<halyard_grid_options>();
  rod.dimensions = 1, rod.cells[0] = 100;
  return {{"rank", halyard_rank(&number)},
          {"alloc", halyard_alloc(8, 0, &memory)},
          {"free", halyard_free(word)},
          {"register", halyard_register(&own_word, 8)},
          {"pointer_to", halyard_pointer_to(word, 0, &memory)},
          {"put", halyard_put(kDefault, word, &one, 8, 0)},
          {"put_signal", halyard_put_signal(kDefault, nullptr, nullptr, 0, word, 1, HALYARD_SIGNAL_ADD, 1)},
          {"get", halyard_get(kDefault, &one, word, 8, 0)},
          {"atomic", halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, word, 8, 1, 0, &one, 0)},
          {"fence", halyard_fence(kDefault)},
          {"quiet", halyard_quiet(kDefault)},
          {"context", halyard_context_create(&context)},
          {"wait", halyard_wait(word, HALYARD_EQ, 12345, nullptr, nullptr)},
          {"barrier", halyard_barrier(HALYARD_WORLD)},
          {"allreduce", halyard_allreduce(HALYARD_WORLD, &one, &one, 1, HALYARD_UINT64, HALYARD_SUM)},
          {"group", halyard_group_create(&number, 1, 0, &group)},
          {"halo", halyard_halo_create(HALYARD_WORLD, nullptr, 0, &halo)},
          {"grid", halyard_grid_create(HALYARD_WORLD, &rod, &grid)},
          {"checkpoint", halyard_checkpoint_create(HALYARD_WORLD, nullptr, &checkpoint)},
          {"connect", halyard_connect(&number, 1)},
          {"rejoin", halyard_rejoin()},
          {"resign", halyard_resign()},
          {"finalize", halyard_finalize()}};
}

void not_started(Drill& drill) {
  for (const auto& [name, status] : calls_of_every_kind()) drill.returns(status, HALYARD_NOT_STARTED, name);
}

void in_a_child(Drill& drill) {
  const uint64_t before = *word;
  if (fork() == 0) not_started(drill), _exit(0);
  int status = 1;
  wait(&status);
  must(halyard_barrier(HALYARD_WORLD));
  drill.expect(status == 0 && *word == before, "the child's calls");
}

// Neither this thread's successes nor another's failures touch the error.
void last_error(Drill& drill) {
  drill.returns(halyard_put(kDefault, word, word, 8, -7), HALYARD_INVALID_ARGUMENT, "a put to no rank");
  const halyard_error* const error = halyard_last_error();
  const char* const text = error->message;
  const std::string copy = text;
  for (int round = 0; round < 20; ++round) {
    std::jthread([] { halyard_rank(nullptr); }).join();
    must(halyard_barrier(HALYARD_WORLD));
    drill.expect(error->status == HALYARD_INVALID_ARGUMENT && copy == text && copy == error->message, "the last error");
  }
}

void init_keeping(Drill&) {
  auto options = sized<halyard_init_options>();
  options.keep_memory = 1;
  must(halyard_init(&options));
}

// Another thread resigns while this one waits.
void resign_in_a_wait(Drill& drill) {
  const std::jthread other([] { sleep_for(0.2), halyard_resign(); });
  drill.returns(halyard_wait(word, HALYARD_EQ, 12345, nullptr, nullptr), HALYARD_PEER_FAILED, "the blocked wait");
  uint64_t one = 1;
  for (const int rank : {drill.rank, (drill.rank + 1) % drill.size()}) {
    drill.returns(halyard_put(kDefault, word, &one, 8, rank), HALYARD_PEER_FAILED, "a later put");
    drill.returns(halyard_get(kDefault, &one, word, 8, rank), HALYARD_PEER_FAILED, "a later get");
  }
  drill.returns(halyard_barrier(HALYARD_WORLD), HALYARD_PEER_FAILED, "a later barrier");
  const uint64_t seen = *static_cast<volatile uint64_t*>(word);
  sleep_for(0.2);
  drill.expect(*static_cast<volatile uint64_t*>(word) == seen, "a write landed after the resignation");
}

// Keeps adding to that rank's word until a call fails.
void hammer(Drill& drill) {
  for (;; sleep_for(0.0001)) {
    must(halyard_put_signal(kDefault, nullptr, nullptr, 0, word, 1 << 20, HALYARD_SIGNAL_ADD,
                            static_cast<int>(drill.number)));
  }
}

// Keeps reading that rank's word, which `poison` changes once that rank has been told of this one's failure.
void peek(Drill& drill) {
  const int rank = static_cast<int>(drill.number);
  for (std::vector<uint64_t> copy(kBlockWords); copy.back() != kPoison;)
    must(halyard_get(kDefault, copy.data(), word + 1 - kBlockWords, kBlockWords * 8, rank));
  drill.expect(false, "a failed process read what was written after the verdict");
}

// The frames are being damaged, so any call may fail or hang. The bytes about a region must stay as they are.
void flood(Drill& drill) {
  constexpr size_t kThird = 1 << 13;
  static std::array<uint64_t, 3 * kThird> region, replies;
  must(halyard_register(&region[kThird], kThird * 8));
  for (const int step : {1, 2}) {
    std::thread([target = (drill.rank + 2 * step) % drill.size()] {
      const Bytes source = noise(0, 512);
      for (uint64_t turn = 0;; sleep_for(0.0002)) {
        const size_t place = kThird + mix(++turn) % (kThird - 64), bytes = 1 + mix(turn, 1) % 512;
        if (turn % 3 == 0)
          halyard_put_signal(kDefault, &region[place], source.data(), bytes, &region[2 * kThird - 1], 1,
                             HALYARD_SIGNAL_ADD, target);
        if (turn % 3 == 1) halyard_get_nbi(kDefault, &replies[place], &region[place], bytes, target);
        if (turn % 3 == 2)
          halyard_atomic_nbi(kDefault, HALYARD_ATOMIC_ADD, &region[place], 8, 1, 0, &replies[place], target);
      }
    }).detach();
  }
  drill.recorder.note("calling", R"("word":"flooding")");
  sleep_for(static_cast<double>(drill.number));
  for (const auto& words : {std::span(region), std::span(replies)}) {
    for (const auto& margin : {words.first(kThird), words.last(kThird)})
      drill.expect(std::ranges::count(margin, 0) == kThird, "a write outside the region and the requests");
  }
}

const bool added = add_drills({
    {"frees", frees},
    {"full_heap", full_heap},
    {"nans", [](Drill& drill) { nans_of<float>(drill, HALYARD_FLOAT), nans_of<double>(drill, HALYARD_DOUBLE); }},
    {"words", words},
    {"threads", threads},
    {"skipped", [](Drill& drill) { left_out(drill, false); }},
    {"refused", [](Drill& drill) { left_out(drill, true); }},
    {"mark", mark},
    {"marked", [](Drill& drill) { drill.value = *word; }},
    {"not_started", not_started},
    {"in_a_child", in_a_child},
    {"last_error", last_error},
    {"init_keeping", init_keeping},
    {"resilient", [](Drill&) { must(halyard_init_resilient(nullptr)); }},
    {"resign_in_a_wait", resign_in_a_wait},
    {"hammer", hammer},
    {"peek", peek},
    {"poison", [](Drill&) { *word = kPoison; }},
    {"flood", flood},
});

}  // namespace
}  // namespace audit
