// Packs Fortran arrays into a halo object's strips, and unpacks them. Edges count from 1.
//
// The receiver of an edge that is declared only in bytes cannot know what type the sender packed. Such a strip
// therefore ends with the code of that type, which unpacking compares with its own.
#include <halyard.h>
#include <stdlib.h>
#include <string.h>

#include "api/binding_calls.h"
#include "arrays.h"
#include "bytes_calls.h"
#include "errors.h"
#include "notes.h"

// The notes on a halo object are one of these for each edge.
typedef struct {
  halyard_edge edge;
  halyard_strip_type type;
} EdgeNote;

static size_t with_type_code(size_t bytes) {
  return bytes == 0 || bytes > SIZE_MAX / 2 ? bytes : bytes + sizeof(TypeCode);
}

static int take_notes(halyard_halo halo, const halyard_edge* edges, const halyard_strip_type* types, size_t count) {
  EdgeNote* notes = resize_notes(halo, count * sizeof *notes);
  if (!notes) return refuse(HALYARD_NO_RESOURCES, "there is no memory for a list of %zu edges", count);
  for (size_t i = 0; i < count; i++) notes[i] = (EdgeNote){edges[i], types[i]};
  return HALYARD_OK;
}

int halyard_fortran_halo_create(halyard_group group, const halyard_edge* edges, const halyard_strip_type* types,
                                const int* bits, size_t count, halyard_halo* halo) {
  halyard_edge* longer = calloc(count + 1, sizeof *longer);
  if (!longer) {
    halyard_halo_create(group, NULL, 0, NULL);  // refused too, which breaks the group
    return refuse(HALYARD_NO_RESOURCES, "there is no memory for a list of %zu edges", count);
  }
  for (size_t i = 0; i < count; i++) {
    longer[i] = edges[i];
    if (types[i] != HALYARD_STRIP_BYTES) continue;
    longer[i].send_bytes = with_type_code(edges[i].send_bytes);
    longer[i].receive_bytes = with_type_code(edges[i].receive_bytes);
  }
  const int status = halyard_halo_create_rounded(group, longer, types, bits, count, halo);
  free(longer);
  if (!status) return take_notes(*halo, edges, types, count);
  if (status != HALYARD_MISMATCH) return status;
  return refuse(status, "%s (the Fortran module adds %zu bytes to each strip that has no declared type)",
                halyard_last_error()->message, sizeof(TypeCode));
}

static int require_declared_type(int type, halyard_strip_type declared) {
  if (declared == HALYARD_STRIP_FLOAT && type != CFI_type_float && type != CFI_type_float_Complex)
    return refuse(BAD_ARRAY, "an edge of HALYARD_STRIP_FLOAT takes reals or complex numbers of kind 4");
  if (declared == HALYARD_STRIP_DOUBLE && type != CFI_type_double && type != CFI_type_double_Complex)
    return refuse(BAD_ARRAY, "an edge of HALYARD_STRIP_DOUBLE takes reals or complex numbers of kind 8");
  return HALYARD_OK;
}

int halyard_fortran_halo_destroy(halyard_halo halo) {
  drop_notes(halo);
  return halyard_halo_destroy(halo);
}

// The library has accepted `halo` and `edge`.
static int read_strip(halyard_halo halo, int edge, const CFI_cdesc_t* data, const size_t* bytes, EdgeNote* note,
                      Layout* array) {
  const EdgeNote* notes = notes_of(halo);
  if (!notes) return refuse(HALYARD_INVALID_ARGUMENT, "the halo object could not be made");
  *note = notes[edge - 1];
  const int status = read_layout(data, bytes, array);
  return status ? status : require_declared_type(bytes ? CFI_type_other : data->type, note->type);
}

static int pack_strip(halyard_halo halo, int edge, const CFI_cdesc_t* data, const size_t* bytes) {
  void* strip = NULL;
  EdgeNote note = {0};
  Layout array = {0};
  int status = halyard_private_halo_outbox(halo, (size_t)edge - 1, NULL);
  if (!status) status = read_strip(halo, edge, data, bytes, &note, &array);
  if (!status) status = require_bytes(&array, note.edge.send_bytes);
  if (status || array.bytes == 0 || note.edge.member == HALYARD_NO_MEMBER) return status;
  status = halyard_private_halo_outbox(halo, (size_t)edge - 1, &strip);  // which gives up the last strip
  if (status) return status;
  pack(&array, strip);
  if (note.type == HALYARD_STRIP_BYTES) memcpy((char*)strip + array.bytes, &array.type, sizeof array.type);
  return HALYARD_OK;
}

// With no neighbour the array keeps its values, as it does in a receive from MPI_PROC_NULL.
static int unpack_strip(halyard_halo halo, int edge, const CFI_cdesc_t* data, const size_t* bytes) {
  const void* strip = NULL;
  EdgeNote note = {0};
  Layout array = {0};
  int status = halyard_private_halo_inbox(halo, (size_t)edge - 1, &strip);
  if (!status) status = read_strip(halo, edge, data, bytes, &note, &array);
  if (!status) status = require_bytes(&array, note.edge.receive_bytes);
  if (status || array.bytes == 0 || note.edge.member == HALYARD_NO_MEMBER) return status;
  TypeCode sent = 0;  // and still 0 if the neighbour has never packed this edge
  if (note.type == HALYARD_STRIP_BYTES) memcpy(&sent, (const char*)strip + array.bytes, sizeof sent);
  if (sent != 0) status = require_type(array.type, "be unpacked from a strip of", sent);
  if (!status) unpack(&array, strip);
  return status;
}

void halyard_fortran_halo_pack(const halyard_halo* halo, int edge, const CFI_cdesc_t* data, int* stat,
                               const size_t* bytes) {
  halyard_fortran_report(pack_strip(*halo, edge, data, bytes), stat);
}

void halyard_fortran_halo_unpack(const halyard_halo* halo, int edge, const CFI_cdesc_t* data, int* stat,
                                 const size_t* bytes) {
  halyard_fortran_report(unpack_strip(*halo, edge, data, bytes), stat);
}
