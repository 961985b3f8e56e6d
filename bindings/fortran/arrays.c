#define _GNU_SOURCE
#include "arrays.h"

#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "errors.h"

// Moves `at` to the array's next block, and returns the distance to it.
static CFI_index_t next_block(const Layout* array, CFI_index_t* at) {
  CFI_index_t distance = 0;
  for (int i = 0; i < array->dimensions; i++) {
    distance += array->stride[i];
    if (++at[i] < array->count[i]) break;
    distance -= array->stride[i] * at[i];
    at[i] = 0;
  }
  return distance;
}

enum { TYPE_BITS = 16 };  // of a descriptor's type; the element's size goes above them
enum { BYTES = 1 << TYPE_BITS | CFI_type_struct };

// A string's length is left out, so that strings may be cut into other lengths.
static TypeCode type_of(const CFI_cdesc_t* array) {
  const size_t bytes = array->type == CFI_type_char ? 1 : array->elem_len;
  return (TypeCode)bytes << TYPE_BITS | (uint16_t)array->type;
}

int read_layout(const CFI_cdesc_t* array, const size_t* bytes, Layout* layout) {
  const TypeCode type = bytes ? BYTES : type_of(array);
  // Field by field, since clearing the counts and strides would take as long as a small put.
  layout->base = array->base_addr;
  layout->type = type;
  layout->bytes = layout->block_bytes = array->elem_len;
  layout->dimensions = 0;
  if (bytes && *bytes == REFUSED_COUNT) return BAD_ARRAY;
  if (bytes && is_more_than_its_bytes(array)) return refuse(BAD_ARRAY, MORE_THAN_ITS_BYTES);
  if (array->type == CFI_type_other)
    return refuse(BAD_ARRAY, "the type of a polymorphic variable is not known; pass it from inside SELECT TYPE");
  if (array->rank == 0 && array->type == CFI_type_cptr)
    return refuse(BAD_ARRAY, "gfortran passes a scalar c_ptr as what it points to; put it in an array of one element");
  // The last extent of an assumed-size array, such as a(*), is -1. gfortran says the same of an empty a(5:3).
  if (array->rank > 0 && array->dim[array->rank - 1].extent == -1)
    return refuse(BAD_ARRAY, "the size of an assumed-size array is not known; pass a section, such as a(1:n)");
  for (int i = 0; i < array->rank; i++) {
    const CFI_dim_t dimension = array->dim[i];
    if (dimension.extent <= 0) {
      *layout = (Layout){.base = array->base_addr, .type = type};
      break;
    }
    layout->bytes *= dimension.extent;
    if (dimension.extent == 1) continue;
    const int last = layout->dimensions - 1;
    if (layout->dimensions == 0 && dimension.sm == (CFI_index_t)layout->block_bytes) {
      layout->block_bytes = layout->bytes;
    } else if (last >= 0 && dimension.sm == layout->stride[last] * layout->count[last]) {
      layout->count[last] *= dimension.extent;
    } else {
      layout->count[layout->dimensions] = dimension.extent;
      layout->stride[layout->dimensions++] = dimension.sm;
    }
  }
  // flang describes a null pointer as an empty array. gfortran may give an empty array no address.
  if ((layout->bytes != 0 || !IS_GFORTRAN) && !layout->base)
    return refuse(BAD_ARRAY, "an array is not allocated, or not associated");
  if (!bytes || *bytes == layout->bytes) return HALYARD_OK;
  return refuse(BAD_ARRAY,
                "a variable has %zu bytes where the call's count says %zu; count the whole of it, and pass a "
                "polymorphic one from inside SELECT TYPE",
                layout->bytes, *bytes);
}

int read_string(const CFI_cdesc_t* text, char** copy) {
  const char* letters = text ? text->base_addr : NULL;
  size_t length = letters ? text->elem_len : 0;
  while (length > 0 && letters[length - 1] == ' ') length--;
  *copy = strndup(letters ? letters : "", length);
  return *copy ? HALYARD_OK : refuse(HALYARD_NO_RESOURCES, "there is no memory for a name");
}

int require_bytes(const Layout* array, size_t bytes) {
  if (array->bytes == bytes) return HALYARD_OK;
  return refuse(BAD_ARRAY, "an array has %zu bytes where %zu are needed", array->bytes, bytes);
}

void pack(const Layout* array, char* packed) {
  CFI_index_t at[CFI_MAX_RANK] = {0}, offset = 0;
  for (size_t done = 0; done < array->bytes; done += array->block_bytes, offset += next_block(array, at))
    memcpy(packed + done, array->base + offset, array->block_bytes);
}

void unpack(const Layout* array, const char* packed) {
  CFI_index_t at[CFI_MAX_RANK] = {0}, offset = 0;
  for (size_t done = 0; done < array->bytes; done += array->block_bytes, offset += next_block(array, at))
    memcpy(array->base + offset, packed + done, array->block_bytes);
}

bool is_contiguous(const Layout* array) { return array->dimensions == 0 || array->bytes == 0; }

int make_contiguous(const Layout* array, char** packed) {
  *packed = is_contiguous(array) ? array->base : malloc(array->bytes);
  if (is_contiguous(array)) return HALYARD_OK;
  if (!*packed) return refuse(HALYARD_NO_RESOURCES, "there is no memory for a contiguous copy of an array section");
  pack(array, *packed);
  return HALYARD_OK;
}

void release_contiguous(const Layout* array, char* packed, bool changed) {
  if (is_contiguous(array) || !packed) return;
  if (changed) unpack(array, packed);
  free(packed);
}

enum Family { OTHER, INTEGER, REAL, COMPLEX };

static enum Family family_of(TypeCode code) {
  const int type = (int16_t)code;
  if (type == CFI_type_float || type == CFI_type_double) return REAL;
  if (type == CFI_type_float_Complex || type == CFI_type_double_Complex) return COMPLEX;
  const bool is_integer =
      type == CFI_type_int8_t || type == CFI_type_int16_t || type == CFI_type_int32_t || type == CFI_type_int64_t;
  return is_integer ? INTEGER : OTHER;
}

uint8_t number_code(TypeCode code) { return family_of(code) == OTHER ? 0 : family_of(code) << 6 | code >> TYPE_BITS; }

typedef struct {
  char text[64];
} TypeName;

static TypeName name_of(TypeCode code) {
  if (code == BYTES) return (TypeName){"plain bytes"};
  static const char* const families[] = {"elements of another type", "integers", "reals", "complex numbers"};
  const char* family = (int16_t)code == CFI_type_char ? "characters" : families[family_of(code)];
  TypeName name;
  snprintf(name.text, sizeof name.text, "%lld-byte %s", (long long)(code >> TYPE_BITS), family);
  return name;
}

int require_type(TypeCode found, const char* verb, TypeCode wanted) {
  if (found == wanted) return HALYARD_OK;
  return refuse(BAD_ARRAY, "an array of %s cannot %s %s; values are never converted, so use one type and kind",
                name_of(found).text, verb, name_of(wanted).text);
}
