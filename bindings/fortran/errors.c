#include "errors.h"

#include <ISO_Fortran_binding.h>
#include <halyard.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>

static _Thread_local struct {
  char message[1024];
  int rank;
  int cause;
  bool refused;  // by the module, in the call that is now returning; the library's last error is then an older one
} failure = {.rank = -1};

int refuse(int status, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  vsnprintf(failure.message, sizeof failure.message, format, arguments);
  va_end(arguments);
  failure.rank = -1;
  failure.cause = HALYARD_CAUSE_NONE;
  failure.refused = true;
  return status;
}

int halyard_fortran_refuse(int status, const char* message) { return refuse(status, "%s", message); }

// The module calls this once for each call that fails.
void halyard_fortran_note_failure(void) {
  if (!failure.refused) {
    const halyard_error* error = halyard_last_error();
    snprintf(failure.message, sizeof failure.message, "%s", error->message);
    failure.rank = error->rank;
    failure.cause = error->cause;
  }
  failure.refused = false;
}

int halyard_fortran_failed_rank(void) { return failure.rank; }
int halyard_fortran_failure_cause(void) { return failure.cause; }

// Fills `text` as Fortran does, with blanks at the end.
void halyard_fortran_message(const CFI_cdesc_t* text) {
  memset(text->base_addr, ' ', text->elem_len);
  memcpy(text->base_addr, failure.message, strnlen(failure.message, text->elem_len));
}
