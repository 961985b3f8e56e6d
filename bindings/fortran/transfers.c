// Puts and gets between Fortran arrays. A section of a symmetric array becomes one strided transfer.
#include <halyard.h>

#include "arrays.h"
#include "bytes_calls.h"
#include "errors.h"

typedef struct {
  Layout remote;
  Layout local;
  halyard_strides strides;  // of `remote`, against a local side that is packed
  char* packed;
} Transfer;

static int prepare(Transfer* transfer, const CFI_cdesc_t* remote, const CFI_cdesc_t* local, const size_t* bytes) {
  int status = read_layout(remote, bytes, &transfer->remote);
  if (!status) status = read_layout(local, bytes, &transfer->local);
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

static int send(const Transfer* put, uint64_t* signal, uint64_t value, int op, int rank) {
  const halyard_context context = HALYARD_DEFAULT_CONTEXT;
  if (put->remote.dimensions > 0)
    return halyard_put_strided(context, put->remote.base, put->packed, &put->strides, signal, value, op, rank);
  return signal ? halyard_put_signal(context, put->remote.base, put->packed, put->local.bytes, signal, value, op, rank)
                : halyard_put(context, put->remote.base, put->packed, put->local.bytes, rank);
}

void halyard_fortran_put(const CFI_cdesc_t* target, const CFI_cdesc_t* source, uint64_t* signal, uint64_t value, int op,
                         int rank, int* stat, const size_t* bytes) {
  Transfer put;
  int status = prepare(&put, target, source, bytes);
  if (!status) {
    status = send(&put, signal, value, op, rank);
    release_contiguous(&put.local, put.packed, false);
  }
  halyard_fortran_report(status, stat);
}

void halyard_fortran_get(const CFI_cdesc_t* destination, const CFI_cdesc_t* target, int rank, int* stat,
                         const size_t* bytes) {
  Transfer get;
  int status = prepare(&get, target, destination, bytes);
  if (!status) {
    const halyard_context context = HALYARD_DEFAULT_CONTEXT;
    status = get.remote.dimensions > 0 ? halyard_get_strided(context, get.packed, get.remote.base, &get.strides, rank)
                                       : halyard_get(context, get.packed, get.remote.base, get.local.bytes, rank);
    release_contiguous(&get.local, get.packed, true);
  }
  halyard_fortran_report(status, stat);
}

void halyard_fortran_free(const CFI_cdesc_t* array, int* stat) {
  halyard_fortran_report(halyard_free(array->base_addr), stat);
}

static int allocate(int64_t count, size_t element_bytes, void** memory) {
  size_t bytes = 0;
  if (count < 0 || __builtin_mul_overflow(count, element_bytes, &bytes)) {
    halyard_alloc(0, 0, NULL);  // refused too, which breaks the group
    return refuse(HALYARD_INVALID_ARGUMENT, "an array cannot have %lld elements of %zu bytes", (long long)count,
                  element_bytes);
  }
  return halyard_alloc(bytes, 0, memory);
}

void* halyard_fortran_alloc(int64_t count, int element_bits, int* stat) {
  void* memory = NULL;
  halyard_fortran_report(allocate(count, element_bits / 8, &memory), stat);
  return memory;
}
