// Locks: a queue in which each PE waits on its own memory, first come, first served (Mellor-Crummey and Scott).
//
// The program's `long` is two words. The tail, used on one PE only, names the last PE in the queue. The node, on each
// PE in the queue, names its successor and says whether it has been granted the lock.
#include "shmem/pe.h"

namespace halyard::shmem {
namespace {

// A word's other bits hold a rank plus one, so that 0 is nobody.
constexpr uint32_t kGranted = 1U << 31;

class Lock {
 public:
  explicit Lock(long* lock) : tail_(reinterpret_cast<uint32_t*>(lock)), node_(tail_ + 1) {
    static_assert(sizeof *lock == 2 * sizeof *tail_);
    const Pe& pe = initialized_pe();
    home_ = static_cast<int>(symmetric_offset(lock) / sizeof *lock % pe.size);
    ticket_ = pe.rank + 1;
  }

  void acquire() {
    clear_node();
    uint32_t last = 0;
    if (!update(HALYARD_ATOMIC_SET, tail_, ticket_, 0, &last, home_) || last == 0) return;
    if (update(HALYARD_ATOMIC_OR, node_, ticket_, 0, nullptr, rank_in(last))) await_node(kGranted);
  }

  // It leaves the node alone, since programs do test a lock that they hold.
  bool try_acquire() {
    uint32_t last = 0;
    return update(HALYARD_ATOMIC_COMPARE_SWAP, tail_, ticket_, 0, &last, home_) && last == 0;
  }

  // Any PE may be the holder, and the attempt involved only the tail's.
  void check_every_pe() const {
    const halyard_condition never{node_, 0, HALYARD_LT, HALYARD_WORD_U32};
    int met = 0;
    ok(halyard_test_all(&never, 1, nullptr, &met));
  }

  void release() {
    if (!ok(halyard_quiet(HALYARD_DEFAULT_CONTEXT))) return;
    if ((node() & ~kGranted) == 0) {
      uint32_t last = 0;
      if (!update(HALYARD_ATOMIC_COMPARE_SWAP, tail_, 0, ticket_, &last, home_)) return;
      if (last == ticket_) return clear_node();
      if (!await_node(~kGranted)) return;
    }
    const int successor = rank_in(node());
    clear_node();
    update(HALYARD_ATOMIC_OR, node_, kGranted, 0, nullptr, successor);
  }

 private:
  static int rank_in(uint32_t word) { return static_cast<int>(word & ~kGranted) - 1; }

  static bool update(halyard_atomic_op op, uint32_t* word, uint32_t operand, uint32_t expected, uint32_t* old,
                     int rank) {
    return ok(halyard_atomic(HALYARD_DEFAULT_CONTEXT, op, word, sizeof *word, operand, expected, old, rank));
  }

  uint32_t node() const { return __atomic_load_n(node_, __ATOMIC_SEQ_CST); }
  void clear_node() { __atomic_store_n(node_, 0, __ATOMIC_SEQ_CST); }

  // Waits until the node has one of these bits.
  bool await_node(uint32_t bits) const {
    for (uint32_t seen = node(); (seen & bits) == 0; seen = node()) {
      const halyard_condition changed{node_, seen, HALYARD_NE, HALYARD_WORD_U32};
      if (!ok(halyard_wait_all(&changed, 1, nullptr))) return false;
    }
    return true;
  }

  uint32_t* tail_;
  uint32_t* node_;
  int home_;
  uint32_t ticket_;  // what this PE writes to the tail
};

}  // namespace

}  // namespace halyard::shmem

using namespace halyard::shmem;

SHMEMI_CALL(void, shmem_set_lock, (long* lock)) { Lock(lock).acquire(); }
SHMEMI_CALL(int, shmem_test_lock, (long* lock)) {
  Lock tried(lock);
  if (tried.try_acquire()) return 0;
  tried.check_every_pe();
  return 1;
}
SHMEMI_CALL(void, shmem_clear_lock, (long* lock)) { Lock(lock).release(); }
