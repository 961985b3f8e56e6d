// Packs Fortran arrays into a halo object's strips, and unpacks them. Edges count from 1.
//
// The receiver of an edge that is declared only in bytes cannot know what type the sender packed. Such a strip
// therefore ends with the code of that type, which unpacking compares with its own.
#include <halyard.h>
#include <stdlib.h>
#include <string.h>

#include "arrays.h"
#include "errors.h"

static size_t with_type_code(size_t bytes) {
  return bytes == 0 || bytes > SIZE_MAX / 2 ? bytes : bytes + sizeof(TypeCode);
}

int halyard_fortran_halo_create(halyard_group group, const halyard_edge* edges, const halyard_strip_type* types,
                                size_t count, halyard_halo* halo) {
  halyard_edge* longer = calloc(count + 1, sizeof *longer);
  if (!longer) return refuse(HALYARD_NO_RESOURCES, "there is no memory for a list of %zu edges", count);
  for (size_t i = 0; i < count; i++) {
    longer[i] = edges[i];
    if (types[i] != HALYARD_STRIP_BYTES) continue;
    longer[i].send_bytes = with_type_code(edges[i].send_bytes);
    longer[i].receive_bytes = with_type_code(edges[i].receive_bytes);
  }
  const int status = halyard_halo_create_typed(group, longer, types, count, halo);
  free(longer);
  if (status != HALYARD_MISMATCH) return status;
  return refuse(status, "%s (the Fortran module adds %zu bytes to each strip that has no declared type)",
                halyard_last_error()->message, sizeof(TypeCode));
}

static int require_declared_type(const CFI_cdesc_t* data, halyard_strip_type declared) {
  const CFI_type_t type = data->type;
  if (declared == HALYARD_STRIP_FLOAT && type != CFI_type_float && type != CFI_type_float_Complex)
    return refuse(BAD_ARRAY, "an edge of HALYARD_STRIP_FLOAT takes reals or complex numbers of kind 4");
  if (declared == HALYARD_STRIP_DOUBLE && type != CFI_type_double && type != CFI_type_double_Complex)
    return refuse(BAD_ARRAY, "an edge of HALYARD_STRIP_DOUBLE takes reals or complex numbers of kind 8");
  return HALYARD_OK;
}

int halyard_fortran_halo_pack(halyard_halo halo, const halyard_edge* edges, const halyard_strip_type* types, int edge,
                              const CFI_cdesc_t* data) {
  void* strip = NULL;
  Layout array;
  int status = halyard_halo_outbox(halo, (size_t)edge - 1, &strip);
  if (!status) status = read_layout(data, &array);
  if (!status) status = require_declared_type(data, types[edge - 1]);
  if (!status) status = require_bytes(&array, edges[edge - 1].send_bytes);
  if (status || array.bytes == 0 || edges[edge - 1].member == HALYARD_NO_MEMBER) return status;
  pack(&array, strip);
  const TypeCode type = type_of(data);
  if (types[edge - 1] == HALYARD_STRIP_BYTES) memcpy((char*)strip + array.bytes, &type, sizeof type);
  return HALYARD_OK;
}

// With no neighbour the array keeps its values, as it does in a receive from MPI_PROC_NULL.
int halyard_fortran_halo_unpack(halyard_halo halo, const halyard_edge* edges, const halyard_strip_type* types, int edge,
                                const CFI_cdesc_t* data) {
  const void* strip = NULL;
  Layout array;
  int status = halyard_halo_inbox(halo, (size_t)edge - 1, &strip);
  if (!status) status = read_layout(data, &array);
  if (!status) status = require_declared_type(data, types[edge - 1]);
  if (!status) status = require_bytes(&array, edges[edge - 1].receive_bytes);
  if (status || array.bytes == 0 || edges[edge - 1].member == HALYARD_NO_MEMBER) return status;
  TypeCode sent = 0;  // and still 0 if the neighbour has never packed this edge
  if (types[edge - 1] == HALYARD_STRIP_BYTES) memcpy(&sent, (const char*)strip + array.bytes, sizeof sent);
  if (sent != 0) status = require_type(type_of(data), "be unpacked from a strip of", sent);
  if (!status) unpack(&array, strip);
  return status;
}
