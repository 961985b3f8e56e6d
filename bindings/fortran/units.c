// Has the library flush the program's units at each save, for as long as this module is loaded.
#define _GNU_SOURCE  // NOLINT: for memfd_create

#include <errno.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "api/binding_calls.h"

// These are in Fortran.
int halyard_fortran_flush_unit(int descriptor, bool is_only_thread);
void halyard_fortran_flush_own_unit(int unit);
void halyard_fortran_flush_named_unit(void* name);
void halyard_fortran_seek_unit(int unit, int64_t offset);

// gfortran's FLUSH reports no error, so only errno shows one.
static int error_of_flush(void) {
  return errno == ENOSPC || errno == EDQUOT || errno == EFBIG || errno == EIO ? errno : 0;
}

static int flush_unit(int descriptor, bool is_only_thread) {
  errno = 0;
  const int flushed = halyard_fortran_flush_unit(descriptor, is_only_thread);
  return error_of_flush() ? -errno : flushed;
}

__attribute__((constructor)) static void load(void) { halyard_private_set_unit_flusher(flush_unit); }
__attribute__((destructor)) static void unload(void) { halyard_private_set_unit_flusher(NULL); }

int halyard_fortran_try_flush(int unit) {
  errno = 0;
  halyard_fortran_flush_own_unit(unit);
  return error_of_flush();
}

static int flush_own_unit(void* unit) { return halyard_fortran_try_flush((int)(intptr_t)unit); }

static void seek_unit(void* unit, uint64_t offset) { halyard_fortran_seek_unit((int)(intptr_t)unit, (int64_t)offset); }

static int flush_named_unit(void* name) {
  errno = 0;
  halyard_fortran_flush_named_unit(name);
  return error_of_flush();
}

bool halyard_fortran_is_same_file(const char* one, const char* other) {
  struct stat first;
  struct stat second;
  return stat(one, &first) == 0 && stat(other, &second) == 0 && first.st_dev == second.st_dev &&
         first.st_ino == second.st_ino;
}

bool halyard_fortran_is_line_open(int descriptor, int64_t length) {
  char last = '\n';
  return length > 0 && pread(descriptor, &last, 1, length - 1) == 1 && last != '\n';
}

int halyard_fortran_empty_file(void) { return memfd_create("halyard-file", MFD_CLOEXEC); }

int halyard_fortran_adopt_unit(const char* path, int descriptor, int unit) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return halyard_private_file_adopt(path, descriptor, flush_own_unit, seek_unit, (void*)(intptr_t)unit);
}

int halyard_fortran_add_named_unit(const char* path, void* name) {
  return halyard_file_add(path, flush_named_unit, name);
}
