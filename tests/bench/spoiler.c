// Stands between the benchmark and the library. In rank 1, it flips a bit in byte SPOIL_AT of the 200th strip received.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <halyard.h>
#include <stdlib.h>

static void spoil(const void* strip) {
  static int calls;
  int rank = 0;
  halyard_rank(&rank);
  if (rank == 1 && ++calls == 200) ((char*)strip)[atoi(getenv("SPOIL_AT"))] ^= 4;
}

halyard_status halyard_halo_inbox(halyard_halo halo, size_t edge, const void** strip) {
  const __typeof__(&halyard_halo_inbox) real = dlsym(RTLD_NEXT, "halyard_halo_inbox");
  const halyard_status status = real(halo, edge, strip);
  if (status == HALYARD_OK) spoil(*strip);
  return status;
}

static halyard_unpack real_unpack;

static void spoil_and_unpack(size_t edge, const void* strip, size_t bytes, void* argument) {
  spoil(strip);
  real_unpack(edge, strip, bytes, argument);
}

halyard_status halyard_halo_wait_each(halyard_halo halo, halyard_unpack unpack, void* argument) {
  const __typeof__(&halyard_halo_wait_each) real = dlsym(RTLD_NEXT, "halyard_halo_wait_each");
  real_unpack = unpack;
  return real(halo, spoil_and_unpack, argument);
}
