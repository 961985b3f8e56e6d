// An OpenSHMEM program that knows nothing of failure, and works until the library ends it. openshmem.py runs it.
#include <shmem.h>

#include <cstdlib>
#include <string>

#include "client/script.h"

namespace audit {
namespace {

constexpr size_t kBytes = 64 << 10;

long lock;
uint64_t guarded, turns, word, arrived, fenced;
uint8_t static_inbox[kBytes], fenced_inbox[kBytes];

void take_turn(Ledger& ledger) {
  shmem_set_lock(&lock);
  const uint64_t found = shmem_uint64_g(&guarded, 0);
  ledger.expect(Promise::Once, found, shmem_uint64_atomic_fetch_inc(&turns, 0), "a counter under a lock");
  shmem_uint64_p(&guarded, found + 1, 0);
  shmem_clear_lock(&lock);
}

void pass_on(Ledger& ledger, uint8_t* inbox, uint64_t round) {
  const int next = (shmem_my_pe() + 1) % shmem_n_pes();
  const Bytes bytes = noise(round, kBytes);
  shmem_putmem_signal(inbox, bytes.data(), kBytes, &arrived, 1, SHMEM_SIGNAL_ADD, next);
  shmem_uint64_p(&word, mix(round), next);
  ledger.count_put();
  ledger.expect(Promise::Once, shmem_signal_wait_until(&arrived, SHMEM_CMP_GE, round), round, "a sum of signals");
  ledger.expect(Promise::Arrival, digest(inbox, kBytes), digest(bytes), "a put with a signal");
  shmem_uint64_wait_until(&word, SHMEM_CMP_NE, round == 1 ? 0 : mix(round - 1));
  ledger.expect(Promise::Arrival, word, mix(round), "an awaited word that a plain put wrote");
}

// Data in a static variable under a signal in the heap; and a fence between the two kinds of memory, each way.
void cross_over(Ledger& ledger, uint64_t* heap_words, uint64_t round) {
  const int next = (shmem_my_pe() + 1) % shmem_n_pes();
  const Bytes bytes = noise(~round, kBytes);
  shmem_putmem_signal_nbi(static_inbox, bytes.data(), kBytes, &heap_words[0], 1, SHMEM_SIGNAL_ADD, next);
  shmem_putmem_nbi(fenced_inbox, bytes.data(), kBytes, next);
  shmem_fence();
  shmem_uint64_p(&heap_words[1], round, next);
  shmem_fence();
  shmem_uint64_atomic_inc(&fenced, next);
  ledger.count_put();
  ledger.expect(Promise::Once, shmem_signal_wait_until(&heap_words[0], SHMEM_CMP_GE, round), round,
                "a sum in the heap");
  ledger.expect(Promise::Arrival, digest(static_inbox, kBytes), digest(bytes), "a put to a static variable");
  shmem_uint64_wait_until(&fenced, SHMEM_CMP_GE, round);
  ledger.expect(Promise::Fence, heap_words[1], round, "a word in the heap, fenced before a static one");
  ledger.expect(Promise::Fence, digest(fenced_inbox, kBytes), digest(bytes), "a fenced put to a static variable");
  shmem_quiet();
}

[[noreturn]] void work(const char* folder) {
  // Every third PE keeps its variables private, so that its neighbours mix direct stores with frames.
  if (const char* rank = getenv("HALYARD_RANK"); rank && std::stoi(rank) % 3 == 2)
    setenv("HALYARD_SHARE_VARIABLES", "off", 1);
  shmem_init();
  Ledger ledger(folder, shmem_my_pe());
  auto* inbox = static_cast<uint8_t*>(shmem_malloc(kBytes));
  auto* heap_words = static_cast<uint64_t*>(shmem_calloc(2, sizeof(uint64_t)));
  ledger.note("joined", R"("incarnation":0)");
  for (uint64_t round = 1;; ++round) {
    take_turn(ledger);
    pass_on(ledger, inbox, round);
    cross_over(ledger, heap_words, round);
    shmem_barrier_all();
    if (round % 8 == 0) ledger.close_chapter(0, round / 8);
  }
}

}  // namespace
}  // namespace audit

int main(int count, char** arguments) {
  if (count < 2) return 2;
  audit::work(arguments[1]);
}
