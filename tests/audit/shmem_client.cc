// An OpenSHMEM program that knows nothing of failure, and works until the library ends it. openshmem.py runs it.
#include <shmem.h>

#include "client/script.h"

namespace audit {
namespace {

constexpr size_t kBytes = 64 << 10;

long lock;
uint64_t guarded, turns, word, arrived;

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

[[noreturn]] void work(const char* folder) {
  shmem_init();
  Ledger ledger(folder, shmem_my_pe());
  auto* inbox = static_cast<uint8_t*>(shmem_malloc(kBytes));
  ledger.note("joined", R"("incarnation":0)");
  for (uint64_t round = 1;; ++round) {
    take_turn(ledger);
    pass_on(ledger, inbox, round);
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
