/* Preloaded, it stands between `halyard check --load stencil` and the library, and adds the bug that BUG names. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <halyard.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define REAL(function) ((__typeof__(&function))dlsym(RTLD_NEXT, #function))

static int is_planted(const char* name) { return strcmp(getenv("BUG"), name) == 0; }

/* Edge 1 receives at least this many floats. */
enum { FLOATS = 1024 };

/* Each of these is what a codec would do if it let the values pass through floating-point arithmetic. */
halyard_status halyard_halo_inbox(halyard_halo halo, size_t edge, const void** strip) {
  const halyard_status status = REAL(halyard_halo_inbox)(halo, edge, strip);
  if (status != HALYARD_OK || edge != 1) return status;
  const int nans = is_planted("quiets-nans"), subnormals = is_planted("flushes-subnormals");
  const int zeros = is_planted("loses-negative-zero");
  for (uint32_t *bits = (uint32_t*)*strip, *end = bits + FLOATS; bits < end; ++bits) {
    const uint32_t magnitude = *bits & 0x7fffffff;
    if (nans && magnitude > 0x7f800000) *bits |= 0x00400000;
    if (subnormals && magnitude < 0x00800000) *bits &= 0x80000000;
    if (zeros && magnitude == 0) *bits = 0;
  }
  return status;
}

halyard_status halyard_checkpoint_add_pointer(halyard_checkpoint checkpoint, const char* name, const void* pointer,
                                              size_t bytes) {
  if (is_planted("keeps-one-byte-too-few")) --bytes;
  return REAL(halyard_checkpoint_add_pointer)(checkpoint, name, pointer, bytes);
}

static uint64_t last_step;

halyard_status halyard_checkpoint_step(halyard_checkpoint checkpoint, uint64_t step) {
  last_step = step;
  return REAL(halyard_checkpoint_step)(checkpoint, step);
}

halyard_status halyard_checkpoint_get_info(halyard_checkpoint checkpoint, halyard_checkpoint_info* info) {
  const halyard_status status = REAL(halyard_checkpoint_get_info)(checkpoint, info);
  if (is_planted("reports-too-soon")) {
    info->saves = info->saved_step = last_step + 1;
    info->ranks_lost = 1;
  }
  return status;
}

/* A verdict on any rank of the job holds this one up, even if its own group is whole. */
halyard_status halyard_halo_wait(halyard_halo halo) {
  static uint64_t verdicts_seen;
  uint64_t verdicts = 0;
  const halyard_status status = REAL(halyard_halo_wait)(halo);
  halyard_counter("verdicts", &verdicts);
  if (is_planted("waits-for-other-groups") && status == HALYARD_OK && verdicts > verdicts_seen) usleep(2500000);
  verdicts_seen = verdicts;
  return status;
}
