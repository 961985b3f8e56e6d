// The calls that take a Fortran array as it is: any type, any rank, and any section, contiguous or not.
#include <ISO_Fortran_binding.h>
#include <halyard.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { BAD_ARRAY = -1 };  // HALYARD_BAD_ARRAY in the module

static _Thread_local char refusal_message[160];

static int refuse(const char* why) {
  snprintf(refusal_message, sizeof refusal_message, "%s", why);
  return BAD_ARRAY;
}

static int refuse_size(size_t found, size_t wanted) {
  snprintf(refusal_message, sizeof refusal_message, "an array has %zu bytes where %zu are needed", found, wanted);
  return BAD_ARRAY;
}

// An array's elements, in order, as equal blocks of contiguous bytes that are repeated along `dimensions` strides.
typedef struct {
  char* base;
  size_t bytes;
  size_t block_bytes;
  int dimensions;
  CFI_index_t count[CFI_MAX_RANK];
  CFI_index_t stride[CFI_MAX_RANK];
} Layout;

// The last extent of an assumed-size array, such as a(*), is -1. gfortran says the same of an empty a(5:3).
static bool is_unsized(const CFI_cdesc_t* array) { return array->rank > 0 && array->dim[array->rank - 1].extent == -1; }
static const char kUnsized[] = "the size of an assumed-size array is not known; pass a section, such as a(1:n)";

static Layout layout_of(const CFI_cdesc_t* array) {
  Layout layout = {.base = array->base_addr, .bytes = array->elem_len, .block_bytes = array->elem_len};
  for (int i = 0; i < array->rank; i++) {
    const CFI_dim_t dimension = array->dim[i];
    if (dimension.extent <= 0) return (Layout){.base = array->base_addr};
    layout.bytes *= dimension.extent;
    if (dimension.extent == 1) continue;
    if (layout.dimensions == 0 && dimension.sm == (CFI_index_t)layout.block_bytes) {
      layout.block_bytes = layout.bytes;
    } else {
      layout.count[layout.dimensions] = dimension.extent;
      layout.stride[layout.dimensions++] = dimension.sm;
    }
  }
  return layout;
}

typedef enum { PACK, UNPACK } Direction;

static void copy(const Layout* array, char* packed, Direction direction) {
  CFI_index_t at[CFI_MAX_RANK] = {0}, offset = 0;
  for (size_t done = 0; done < array->bytes; done += array->block_bytes) {
    char *block = array->base + offset, *place = packed + done;
    memcpy(direction == PACK ? place : block, direction == PACK ? block : place, array->block_bytes);
    for (int i = 0; i < array->dimensions; i++) {
      offset += array->stride[i];
      if (++at[i] < array->count[i]) break;
      offset -= array->stride[i] * at[i];
      at[i] = 0;
    }
  }
}

// The array's elements side by side: in place if they already are, and otherwise a copy. NULL if memory has run out.
static char* make_contiguous(const Layout* array) {
  if (array->dimensions == 0) return array->base;
  char* packed = malloc(array->bytes);
  if (packed) copy(array, packed, PACK);
  return packed;
}

static void release_contiguous(const Layout* array, char* packed, bool changed) {
  if (array->dimensions == 0 || !packed) return;
  if (changed) copy(array, packed, UNPACK);
  free(packed);
}

// How `remote` lies, against a local side that is packed.
static int find_strides(const Layout* remote, const Layout* local, halyard_strides* strides) {
  if (local->bytes != remote->bytes) return refuse_size(local->bytes, remote->bytes);
  if (remote->dimensions > 2)
    return refuse("a section of a symmetric array may have gaps along two dimensions at most");
  *strides = (halyard_strides){.block_bytes = remote->block_bytes, .count = {1, 1}};
  for (int i = 0; i < remote->dimensions; i++) {
    if (remote->stride[i] < 0) return refuse("a section of a symmetric array may not run backwards");
    strides->count[i] = remote->count[i];
    strides->remote_stride[i] = remote->stride[i];
    strides->local_stride[i] = remote->block_bytes * (i == 0 ? 1 : remote->count[0]);
  }
  return HALYARD_OK;
}

static const char kNoMemory[] = "there is no memory for a contiguous copy of an array section";

int halyard_fortran_put(const CFI_cdesc_t* target, const CFI_cdesc_t* source, uint64_t* signal, uint64_t value, int op,
                        int rank) {
  if (is_unsized(target) || is_unsized(source)) return refuse(kUnsized);
  const Layout there = layout_of(target), here = layout_of(source);
  halyard_strides strides;
  if (find_strides(&there, &here, &strides)) return BAD_ARRAY;
  char* packed = make_contiguous(&here);
  if (!packed && here.bytes) return refuse(kNoMemory);
  const halyard_context context = HALYARD_DEFAULT_CONTEXT;
  const int status = there.dimensions
                         ? halyard_put_strided(context, there.base, packed, &strides, signal, value, op, rank)
                     : signal ? halyard_put_signal(context, there.base, packed, here.bytes, signal, value, op, rank)
                              : halyard_put(context, there.base, packed, here.bytes, rank);
  release_contiguous(&here, packed, false);
  return status;
}

