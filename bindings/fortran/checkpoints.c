// Adds Fortran arrays to a checkpoint.
#include <halyard.h>

#include "arrays.h"
#include "errors.h"

int halyard_fortran_checkpoint_add(halyard_checkpoint checkpoint, const char* name, const CFI_cdesc_t* data) {
  Layout array;
  const int status = read_layout(data, &array);
  if (status) return status;
  if (array.bytes != 0 && array.bytes != array.block_bytes)
    return refuse(BAD_ARRAY, "'%s' is not contiguous; add the whole array to the checkpoint", name);
  return halyard_checkpoint_add(checkpoint, name, array.base, array.bytes);
}
