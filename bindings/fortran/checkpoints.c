// Adds Fortran arrays to a checkpoint.
#include <halyard.h>
#include <stdlib.h>

#include "arrays.h"
#include "errors.h"
#include "notes.h"

// A variable of a derived type, whose components may be allocated after it has been added.
typedef struct {
  Layout layout;
  size_t element_bytes;
  const TypeTable* allocating_type;  // or NULL
} Derived;

typedef struct {
  size_t count;
  Derived variables[];
} CheckpointNotes;

static int note_derived_type(halyard_checkpoint checkpoint, const Derived* variable) {
  CheckpointNotes* notes = notes_of(checkpoint);
  const size_t count = notes ? notes->count : 0;
  notes = resize_notes(checkpoint, sizeof *notes + (count + 1) * sizeof *variable);
  if (!notes) return refuse(HALYARD_NO_RESOURCES, "there is no memory for the list of a checkpoint's arrays");
  notes->variables[count] = *variable;
  notes->count = count + 1;
  return HALYARD_OK;
}

// Types with pointer components cannot be told from those with none, and a pass over all of them is too dear for each
// step.
static int check(halyard_checkpoint checkpoint, bool only_allocating_types) {
  halyard_checkpoint_info info = {.size = sizeof info};
  const CheckpointNotes* notes = notes_of(checkpoint);
  int status = notes ? (int)halyard_checkpoint_get_info(checkpoint, &info) : HALYARD_OK;  // the object may be gone
  for (size_t i = 0; notes && !status && i < notes->count; i++) {
    const Derived* variable = &notes->variables[i];
    if (variable->allocating_type || !only_allocating_types)
      status = require_no_component(&variable->layout, variable->element_bytes, variable->allocating_type);
  }
  return status;
}

// It comes before each restore, which would overwrite such a component with another process's address.
int halyard_fortran_checkpoint_check(halyard_checkpoint checkpoint) { return check(checkpoint, false); }

// A new job has yet to allocate the component when it restores, so an address must not get into the files.
int halyard_fortran_checkpoint_step(halyard_checkpoint checkpoint, uint64_t step) {
  const int status = check(checkpoint, true);
  return status ? status : (int)halyard_checkpoint_step(checkpoint, step);
}

int halyard_fortran_checkpoint_save(halyard_checkpoint checkpoint, uint64_t step) {
  const int status = check(checkpoint, false);
  return status ? status : (int)halyard_checkpoint_save(checkpoint, step);
}

int halyard_fortran_checkpoint_destroy(halyard_checkpoint checkpoint) {
  drop_notes(checkpoint);
  return halyard_checkpoint_destroy(checkpoint);
}

// `descriptor` is that of a variable to follow, or NULL. Its first word is the address of the elements.
static int add(halyard_checkpoint checkpoint, const char* name, const CFI_cdesc_t* data, void* const* descriptor) {
  Layout array;
  int status = read_layout(data, &array);
  if (status) return status;
  if (array.bytes != 0 && array.bytes != array.block_bytes)
    return refuse(BAD_ARRAY, "'%s' is not contiguous; add the whole array to the checkpoint", name);
  if (!descriptor) {
    status = halyard_checkpoint_add(checkpoint, name, array.base, array.bytes);
    if (status || data->type != CFI_type_struct) return status;
    const Description* description = description_of(data);
    return note_derived_type(checkpoint,
                             &(Derived){array, data->elem_len, description ? description->allocating_type : NULL});
  }
  if (data->rank == 0 || *descriptor != array.base)
    return refuse(BAD_ARRAY, "'%s' cannot be followed; give a pointer to an array, or an allocatable array", name);
  return halyard_checkpoint_add_pointer(checkpoint, name, descriptor, array.bytes);
}

int halyard_fortran_checkpoint_add_pointer(halyard_checkpoint checkpoint, const CFI_cdesc_t* name,
                                           const CFI_cdesc_t* data, void* const* descriptor) {
  char* text = NULL;
  int status = read_string(name, &text);
  if (!status) status = add(checkpoint, text, data, descriptor);
  free(text);
  return status;
}

void halyard_fortran_checkpoint_add(const halyard_checkpoint* checkpoint, const CFI_cdesc_t* name,
                                    const CFI_cdesc_t* data, int* stat) {
  halyard_fortran_report(halyard_fortran_checkpoint_add_pointer(*checkpoint, name, data, NULL), stat);
}

#ifdef GENERICS_OVERLAP
static int add_polymorphic(const Descriptor* checkpoint, const char* name, size_t letters, const void* array,
                           int rank) {
  if (checkpoint->rank != 0)
    return refuse(HALYARD_INVALID_ARGUMENT, "give one checkpoint object, and not an array of them");
  const CFI_cdesc_t text = {.base_addr = (char*)name, .elem_len = letters, .type = CFI_type_char};
  Description data = describe_typed(array, rank);
  if (data.array.type == CFI_type_struct || data.array.type == CFI_type_char)
    data = halyard_fortran_describe_polymorphic(array, rank);
  return halyard_fortran_checkpoint_add_pointer(*(halyard_checkpoint*)checkpoint->base, &text,
                                                (const CFI_cdesc_t*)&data, NULL);
}

// The bodies of add.inc's procedures, by gfortran's names and calling convention.
#define ADD(rank)                                                                                              \
  void __halyard_checkpoints_MOD_add_##rank(const Descriptor* checkpoint, const char* name, const void* array, \
                                            int* stat, size_t letters) {                                       \
    halyard_fortran_report(add_polymorphic(checkpoint, name, letters, array, rank), stat);                     \
  }
// clang-format off
ADD(1) ADD(2) ADD(3) ADD(4) ADD(5) ADD(6) ADD(7) ADD(8) ADD(9) ADD(10) ADD(11) ADD(12) ADD(13) ADD(14) ADD(15)
#endif
