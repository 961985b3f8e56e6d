#include "rounds.h"

#include <cinttypes>

namespace audit {
namespace {

constexpr size_t kBytes = 64 << 10;

long lock;
uint64_t guarded, turns, word, arrived, fenced, offer, best;
uint8_t static_inbox[kBytes], fenced_inbox[kBytes];

}  // namespace

void trust() { must(shmemx_failed_pe() < 0 ? HALYARD_OK : HALYARD_PEER_FAILED); }

Rounds::Rounds(Recorder& recorder) : recorder_(recorder), next_((shmem_my_pe() + 1) % shmem_n_pes()) {
  stagger(recorder, "scratch");
  void* scratch = shmem_malloc(kBytes);
  stagger(recorder, "inbox");
  inbox_ = static_cast<uint8_t*>(shmem_malloc(kBytes));
  stagger(recorder, "free");
  shmem_free(scratch);
  stagger(recorder, "words");
  heap_words_ = static_cast<uint64_t*>(shmem_calloc(2, sizeof(uint64_t)));
  stagger(recorder, "team");
  shmem_team_split_strided(SHMEM_TEAM_WORLD, 0, 1, shmem_n_pes(), nullptr, 0, &team_);
}

void Rounds::run(const volatile std::sig_atomic_t& stop) {
  const uint64_t epoch = meet();
  for (uint64_t round = 1;; ++round) {
    take_turn();
    pass_on(epoch, round);
    cross_over(~epoch, round);
    shmem_barrier_all();
    trust();
    if (round % 8 != 0) continue;
    recorder_.close_phase(epoch, round / 8);
    if (greatest(stop) != 0) return;
  }
}

uint64_t Rounds::meet() {
  shmem_barrier_all();
  const uint64_t epoch = greatest(static_cast<uint64_t>(now() * 1e6));
  recorder_.note("running", R"("epoch":%)" PRIu64 R"(,"incarnations":[])", epoch);
  return epoch;
}

uint64_t Rounds::greatest(uint64_t mine) {
  offer = mine;
  shmem_uint64_max_reduce(team_, &best, &offer, 1);
  trust();
  return best;
}

void Rounds::expect(Promise promise, uint64_t found, uint64_t expected, const char* what) {
  trust();
  recorder_.expect(promise, found, expected, what);
}

void Rounds::take_turn() {
  shmem_set_lock(&lock);
  trust();
  const uint64_t found = shmem_uint64_g(&guarded, 0);
  const uint64_t turn = shmem_uint64_atomic_fetch_inc(&turns, 0);
  shmem_uint64_p(&guarded, found + 1, 0);
  expect(Promise::Once, found, turn, "a counter under a lock");
  shmem_clear_lock(&lock);
}

void Rounds::pass_on(uint64_t key, uint64_t round) {
  const Bytes bytes = noise(mix(key, round), kBytes);
  shmem_putmem_signal(inbox_, bytes.data(), kBytes, &arrived, 1, SHMEM_SIGNAL_ADD, next_);
  shmem_uint64_p(&word, mix(key, round), next_);
  recorder_.count_put();
  expect(Promise::Once, shmem_signal_wait_until(&arrived, SHMEM_CMP_GE, round), round, "a sum of signals");
  expect(Promise::Arrival, digest(inbox_, kBytes), digest(bytes), "a put with a signal");
  shmem_uint64_wait_until(&word, SHMEM_CMP_NE, round == 1 ? 0 : mix(key, round - 1));
  expect(Promise::Arrival, word, mix(key, round), "an awaited word that a plain put wrote");
}

// Data in a static variable under a signal in the heap; and a fence between the two kinds of memory, each way.
void Rounds::cross_over(uint64_t key, uint64_t round) {
  source_ = noise(mix(key, round), kBytes);
  shmem_putmem_signal_nbi(static_inbox, source_.data(), kBytes, &heap_words_[0], 1, SHMEM_SIGNAL_ADD, next_);
  shmem_putmem_nbi(fenced_inbox, source_.data(), kBytes, next_);
  shmem_fence();
  shmem_uint64_p(&heap_words_[1], round, next_);
  shmem_fence();
  shmem_uint64_atomic_inc(&fenced, next_);
  recorder_.count_put();
  expect(Promise::Once, shmem_signal_wait_until(&heap_words_[0], SHMEM_CMP_GE, round), round, "a sum in the heap");
  expect(Promise::Arrival, digest(static_inbox, kBytes), digest(source_), "a put to a static variable");
  shmem_uint64_wait_until(&fenced, SHMEM_CMP_GE, round);
  expect(Promise::Fence, heap_words_[1], round, "a word in the heap, fenced before a static one");
  expect(Promise::Fence, digest(fenced_inbox, kBytes), digest(source_), "a fenced put to a static variable");
  shmem_quiet();
}

}  // namespace audit
