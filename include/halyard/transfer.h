/* Puts, signals, gets and atomics, and their ordering.
 *
 * `target`, `signal` and `word` are symmetric addresses; `source` and `destination` may be any local memory. A blocking
 * put returns when its source may be reused, which says nothing about arrival. A call ending in _nbi may use its local
 * buffer until the next quiet on its context has returned. */
#ifndef HALYARD_TRANSFER_H
#define HALYARD_TRANSFER_H

#include "halyard/status.h"

HALYARD_BEGIN

/* A stream of operations, which halyard_fence orders and halyard_quiet completes independently of other streams. */
typedef struct halyard_context_s* halyard_context;
#define HALYARD_DEFAULT_CONTEXT ((halyard_context)0)

HALYARD_API halyard_status halyard_context_create(halyard_context* context);
/* Quiets the context, and destroys it whatever the status. If that quiet fails, only halyard_finalize can wait for the
 * writes that it leaves under way. Any later use of the handle returns HALYARD_INVALID_ARGUMENT. */
HALYARD_API halyard_status halyard_context_destroy(halyard_context context);

/* Copies `bytes` from `source` to `target` at `rank`. */
HALYARD_API halyard_status halyard_put(halyard_context context, void* target, const void* source, size_t bytes,
                                       int rank);
HALYARD_API halyard_status halyard_put_nbi(halyard_context context, void* target, const void* source, size_t bytes,
                                           int rank);

typedef enum halyard_signal_op { HALYARD_SIGNAL_SET = 0, HALYARD_SIGNAL_ADD = 1 } halyard_signal_op;

/* A put, and then, once all of its bytes have landed, exactly one update of `signal` at the same rank. The signal word
 * is 8-byte aligned and outside the data. With zero bytes, `target` and `source` are ignored. */
HALYARD_API halyard_status halyard_put_signal(halyard_context context, void* target, const void* source, size_t bytes,
                                              uint64_t* signal, uint64_t value, halyard_signal_op op, int rank);
HALYARD_API halyard_status halyard_put_signal_nbi(halyard_context context, void* target, const void* source,
                                                  size_t bytes, uint64_t* signal, uint64_t value, halyard_signal_op op,
                                                  int rank);

/* Describes count[0] * count[1] blocks. Block (i, j) lies i * stride[0] + j * stride[1] bytes from the start, where
 * `stride` is `local_stride` in this process's memory and `remote_stride` in the other rank's. */
typedef struct halyard_strides {
  size_t block_bytes;
  size_t count[2];
  size_t local_stride[2];
  size_t remote_stride[2];
} halyard_strides;

/* A blocking put of many blocks under one signal, which may be NULL. */
HALYARD_API halyard_status halyard_put_strided(halyard_context context, void* target, const void* source,
                                               const halyard_strides* strides, uint64_t* signal, uint64_t value,
                                               halyard_signal_op op, int rank);

/* Copies `bytes` from `target` at `rank` to `destination`. A blocking get returns when the data has arrived. */
HALYARD_API halyard_status halyard_get(halyard_context context, void* destination, const void* target, size_t bytes,
                                       int rank);
HALYARD_API halyard_status halyard_get_nbi(halyard_context context, void* destination, const void* target, size_t bytes,
                                           int rank);
HALYARD_API halyard_status halyard_get_strided(halyard_context context, void* destination, const void* target,
                                               const halyard_strides* strides, int rank);

typedef enum halyard_atomic_op {
  HALYARD_ATOMIC_SET = 0,
  HALYARD_ATOMIC_ADD,
  HALYARD_ATOMIC_AND,
  HALYARD_ATOMIC_OR,
  HALYARD_ATOMIC_XOR,
  HALYARD_ATOMIC_COMPARE_SWAP, /* sets the word to `operand` if it equals `expected` */
  HALYARD_ATOMIC_READ
} halyard_atomic_op;

/* Updates an aligned word of `width` bytes, 4 or 8, exactly once. Unless `fetched` is NULL, the word's old value is
 * stored there, in `width` bytes: before the call returns, or for the _nbi form by the next quiet. */
HALYARD_API halyard_status halyard_atomic(halyard_context context, halyard_atomic_op op, void* word, size_t width,
                                          uint64_t operand, uint64_t expected, void* fetched, int rank);
HALYARD_API halyard_status halyard_atomic_nbi(halyard_context context, halyard_atomic_op op, void* word, size_t width,
                                              uint64_t operand, uint64_t expected, void* fetched, int rank);

/* At each target, the context's earlier puts, signals and atomics land before its later ones. It does not wait. */
HALYARD_API halyard_status halyard_fence(halyard_context context);

/* Returns when the context's earlier operations are complete and their writes are visible to every process.
 *
 * A quiet that returns HALYARD_PEER_FAILED promises no completion, and waits only 100 ms for a slow living rank. The
 * library has nevertheless finished with the local buffers, and never touches them again:
 * - Puts and atomics to living ranks are sent from the library's own copies, and land once, in the order that their
 *   fences set. halyard_quiet_ranks on those ranks waits for them. But if there is no time to copy them, this process
 *   leaves the job, as halyard_is_out shows, and their targets are told. There is time for 192 MiB, or for 2 s of
 *   copying in a job without restarts whose lost ranks have all exited or crashed.
 * - The destinations of _nbi gets and atomics may hold any mixture of old and new. If a reply had not come, every
 *   later quiet of this context and rank fails too, on any thread, until you have repeated that get or fetch. */
HALYARD_API halyard_status halyard_quiet(halyard_context context);

/* As halyard_quiet, for operations with these ranks only. */
HALYARD_API halyard_status halyard_quiet_ranks(halyard_context context, const int* ranks, size_t count);

HALYARD_END

#endif
