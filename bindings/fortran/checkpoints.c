// Adds Fortran arrays to a checkpoint.
#include <halyard.h>
#include <stdlib.h>

#include "api/binding_calls.h"
#include "arrays.h"
#include "bytes_calls.h"
#include "errors.h"
#include "kept.h"
#include "notes.h"

// As contiguous_bytes, where a compiler's own descriptors are the standard's, as flang's are.
static size_t standard_contiguous_bytes(const void* descriptor) {
  const CFI_cdesc_t* array = descriptor;
  size_t bytes = array->elem_len;
  bool has_gaps = false;
  for (int axis = 0; axis < array->rank; ++axis) {
    if (array->dim[axis].extent <= 0) return 0;
    has_gaps |= array->dim[axis].extent > 1 && array->dim[axis].sm != (CFI_index_t)bytes;
    bytes *= (size_t)array->dim[axis].extent;
  }
  return has_gaps ? SIZE_MAX : bytes;
}

static bool is_standard_descriptor(const void* descriptor, const CFI_cdesc_t* array) {
  const CFI_cdesc_t* own = descriptor;
  return own->elem_len == array->elem_len && own->version == array->version && own->rank == array->rank;
}

// `followed` is the descriptor of a variable to follow, or NULL. Its first word is the address of the elements.
static int add(halyard_checkpoint checkpoint, const char* name, const CFI_cdesc_t* data, const size_t* bytes,
               bool is_part, void* const* followed) {
  Layout array;
  int status = read_layout(data, bytes, &array);
  if (status) return status;
  if (is_part || !is_contiguous(&array))
    return refuse(BAD_ARRAY, "'%s' is not contiguous; add the whole array to the checkpoint", name);
  if (!followed) {
    status = halyard_checkpoint_add(checkpoint, name, array.base, array.bytes);
    return status ? status : keep_array(checkpoint, 0, array.base, array.bytes == 0);
  }
  if (data->rank == 0 || *followed != array.base)
    return refuse(BAD_ARRAY, "'%s' cannot be followed; give a pointer to an array, or an allocatable array", name);
  if (IS_GFORTRAN)
    return halyard_private_checkpoint_add_pointer(checkpoint, name, followed, array.bytes,
                                                  is_gfortran_descriptor(followed, data) ? contiguous_bytes : NULL);
  if (!is_standard_descriptor(followed, data))
    return refuse(BAD_ARRAY, "'%s' cannot be followed with this compiler; add it with halyard_checkpoint_add", name);
  return halyard_private_checkpoint_add_pointer(checkpoint, name, followed, array.bytes, standard_contiguous_bytes);
}

void halyard_fortran_checkpoint_add(const halyard_checkpoint* checkpoint, const CFI_cdesc_t* name,
                                    const CFI_cdesc_t* data, const GfortranDescriptor* own, void* const* followed,
                                    int* stat) {
  char* text = NULL;
  int status = read_string(name, &text);
  if (!status) status = add(*checkpoint, text, data, NULL, is_part_of_each_element(data, own), followed);
  free(text);
  halyard_fortran_report(status, stat);
}

void halyard_fortran_checkpoint_add_bytes(const halyard_checkpoint* checkpoint, const CFI_cdesc_t* name,
                                          const CFI_cdesc_t* data, const size_t* bytes, int* stat) {
  const bool is_part = data->rank > 0 && data->dim[0].sm != (CFI_index_t)data->elem_len;
  char* text = NULL;
  int status = read_string(name, &text);
  if (!status) status = add(*checkpoint, text, data, bytes, is_part, NULL);
  free(text);
  halyard_fortran_report(status, stat);
}

int halyard_fortran_checkpoint_add_grid(halyard_checkpoint checkpoint, halyard_grid grid) {
  const int status = halyard_checkpoint_add_grid(checkpoint, grid);
  return status ? status : keep_arrays_of(grid, checkpoint);
}

int halyard_fortran_checkpoint_destroy(halyard_checkpoint checkpoint) {
  drop_notes(checkpoint);
  forget_arrays(checkpoint);
  return halyard_checkpoint_destroy(checkpoint);
}

// Only a loop's first call touches the arrays, and a program may free them after its last step. A checkpoint has notes
// once its loop has begun.
int halyard_fortran_checkpoint_loop(halyard_checkpoint checkpoint, int* status, uint64_t* step) {
  const int refusal = notes_of(checkpoint) ? HALYARD_OK : require_kept_arrays(checkpoint, NULL, 0);
  if (refusal) return *status = refusal, false;
  const int goes_on = halyard_checkpoint_loop(checkpoint, (halyard_status*)status, step);
  if (goes_on) resize_notes(checkpoint, 0);
  return goes_on;
}

int halyard_fortran_checkpoint_step(halyard_checkpoint checkpoint, uint64_t step) {
  const int status = require_kept_arrays(checkpoint, NULL, 0);
  return status ? status : (int)halyard_checkpoint_step(checkpoint, step);
}

int halyard_fortran_checkpoint_save(halyard_checkpoint checkpoint, uint64_t step) {
  const int status = require_kept_arrays(checkpoint, NULL, 0);
  return status ? status : (int)halyard_checkpoint_save(checkpoint, step);
}

int halyard_fortran_checkpoint_restore(halyard_checkpoint checkpoint, uint64_t* step) {
  const int status = require_kept_arrays(checkpoint, NULL, 0);
  return status ? status : (int)halyard_checkpoint_restore(checkpoint, step);
}

void halyard_fortran_checkpoint_track(const halyard_checkpoint* checkpoint, const CFI_cdesc_t* name, int* stat) {
  char* text = NULL;
  int status = read_string(name, &text);
  if (!status) status = halyard_checkpoint_track(*checkpoint, text);
  free(text);
  halyard_fortran_report(status, stat);
}

// A section with gaps counts from its lowest element to its highest.
void halyard_fortran_checkpoint_changed(const halyard_checkpoint* checkpoint, const CFI_cdesc_t* data, int* stat) {
  Layout array;
  int status = read_layout(data, NULL, &array);
  if (!status && array.bytes > 0) {
    const char* lowest = data->base_addr;
    size_t bytes = data->elem_len;
    for (int axis = 0; axis < data->rank; ++axis) {
      const CFI_index_t reach = (data->dim[axis].extent - 1) * data->dim[axis].sm;
      if (reach < 0) lowest += reach;
      bytes += (size_t)labs(reach);
    }
    status = halyard_checkpoint_changed(*checkpoint, lowest, bytes);
  }
  halyard_fortran_report(status, stat);
}
