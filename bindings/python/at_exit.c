/* Finalizes a Python rank when its exit status is known, which is only after the interpreter has gone.
 * It is given the library's functions, so that it links to nothing and can be moved with the package. */
#define _DEFAULT_SOURCE /* NOLINT: for on_exit */

#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "halyard/status.h"

enum { kGraceSeconds = 2 };

static struct {
  halyard_status (*finalize)(void);
  halyard_status (*resign)(void);
  const halyard_error* (*last_error)(void);
} library;

static void* resign_after_grace(void* unused) {
  for (unsigned left = kGraceSeconds; left > 0;) left = sleep(left);
  library.resign();
  return unused;
}

/* glibc lets an exit handler call exit again, and still runs the other handlers. */
static void fail(int status, void* unused) {
  (void)unused;
  if (status == 0) exit(1);
}

/* Ranks that all end with an error finalize, so that they keep their status and are not restarted. But the others may
 * be waiting for this one, so after a moment it resigns, which is a failure to them. */
static void finalize(int status, void* unused) {
  pthread_t timer;
  if (status != 0 && pthread_create(&timer, NULL, resign_after_grace, NULL) != 0) return;
  if (library.finalize() == HALYARD_OK) return;
  fprintf(stderr, "halyard.finalize: %s\n", library.last_error()->message);
  fail(status, unused);
}

HALYARD_API void halyard_python_finalize_at_exit(halyard_status (*finalize_job)(void), halyard_status (*resign)(void),
                                                 const halyard_error* (*last_error)(void)) {
  library.finalize = finalize_job;
  library.resign = resign;
  library.last_error = last_error;
  on_exit(finalize, NULL);
}

HALYARD_API void halyard_python_fail_at_exit(void) { on_exit(fail, NULL); }
