/* Finalizes a Python rank when its exit status is known, which is only after the interpreter has gone.
 * It is given the library's functions, so that it links to nothing and can be moved with the package. */
#define _DEFAULT_SOURCE /* NOLINT: for on_exit */

#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "halyard/status.h"

enum { kGraceSeconds = 2 };

typedef void (*exit_handler)(void);

static struct {
  halyard_status (*finalize)(int exit_status);
  halyard_status (*resign)(void);
  const halyard_error* (*last_error)(void);
} library;
static atomic_uintptr_t latest_grace; /* its number */
static int chosen_status;

static void* resign_after_grace(void* grace) {
  for (unsigned left = kGraceSeconds; left > 0;) left = sleep(left);
  if ((uintptr_t)grace == latest_grace) library.resign();
  return NULL;
}

/* Ranks that all end with an error finalize, so that they keep their status and are not restarted. But the others may
 * be waiting for this one, so after a moment it resigns, which is a failure to them. */
HALYARD_API void halyard_python_begin_grace(void) {
  pthread_t timer;
  /* NOLINTNEXTLINE(performance-no-int-to-ptr) */
  if (pthread_create(&timer, NULL, resign_after_grace, (void*)++latest_grace) != 0) library.resign();
}

HALYARD_API void halyard_python_cancel_grace(void) { ++latest_grace; }

/* glibc lets an exit handler call exit again, and still runs the other handlers. */
static void fail(int status, void* unused) {
  (void)unused;
  if (status == 0) exit(1);
}

static void finalize(int status, void* unused) {
  if (status != 0) halyard_python_begin_grace();
  const halyard_status outcome = library.finalize(status);
  if (outcome == HALYARD_OK || outcome == HALYARD_NOT_STARTED) return; /* a __del__ may have finalized meanwhile */
  fprintf(stderr, "halyard.finalize: %s\n", library.last_error()->message);
  fail(status, unused);
}

static void exit_with_chosen_status(void) { exit(chosen_status); }

HALYARD_API void halyard_python_use_library(halyard_status (*finalize_job)(int), halyard_status (*resign)(void),
                                            const halyard_error* (*last_error)(void)) {
  library.finalize = finalize_job;
  library.resign = resign;
  library.last_error = last_error;
}

HALYARD_API void halyard_python_finalize_at_exit(void) { on_exit(finalize, NULL); }

HALYARD_API void halyard_python_fail_at_exit(void) { on_exit(fail, NULL); }

/* Returns a handler for Py_AtExit. */
HALYARD_API exit_handler halyard_python_exit_with(int status) {
  chosen_status = status;
  return exit_with_chosen_status;
}