int halyard_fortran_get(const CFI_cdesc_t* destination, const CFI_cdesc_t* target, int rank) {
  if (is_unsized(target) || is_unsized(destination)) return refuse(kUnsized);
  const Layout there = layout_of(target), here = layout_of(destination);
  halyard_strides strides;
  if (find_strides(&there, &here, &strides)) return BAD_ARRAY;
  char* packed = make_contiguous(&here);
  if (!packed && here.bytes) return refuse(kNoMemory);
  const halyard_context context = HALYARD_DEFAULT_CONTEXT;
  const int status = there.dimensions ? halyard_get_strided(context, packed, there.base, &strides, rank)
                                      : halyard_get(context, packed, there.base, here.bytes, rank);
  release_contiguous(&here, packed, true);
  return status;
}

int halyard_fortran_broadcast(halyard_group group, const CFI_cdesc_t* data, int root) {
  if (is_unsized(data)) return refuse(kUnsized);
  const Layout array = layout_of(data);
  char* packed = make_contiguous(&array);
  if (!packed && array.bytes) return refuse(kNoMemory);
  const int status = halyard_broadcast(group, packed, array.bytes, root);
  release_contiguous(&array, packed, true);
  return status;
}

int halyard_fortran_allgather(halyard_group group, const CFI_cdesc_t* mine, const CFI_cdesc_t* all) {
  if (is_unsized(mine) || is_unsized(all)) return refuse(kUnsized);
  const Layout part = layout_of(mine), whole = layout_of(all);
  int members = 0, status = halyard_group_size(group, &members);
  if (status) return status;
  if (whole.bytes != members * part.bytes) return refuse_size(whole.bytes, members * part.bytes);
  char *from = make_contiguous(&part), *to = make_contiguous(&whole);
  status = (from && to) || !part.bytes ? (int)halyard_allgather(group, from, to, part.bytes) : refuse(kNoMemory);
  release_contiguous(&part, from, false);
  release_contiguous(&whole, to, true);
  return status;
}

int halyard_fortran_allreduce(halyard_group group, const CFI_cdesc_t* data, int reduction) {
  const int type = data->type == CFI_type_float     ? HALYARD_FLOAT
                   : data->type == CFI_type_double  ? HALYARD_DOUBLE
                   : data->type == CFI_type_int32_t ? HALYARD_INT32
                   : data->type == CFI_type_int64_t ? HALYARD_INT64
                                                    : -1;
  if (type < 0) return refuse("a reduction takes integers or reals of 4 or 8 bytes");
  if (is_unsized(data)) return refuse(kUnsized);
  const Layout array = layout_of(data);
  char* packed = make_contiguous(&array);
  if (!packed && array.bytes) return refuse(kNoMemory);
  const int status = halyard_allreduce(group, packed, packed, array.bytes / data->elem_len, type, reduction);
  release_contiguous(&array, packed, true);
  return status;
}

// In these two, edges count from 1.
int halyard_fortran_halo_pack(halyard_halo halo, const halyard_edge* edges, int edge, const CFI_cdesc_t* data) {
  void* strip = NULL;
  const int status = halyard_halo_outbox(halo, (size_t)edge - 1, &strip);
  if (status) return status;
  const Layout array = layout_of(data);
  if (array.bytes != edges[edge - 1].send_bytes) return refuse_size(array.bytes, edges[edge - 1].send_bytes);
  copy(&array, strip, PACK);
  return HALYARD_OK;
}

int halyard_fortran_halo_unpack(halyard_halo halo, const halyard_edge* edges, int edge, const CFI_cdesc_t* data) {
  const void* strip = NULL;
  const int status = halyard_halo_inbox(halo, (size_t)edge - 1, &strip);
  if (status) return status;
  const Layout array = layout_of(data);
  if (array.bytes != edges[edge - 1].receive_bytes) return refuse_size(array.bytes, edges[edge - 1].receive_bytes);
  copy(&array, (char*)strip, UNPACK);
  return HALYARD_OK;
}

// Fills `text` as Fortran does, with blanks at the end.
void halyard_fortran_message(int status, const CFI_cdesc_t* text) {
  const char* message = status == HALYARD_OK  ? ""
                        : status == BAD_ARRAY ? refusal_message
                                              : halyard_last_error()->message;
  memset(text->base_addr, ' ', text->elem_len);
  memcpy(text->base_addr, message, strnlen(message, text->elem_len));
}

// The library never hears of a bad array, so its last error may be an older one.
static _Thread_local int failed_rank = -1;

void halyard_fortran_note_failure(int status) { failed_rank = status == BAD_ARRAY ? -1 : halyard_last_error()->rank; }
int halyard_fortran_failed_rank(void) { return failed_rank; }
