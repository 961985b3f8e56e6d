// Puts and gets between Fortran arrays. A section of a symmetric array becomes one strided transfer.
#include <halyard.h>

#include "arrays.h"
#include "errors.h"

typedef struct {
  Layout remote;
  Layout local;
  halyard_strides strides;  // of `remote`, against a local side that is packed
  char* packed;
} Transfer;

static int prepare(Transfer* transfer, const CFI_cdesc_t* remote, const CFI_cdesc_t* local, const char* verb) {
  int status = read_layout(remote, &transfer->remote);
  if (!status) status = read_destination(local, &transfer->local);
  if (!status) status = require_type(type_of(local), verb, type_of(remote));
  if (!status) status = require_bytes(&transfer->local, transfer->remote.bytes);
  if (status) return status;

  const Layout* there = &transfer->remote;
  if (there->dimensions > 2)
    return refuse(BAD_ARRAY, "a section of a symmetric array may have gaps along two dimensions at most");
  transfer->strides = (halyard_strides){.block_bytes = there->block_bytes, .count = {1, 1}};
  for (int i = 0; i < there->dimensions; i++) {
    if (there->stride[i] < 0) return refuse(BAD_ARRAY, "a section of a symmetric array may not run backwards");
    transfer->strides.count[i] = there->count[i];
    transfer->strides.remote_stride[i] = there->stride[i];
    transfer->strides.local_stride[i] = there->block_bytes * (i == 0 ? 1 : there->count[0]);
  }
  return make_contiguous(&transfer->local, &transfer->packed);
}

int halyard_fortran_put(const CFI_cdesc_t* target, const CFI_cdesc_t* source, uint64_t* signal, uint64_t value, int op,
                        int rank) {
  Transfer put;
  int status = prepare(&put, target, source, "be put into one of");
  if (status) return status;
  if ((status = require_no_descriptor(source, &put.local))) {
    release_contiguous(&put.local, put.packed, false);
    return status;
  }
  const halyard_context context = HALYARD_DEFAULT_CONTEXT;
  if (put.remote.dimensions > 0)
    status = halyard_put_strided(context, put.remote.base, put.packed, &put.strides, signal, value, op, rank);
  else if (signal)
    status = halyard_put_signal(context, put.remote.base, put.packed, put.local.bytes, signal, value, op, rank);
  else
    status = halyard_put(context, put.remote.base, put.packed, put.local.bytes, rank);
  release_contiguous(&put.local, put.packed, false);
  return status;
}

int halyard_fortran_get(const CFI_cdesc_t* destination, const CFI_cdesc_t* target, int rank) {
  Transfer get;
  int status = prepare(&get, target, destination, "be filled from one of");
  if (status) return status;
  const halyard_context context = HALYARD_DEFAULT_CONTEXT;
  status = get.remote.dimensions > 0 ? halyard_get_strided(context, get.packed, get.remote.base, &get.strides, rank)
                                     : halyard_get(context, get.packed, get.remote.base, get.local.bytes, rank);
  release_contiguous(&get.local, get.packed, true);
  return status;
}

void halyard_fortran_free(const CFI_cdesc_t* array, int* stat) {
  halyard_fortran_report(halyard_free(array->base_addr), stat);
}

int halyard_fortran_alloc(int64_t count, size_t element_bytes, void** memory) {
  size_t bytes = 0;
  if (count < 0 || __builtin_mul_overflow(count, element_bytes, &bytes)) {
    halyard_alloc(0, 0, NULL);  // refused too, so the library knows that this rank may be a call behind
    return refuse(HALYARD_INVALID_ARGUMENT, "an array cannot have %lld elements of %zu bytes", (long long)count,
                  element_bytes);
  }
  return halyard_alloc(bytes, 0, memory);
}
