// Finds the allocatable and pointer components of a derived type, from gfortran's own descriptions.
#pragma once

#include <ISO_Fortran_binding.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#pragma GCC visibility push(hidden)

// Whether the bytes include the descriptor of an array that is allocated or associated now.
bool holds_array_descriptor(const char* value, size_t bytes);

typedef struct TypeTable TypeTable;

// As gfortran has laid it out since version 8. Its dimensions follow it.
typedef struct {
  char* base;
  uint64_t offset;  // minus the sum of stride * lower
  uint64_t element_bytes;
  int32_t version;
  int8_t rank, type;
  int16_t attribute;
  uint64_t span;
} Descriptor;

enum { DESCRIBES_INTEGERS = 1 };  // its type

enum { DESCRIPTION_WORDS = 104 };  // as in halyard_descriptions.F90; some compilers allow 31 dimensions

// Stands in for an array's descriptor, and says more.
typedef struct {
  union {
    CFI_CDESC_T(CFI_MAX_RANK) array;
    int64_t room[DESCRIPTION_WORDS - 2];
  };
  const TypeTable* allocating_type;  // of a class(*) argument that may have allocatable components, or NULL
  enum { WHOLE, MISPLACED, CUT_SHORT } elements;
} Description;

// `container` is what a class(*) dummy of that rank is given. A section of a component is MISPLACED.
Description halyard_fortran_describe_polymorphic(const void* container, int rank);
// As that, with the array's own type. A part of each element is MISPLACED, unless it has come through a pointer.
Description describe_typed(const Descriptor* container, int rank);
Description describe_own(const Descriptor* own, int rank, CFI_type_t type, size_t element_bytes);
// Or NULL, if `array` is the compiler's own.
const Description* description_of(const CFI_cdesc_t* array);
// Gives HALYARD_OK, or a refusal.
int require_nothing_allocated(const char* value, const TypeTable* type);
int refuse_component(void);

#pragma GCC visibility pop
