#define _GNU_SOURCE
#include "components.h"

#include <halyard.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "errors.h"

typedef struct {
  uint64_t stride, lower, upper;
} Dimension;

struct TypeTable {
  int32_t hash;
  size_t bytes;
  const void *parent, *initial_value;
  void (*assign)(const void* from, void* to);
  const void* finalize;  // set if the type has an allocatable component or a final procedure
};

static bool is_mapped(char* address) {
  unsigned char resident = 0;
  return mincore(address - (uintptr_t)address % getpagesize(), 1, &resident) == 0;
}

// Numbers do not pass for one: two words must be small, a third must follow from the rest, and a fourth be an address.
static bool is_descriptor(const char* at, size_t room) {
  Descriptor found;
  memcpy(&found, at, sizeof found);
  if (found.version != 0 || found.attribute != 0 || found.type <= 0 || found.rank < 1 || found.rank > CFI_MAX_RANK ||
      room < sizeof found + found.rank * sizeof(Dimension))
    return false;
  for (int i = 0; i < found.rank; i++) {
    Dimension dimension;
    memcpy(&dimension, at + sizeof found + i * sizeof dimension, sizeof dimension);
    if (i == 0 && dimension.stride == 0) return false;
    found.offset += dimension.stride * dimension.lower;
  }
  return found.offset == 0 && found.base && is_mapped(found.base);
}

bool holds_array_descriptor(const char* value, size_t bytes) {
  for (size_t at = 0; at + sizeof(Descriptor) + sizeof(Dimension) <= bytes; at += _Alignof(Descriptor))
    if (is_descriptor(value + at, bytes - at)) return true;
  return false;
}

// What a class(*) dummy is given ends with this. Before it is an address, or a Descriptor and its dimensions.
typedef struct {
  const TypeTable* type;
  size_t characters;  // 0 unless it is a string
} DynamicType;

enum { ATTRIBUTE_OF_A_DESCRIPTION = 100 };

const Description* description_of(const CFI_cdesc_t* array) {
  return array->attribute == ATTRIBUTE_OF_A_DESCRIPTION ? (const Description*)array : NULL;
}

_Static_assert(sizeof(Description) == DESCRIPTION_WORDS * sizeof(int64_t), "a descriptor must fit");

// `own` is gfortran's descriptor of the same array, or NULL. For a polymorphic array it has the size of the declared
// type, and a span that is the size of the dynamic one.
Description halyard_fortran_describe(const CFI_cdesc_t* array, const Descriptor* own) {
  Description made;
  made.allocating_type = NULL;
  made.elements = WHOLE;
  memcpy(&made, array, sizeof *array + array->rank * sizeof *array->dim);
  made.array.attribute = ATTRIBUTE_OF_A_DESCRIPTION;
  const bool may_be_polymorphic = array->type == CFI_type_struct || array->type == CFI_type_cptr;
  if (own && array->rank > 0 && may_be_polymorphic && own->span != own->element_bytes) made.elements = CUT_SHORT;
  return made;
}

Description halyard_fortran_describe_polymorphic(const void* container, int rank) {
  const Descriptor* given = container;
  const Dimension* dimensions = (const Dimension*)(given + 1);
  const DynamicType* dynamic =
      rank == 0 ? (const void*)((char* const*)container + 1) : (const void*)(dimensions + rank);
  Description made = {.array = {.base_addr = *(char* const*)container,
                                .elem_len = 1,
                                .rank = (CFI_rank_t)rank,
                                .attribute = ATTRIBUTE_OF_A_DESCRIPTION,
                                .type = CFI_type_struct}};
  if (made.array.base_addr) {
    const size_t bytes = dynamic->type->bytes * (dynamic->characters ? dynamic->characters : 1);
    made.array.elem_len = bytes;
    made.allocating_type = dynamic->type->finalize ? dynamic->type : NULL;
    if (rank > 0 && (given->element_bytes > bytes || given->span > bytes)) made.elements = MISPLACED;
  }
  for (int i = 0; i < rank; i++) {
    const CFI_index_t extent = (CFI_index_t)(dimensions[i].upper - dimensions[i].lower + 1);
    made.array.dim[i] =
        (CFI_dim_t){.extent = extent < 0 ? 0 : extent, .sm = dimensions[i].stride * made.array.elem_len};
  }
  return made;
}

Description describe_own(const Descriptor* own, int rank, CFI_type_t type, size_t element_bytes) {
  const Dimension* dimensions = (const Dimension*)(own + 1);
  Description made = {.array = {.base_addr = own->base,
                                .elem_len = element_bytes,
                                .rank = (CFI_rank_t)rank,
                                .attribute = ATTRIBUTE_OF_A_DESCRIPTION,
                                .type = type}};
  for (int i = 0; i < rank; i++) {
    made.array.dim[i].extent = 1;  // so that one with no address is not taken for an empty one
    if (!own->base) continue;
    const CFI_index_t extent = (CFI_index_t)(dimensions[i].upper - dimensions[i].lower + 1);
    made.array.dim[i] = (CFI_dim_t){.extent = extent < 0 ? 0 : extent,
                                    .sm = dimensions[i].stride * (own->span ? own->span : element_bytes)};
  }
  return made;
}

#ifdef GENERICS_OVERLAP
typedef struct {
  char* address;
  DynamicType dynamic;
} PolymorphicScalar;

Description __halyard_descriptions_MOD_described_scalar(const PolymorphicScalar* scalar);

Description describe_typed(const Descriptor* container, int rank) {
  if (!container->base) return describe_own(container, rank, CFI_type_struct, 1);
  const DynamicType* dynamic = (const DynamicType*)((const Dimension*)(container + 1) + rank);
  const Description first =
      __halyard_descriptions_MOD_described_scalar(&(PolymorphicScalar){container->base, *dynamic});
  Description made = describe_own(container, rank, first.array.type, first.array.elem_len);
  if (container->element_bytes > first.array.elem_len) made.elements = MISPLACED;
  return made;
}
#endif

static void* identity(void* address) { return address; }

typedef void* Identity(void*);
Identity* halyard_fortran_identity(void) { return identity; }

// Few numbers pass, so this spares most values the copies below.
static bool may_hold_an_address(const char* value, size_t bytes) {
  for (size_t at = 0; at + sizeof(uint64_t) <= bytes; at += sizeof(uint64_t)) {
    uint64_t word;
    memcpy(&word, value + at, sizeof word);
    if (word >= 4096 && word >> 57 == 0 && word % sizeof word == 0) return true;
  }
  return false;
}

// An assignment gives each allocated component new memory, so two copies of a value differ in just those words.
int require_nothing_allocated(const char* value, const TypeTable* type) {
  if (!may_hold_an_address(value, type->bytes)) return HALYARD_OK;
  const size_t words = (type->bytes / sizeof(max_align_t) + 1) * sizeof(max_align_t) / sizeof(void*);
  void** const one = calloc(2 * words, sizeof(void*));
  if (!one) return refuse(HALYARD_NO_RESOURCES, "there is no memory for a copy of a derived type");
  void** const other = one + words;
  type->assign(value, one);
  type->assign(value, other);
  bool is_allocated = false;
  for (size_t i = 0; i < words; i++) {
    if (one[i] == other[i]) continue;
    is_allocated = true;
    free(one[i]);
    free(other[i]);
  }
  free(one);
  return is_allocated ? refuse_component() : HALYARD_OK;
}

int refuse_component(void) {
  return refuse(BAD_ARRAY,
                "a derived type has an allocatable or pointer component, of which it holds only the address; "
                "pass each component by itself");
}
