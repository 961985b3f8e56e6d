/* Waiting for words in this process's symmetric memory. A wait polls at first, and then sleeps until a write wakes
 * it. */
#ifndef HALYARD_WAIT_H
#define HALYARD_WAIT_H

#include "halyard/group.h"
#include "halyard/status.h"

HALYARD_BEGIN

typedef enum halyard_compare {
  HALYARD_EQ = 0,
  HALYARD_NE,
  HALYARD_GT,
  HALYARD_GE,
  HALYARD_LT,
  HALYARD_LE
} halyard_compare;

typedef enum halyard_word_type {
  HALYARD_WORD_U64 = 0,
  HALYARD_WORD_I64,
  HALYARD_WORD_U32,
  HALYARD_WORD_I32,
  HALYARD_WORD_U16,
  HALYARD_WORD_I16
} halyard_word_type;

/* "*word compare value", with both sides read as `type`. */
typedef struct halyard_condition {
  const void* word;
  uint64_t value;
  halyard_compare compare;
  halyard_word_type type;
} halyard_condition;

/* Zero the structure, set `size`, then set what you need. NULL options mean: depend on every rank, and never time out.
 * A wait or test returns HALYARD_PEER_FAILED if a rank that it depends on has failed, even if its condition holds.
 * A wait with no timeout returns HALYARD_MISMATCH once every other rank that it depends on has called halyard_finalize,
 * unless it depends on its own rank as well and the process has other threads. One with a timeout times out as usual,
 * but before long with the cause HALYARD_CAUSE_LEFT, whatever threads there are. */
typedef struct halyard_wait_options {
  size_t size;      /* sizeof(halyard_wait_options) */
  const int* ranks; /* if not NULL, the wait depends on these ranks of the job... */
  size_t rank_count;
  halyard_group group; /* ...and otherwise on this group's members */
  uint64_t timeout_ns; /* 0 for none; tests ignore it */
  /* For a binding that makes one wait out of short ones. If it is not 0, the caller will wait again after this timeout,
   * so the members that wait for it at a save are not let go. Leave it off otherwise: they would wait until
   * HALYARD_STARTUP_TIMEOUT. Its gain has no figure. See journal/bugs/snapshot-mixes-steps.md.
   * A value above 1 is a number that each slice of one wait shares with no other's. It says that the wait has no
   * timeout, and that nothing else in the process can write. Such a wait counts in a standstill of the job, and then
   * returns HALYARD_MISMATCH if a rank that it depends on has called halyard_finalize. */
  uint64_t is_slice;
} halyard_wait_options;

/* Waits for a signal word. `seen`, which may be NULL, gets the value that satisfied the comparison. */
HALYARD_API halyard_status halyard_wait(const uint64_t* signal, halyard_compare compare, uint64_t value,
                                        const halyard_wait_options* options, uint64_t* seen);

/* Waits until one condition holds, and gives the index of the first that does. */
HALYARD_API halyard_status halyard_wait_any(const halyard_condition* conditions, size_t count,
                                            const halyard_wait_options* options, size_t* index);

/* Waits until each condition has been seen to hold. */
HALYARD_API halyard_status halyard_wait_all(const halyard_condition* conditions, size_t count,
                                            const halyard_wait_options* options);

/* As the three waits above, but they return at once. `met` is set to 1 or 0; `seen` is always set, and `index` only
 * when met. */
HALYARD_API halyard_status halyard_test(const uint64_t* signal, halyard_compare compare, uint64_t value,
                                        const halyard_wait_options* options, int* met, uint64_t* seen);
HALYARD_API halyard_status halyard_test_any(const halyard_condition* conditions, size_t count,
                                            const halyard_wait_options* options, int* met, size_t* index);
HALYARD_API halyard_status halyard_test_all(const halyard_condition* conditions, size_t count,
                                            const halyard_wait_options* options, int* met);

HALYARD_END

#endif
