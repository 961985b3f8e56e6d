// Has the library flush the program's units at each save, for as long as this module is loaded.
#include <errno.h>
#include <unistd.h>

#include "api/binding_calls.h"

// It is in Fortran.
bool halyard_fortran_flush_unit(int descriptor, bool do_others_rest);

// gfortran's FLUSH reports no error, so only errno shows one.
static int flush_unit(int descriptor, bool do_others_rest) {
  errno = 0;
  const bool is_done = halyard_fortran_flush_unit(descriptor, do_others_rest);
  if (errno == ENOSPC || errno == EDQUOT || errno == EFBIG || errno == EIO) return errno;
  return is_done ? 0 : EBUSY;
}

// A statement such as `print *, solve()` holds its unit for as long as the function runs.
static int flush_units(const int* descriptors, size_t count) {
  int error = halyard_private_flush_unless_held(flush_unit, STDOUT_FILENO);
  for (size_t i = 0; i < count && !error; i++) error = halyard_private_flush_unless_held(flush_unit, descriptors[i]);
  return error;
}

__attribute__((constructor)) static void load(void) { halyard_private_add_flusher(flush_units); }
__attribute__((destructor)) static void unload(void) { halyard_private_remove_flusher(flush_units); }
