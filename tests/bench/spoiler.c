// Stands between the benchmark and the library. In rank 1, it flips a bit in byte SPOIL_AT of the 200th strip received.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <halyard.h>
#include <stdlib.h>

halyard_status halyard_halo_inbox(halyard_halo halo, size_t edge, const void** strip) {
  static int calls;
  const __typeof__(&halyard_halo_inbox) real = dlsym(RTLD_NEXT, "halyard_halo_inbox");
  const halyard_status status = real(halo, edge, strip);
  int rank = 0;
  halyard_rank(&rank);
  if (status == HALYARD_OK && rank == 1 && ++calls == 200) ((char*)*strip)[atoi(getenv("SPOIL_AT"))] ^= 4;
  return status;
}
