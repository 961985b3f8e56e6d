#include <algorithm>
#include <atomic>
#include <numeric>
#include <span>
#include <thread>

#include "../client/calls.h"
#include "../client/message_plan.h"
#include "rounds.h"

namespace audit {
namespace {

constexpr size_t kRegisteredWords = 1 << 22;

size_t wrong_words(std::span<const uint64_t> words, uint64_t first) {
  return std::ranges::count_if(words, [&](uint64_t word) { return word != first++; });
}

size_t length_of(uint64_t seed, size_t most) { return 1 + mix(seed, 1) % (mix(seed, 2) % 4 == 0 ? 64 : most); }

halyard_wait_options depending_on(const int& rank) {
  halyard_wait_options options{};
  options.size = sizeof options, options.ranks = &rank, options.rank_count = 1;
  return options;
}

}  // namespace

Rounds::Rounds(Recorder& recorder) : recorder_(recorder), registered_(kRegisteredWords + 1), source_(kRegisteredWords) {
  must(halyard_rank(&rank_));
  must(halyard_size(&size_));
  must(halyard_alloc(sizeof *heap_, 0, reinterpret_cast<void**>(&heap_)));
  must(halyard_register(registered_.data(), registered_.size() * 8));
  must(halyard_context_create(&shared_context_));
  must(halyard_context_create(&writing_context_));
  std::iota(heap_->table, heap_->table + kTableWords, mix(rank_));
}

void Rounds::reset_words() {
  std::ranges::fill(heap_->signals, 0);
  heap_->flag = heap_->answer = 0;
  must(halyard_barrier(HALYARD_WORLD));
}

// A put that fails for lack of memory is made again. It has changed nothing, or else the second must fail too.
void Rounds::put_strips(uint64_t seed, int target) {
  const double share = seed % 4 == 0 ? 0.3 : 0.002;
  for (size_t strip = 0; strip < kStrips; ++strip) {
    const size_t words = length_of(seed + strip, kStripWords);
    std::iota(source_.data(), source_.data() + words, mix(seed + strip));
    const auto put = [&] {
      return halyard_put_signal(HALYARD_DEFAULT_CONTEXT, &heap_->strips[strip * kStripWords], source_.data(), words * 8,
                                &heap_->signals[strip], 1, HALYARD_SIGNAL_ADD, target);
    };
    halyard_status status = (Shortage(share, seed + strip * 1000 + rank_), put());
    if (status == HALYARD_NO_RESOURCES) {
      recorder_.note("counted", R"("what":"puts that lacked memory","times":1)");
      status = put();
    }
    must(status);
  }
}

void Rounds::check_strips(uint64_t seed, bool is_complete) {
  size_t arrived = 0;
  for (size_t strip = 0; strip < kStrips; ++strip) {
    const uint64_t signal = std::atomic_ref(heap_->signals[strip]).load();
    recorder_.expect(Promise::Once, signal, is_complete ? 1 : std::min<uint64_t>(signal, 1), "a strip's signal");
    const std::span words(&heap_->strips[strip * kStripWords], length_of(seed + strip, kStripWords));
    if (signal != 0) recorder_.expect(Promise::Arrival, wrong_words(words, mix(seed + strip)), 0, "a strip's words");
    arrived += signal;
  }
  recorder_.note("counted", R"("what":"strips","times":%zu)", arrived);
}

void Rounds::strips_without_memory(uint64_t seed) {
  reset_words();
  try {
    put_strips(seed, (rank_ + 1) % size_);
    must(halyard_barrier(HALYARD_WORLD));
  } catch (const CallFailed&) {
    check_strips(seed, false);
    throw;
  }
  check_strips(seed, true);
}

// Pairs depend on nobody else, so they go on for a while after another rank has failed.
void Rounds::fences_between_routes(uint64_t seed) {
  reset_words();
  const int partner = rank_ ^ 1;
  const halyard_wait_options options = depending_on(partner);
  const std::jthread writer([this](const std::stop_token& stop) { keep_writing(stop); });
  constexpr uint64_t kTurns = 24;
  for (uint64_t turn = 1; turn <= kTurns && partner < size_; ++turn) {
    const size_t words = length_of(seed + turn, kRegisteredWords);
    uint64_t* const place = words <= std::size(heap_->strips) / 2 ? heap_->strips : registered_.data();
    if (rank_ < partner) {
      std::iota(source_.data(), source_.data() + words, mix(seed + turn));
      must(halyard_put_nbi(HALYARD_DEFAULT_CONTEXT, place, source_.data(), words * 8, partner));
      for (const double until = now() + static_cast<double>(mix(seed + turn, 3) % 8) / 1000; now() < until;) {
        must(halyard_put(HALYARD_DEFAULT_CONTEXT, heap_->signals, &turn, sizeof turn, partner));
      }
      must(halyard_fence(HALYARD_DEFAULT_CONTEXT));
      must(halyard_put_signal(HALYARD_DEFAULT_CONTEXT, nullptr, nullptr, 0, &heap_->flag, turn, HALYARD_SIGNAL_SET,
                              partner));
      must(halyard_wait(&heap_->answer, HALYARD_GE, turn, &options, nullptr));
      must(halyard_quiet_ranks(HALYARD_DEFAULT_CONTEXT, &partner, 1));
    } else {
      must(halyard_wait(&heap_->flag, HALYARD_GE, turn, &options, nullptr));
      recorder_.expect(Promise::Fence, place[words - 1], mix(seed + turn) + words - 1, "the last word before a fence");
      recorder_.expect(Promise::Fence, wrong_words({place, words}, mix(seed + turn)), 0, "the words before a fence");
      recorder_.note("counted", R"("what":"fences","times":1)");
      must(halyard_put_signal(HALYARD_DEFAULT_CONTEXT, nullptr, nullptr, 0, &heap_->answer, turn, HALYARD_SIGNAL_SET,
                              partner));
    }
    sleep_for(0.005);
  }
}

// Its quiets fail again and again once any rank has, with writes to the living still under way.
void Rounds::keep_writing(const std::stop_token& stop) {
  for (const uint64_t word = 1; !stop.stop_requested(); sleep_for(0.0005)) {
    for (int other = 0; other < size_; ++other) {
      if (other / 2 != rank_ / 2) halyard_put(writing_context_, &registered_.back(), &word, sizeof word, other);
    }
    halyard_quiet(writing_context_);
  }
}

void Rounds::keep_getting(const std::stop_token& stop, uint64_t seed) const {
  std::vector<uint64_t> copy(kTableWords);
  for (; !stop.stop_requested(); ++seed) {
    const int target = static_cast<int>(mix(seed) % size_);
    std::ranges::fill(copy, 0);
    const halyard_status issued = halyard_get_nbi(shared_context_, copy.data(), heap_->table, kTableWords * 8, target);
    sleep_for(static_cast<double>(mix(seed, 1) % 400) / 1000);
    const bool is_covered = halyard_quiet(shared_context_) == HALYARD_OK && issued == HALYARD_OK;
    recorder_.note("counted", R"("what":"gets %s","times":1)", is_covered ? "under a good quiet" : "that failed");
    if (is_covered && wrong_words(copy, mix(target)) != 0) {
      recorder_.note("wrong", R"("promise":"Gets","what":"a quiet covered a get that was not filled","rank":%d)",
                     target);
    }
  }
}

}  // namespace audit
