// Packs Fortran arrays into a halo object's strips, and unpacks them. Edges count from 1.
//
// An edge is declared in bytes, so its receiver cannot know what type the sender packed. Each strip therefore ends
// with the code of that type, which unpacking compares with its own.
#include <halyard.h>
#include <stdlib.h>
#include <string.h>

#include "arrays.h"
#include "errors.h"

static size_t with_type_code(size_t bytes) {
  return bytes == 0 || bytes > SIZE_MAX / 2 ? bytes : bytes + sizeof(TypeCode);
}

int halyard_fortran_halo_create(halyard_group group, const halyard_edge* edges, size_t count, halyard_halo* halo) {
  halyard_edge* longer = calloc(count + 1, sizeof *longer);
  if (!longer) return refuse(HALYARD_NO_RESOURCES, "there is no memory for a list of %zu edges", count);
  for (size_t i = 0; i < count; i++) {
    longer[i] = edges[i];
    longer[i].send_bytes = with_type_code(edges[i].send_bytes);
    longer[i].receive_bytes = with_type_code(edges[i].receive_bytes);
  }
  const int status = halyard_halo_create(group, longer, count, halo);
  free(longer);
  if (status != HALYARD_MISMATCH) return status;
  return refuse(status, "%s (the Fortran module adds %zu bytes to each strip, for its type)",
                halyard_last_error()->message, sizeof(TypeCode));
}

int halyard_fortran_halo_pack(halyard_halo halo, const halyard_edge* edges, int edge, const CFI_cdesc_t* data) {
  void* strip = NULL;
  Layout array;
  int status = halyard_halo_outbox(halo, (size_t)edge - 1, &strip);
  if (!status) status = read_layout(data, &array);
  if (!status) status = require_bytes(&array, edges[edge - 1].send_bytes);
  if (status || array.bytes == 0) return status;
  const TypeCode type = type_of(data);
  pack(&array, strip);
  memcpy((char*)strip + array.bytes, &type, sizeof type);
  return HALYARD_OK;
}

int halyard_fortran_halo_unpack(halyard_halo halo, const halyard_edge* edges, int edge, const CFI_cdesc_t* data) {
  const void* strip = NULL;
  Layout array;
  int status = halyard_halo_inbox(halo, (size_t)edge - 1, &strip);
  if (!status) status = read_layout(data, &array);
  if (!status) status = require_bytes(&array, edges[edge - 1].receive_bytes);
  if (status || array.bytes == 0) return status;
  TypeCode sent = 0;  // and still 0 if the neighbour has never packed this edge
  memcpy(&sent, (const char*)strip + array.bytes, sizeof sent);
  if (sent != 0) status = require_type(type_of(data), "be unpacked from a strip of", sent);
  if (!status) unpack(&array, strip);
  return status;
}
