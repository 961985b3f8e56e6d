// Reads gfortran's own descriptions of an argument, for what the standard's descriptor leaves out or gets wrong.
#include "arrays.h"
#include "callers.h"
#include "errors.h"

// As it has been laid out since version 8.
struct GfortranDescriptor {
  void* base;
  size_t offset, element_bytes;
  int32_t version;
  int8_t rank, type;
  int16_t attribute;
  size_t span;  // the size of the things that the strides count
  struct {
    ptrdiff_t stride, lower, upper;
  } dim[];
};

const CFI_cdesc_t* translate(const GfortranDescriptor* own, CFI_cdesc_t* array) {
  if (!own) return NULL;
  *array = (CFI_cdesc_t){.base_addr = own->base, .type = CFI_type_struct};
  if (!own->base) return array;  // and the rest of `own` may never have been set
  array->rank = own->rank;
  array->elem_len = own->element_bytes;
  for (int i = 0; i < own->rank; i++) {
    const size_t span = own->span > own->element_bytes ? own->span : own->element_bytes;
    array->dim[i] =
        (CFI_dim_t){.extent = own->dim[i].upper - own->dim[i].lower + 1, .sm = own->dim[i].stride * (CFI_index_t)span};
  }
  return array;
}

bool is_part_of_each_element(const CFI_cdesc_t* array, const GfortranDescriptor* own) {
  return own && own->base && array->rank > 0 && own->span > array->elem_len;
}

bool is_gfortran_descriptor(const void* descriptor, const CFI_cdesc_t* array) {
  const GfortranDescriptor* own = descriptor;
  return own->element_bytes == array->elem_len && own->rank == array->rank;
}

size_t contiguous_bytes(const void* descriptor) {
  const GfortranDescriptor* own = descriptor;
  ptrdiff_t count = 1;
  bool has_gaps = false;
  for (int axis = 0; axis < own->rank; ++axis) {
    const ptrdiff_t extent = own->dim[axis].upper - own->dim[axis].lower + 1;
    if (extent <= 0) return 0;
    has_gaps |= extent > 1 && own->dim[axis].stride != count;
    count *= extent;
  }
  return has_gaps ? SIZE_MAX : (size_t)count * own->element_bytes;
}

static void* identity(void* address) { return address; }

typedef void* Identity(void*);
Identity* halyard_fortran_identity(void) { return identity; }

// What follows the address of a class(*) scalar, or the descriptor of a class(*) array.
typedef struct {
  const struct {
    int32_t hash;
    size_t bytes;
    void *parent, *initial_value, *copy;
    void* finalize;  // NULL unless the type has an allocatable component or a final procedure, at any depth
  } * type;
  size_t length;  // of a string, and otherwise 0
} DynamicType;

enum { DERIVED_TYPE = 5 };         // in a descriptor's `type`
enum { FIRST_WITH_NO_SPAN = 15 };  // see halyard_plain.F90

static size_t refuse_count(const char* reason) {
  refuse(BAD_ARRAY, "%s", reason);
  return REFUSED_COUNT;
}

// NULL if the `caller` is known to set the span of a class(*) array.
static const char* doubt_about_compiler(const void* caller) {
  const int version = newest_gcc_around(caller);
  if (version == 0)
    return "this program's file does not name its compilers, and this module would misread the arrays of a derived "
           "type of gfortran 15 or later; keep the file readable and its .comment section, or pass each element alone";
  if (version >= FIRST_WITH_NO_SPAN)
    return "this program has code from GCC 15 or later, whose arrays of a derived type an older gfortran's module "
           "would misread; build the module and the program with one gfortran, as "
           "share/halyard/fortran/CMakeLists.txt says";
  return NULL;
}

size_t view_as_bytes(void* const* variable, int rank, size_t count, const void* caller, CFI_cdesc_t* view) {
  const GfortranDescriptor* array = rank > 0 ? (const void*)variable : NULL;
  const DynamicType* dynamic = array ? (const void*)&array->dim[rank] : (const void*)&variable[1];
  const size_t element_bytes = dynamic->type ? dynamic->type->bytes * (dynamic->length ? dynamic->length : 1) : 0;
  const bool is_empty_string = element_bytes == 1 && count == 0;

  *view = (CFI_cdesc_t){.base_addr = *variable, .elem_len = 1, .rank = rank + 1, .type = CFI_type_int8_t};
  for (int i = 0; i < view->rank; i++) view->dim[i] = (CFI_dim_t){.extent = 1, .sm = 1};
  view->dim[0].extent = is_empty_string ? 0 : (CFI_index_t)element_bytes;
  if (!*variable) {
    view->dim[0].extent = 0;
    return count == 0 ? 0 : refuse_count("a variable is not allocated, or not associated");
  }
  for (int i = 0; i < rank; i++) {
    const CFI_index_t extent = array->dim[i].upper - array->dim[i].lower + 1;
    view->dim[i + 1].extent = extent > 0 ? extent : 0;
    view->dim[i + 1].sm = array->dim[i].stride * (CFI_index_t)element_bytes;
  }
  if (dynamic->type && dynamic->type->finalize) return refuse_count(MORE_THAN_ITS_BYTES);
  const char* const doubt = array && count != 0 && array->type == DERIVED_TYPE ? doubt_about_compiler(caller) : NULL;
  if (doubt) return refuse_count(doubt);
  if (array && count != 0 && (array->span > element_bytes || array->element_bytes != element_bytes))
    return refuse_count(
        "gfortran may misplace a part of each element, such as cells%inner, or a polymorphic array; copy the part to "
        "an array of its own, and pass a polymorphic one from inside SELECT TYPE");
  return count;
}
