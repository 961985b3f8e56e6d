// Reads the descriptor of a Fortran array of any type and rank, or of any section of one.
#pragma once

#include <ISO_Fortran_binding.h>
#include <stdbool.h>
#include <stdint.h>

#pragma GCC visibility push(hidden)

#ifdef CFI_type_kind_shift
enum { IS_GFORTRAN = true };
#else
enum { IS_GFORTRAN = false };
#endif

// A number for a type and kind, never 0, that is the same in every process.
typedef int64_t TypeCode;

// An array's elements, in order, as equal blocks of contiguous bytes that are repeated along `dimensions` strides.
typedef struct {
  char* base;
  TypeCode type;
  size_t bytes;
  size_t block_bytes;
  int dimensions;
  CFI_index_t count[CFI_MAX_RANK];
  CFI_index_t stride[CFI_MAX_RANK];
} Layout;

// It stands for the count of a `_bytes` call whose variable has been refused already.
#define REFUSED_COUNT ((size_t)PTRDIFF_MIN)

// The functions that return an int give HALYARD_OK, or a refusal.
//
// `bytes` is NULL, or the size that the caller of a `_bytes` call has given. The array then has no type but "bytes".
int read_layout(const CFI_cdesc_t* array, const size_t* bytes, Layout* layout);
int require_bytes(const Layout* array, size_t bytes);
// A copy of a Fortran string without its trailing blanks, which the caller frees. An absent string is empty.
int read_string(const CFI_cdesc_t* text, char** copy);

// gfortran gives a pointer dummy a wrong address for a part of each element, such as cells%p or z%im, and for a section
// of a pointer to one. Only its own descriptor shows those. `own` is NULL with another compiler.
typedef struct GfortranDescriptor GfortranDescriptor;
bool is_part_of_each_element(const CFI_cdesc_t* array, const GfortranDescriptor* own);
// Room for a descriptor of any rank, until the end of the block.
#define NEW_DESCRIPTOR                \
  (&(union {                          \
      CFI_CDESC_T(CFI_MAX_RANK) room; \
      CFI_cdesc_t descriptor;         \
    }){0}                             \
        .descriptor)
// Describes the bytes of `own` in `array`, and returns that. An absent argument gives NULL.
const CFI_cdesc_t* translate(const GfortranDescriptor* own, CFI_cdesc_t* array);
// Points `view`, which has one more dimension, at the bytes of a class(*) variable. Returns the caller's `count` of
// them, or REFUSED_COUNT. `caller` is an address in the code that has described the variable.
size_t view_as_bytes(void* const* variable, int rank, size_t count, const void* caller, CFI_cdesc_t* view);
// Whether the descriptor shows a type with an allocatable component or a final procedure, as only flang's can.
bool is_more_than_its_bytes(const CFI_cdesc_t* array);
#define MORE_THAN_ITS_BYTES \
  "a type with an allocatable component or a final procedure is more than its bytes; pass each component by itself"

// Whether a variable's own descriptor, which stands for `array`, is in gfortran's form.
bool is_gfortran_descriptor(const void* descriptor, const CFI_cdesc_t* array);
// Of the array that such a descriptor stands for now, or SIZE_MAX if it has gaps.
size_t contiguous_bytes(const void* descriptor);

bool is_contiguous(const Layout* array);
void pack(const Layout* array, char* packed);
void unpack(const Layout* array, const char* packed);

// Gives the array's elements side by side: in place if they already are, and otherwise in a copy.
int make_contiguous(const Layout* array, char** packed);
// Frees such a copy, if there is one. If it was `changed`, it first goes back into the array.
void release_contiguous(const Layout* array, char* packed, bool changed);

// What another language can compare, as in api/binding_calls.h, or 0 if the type is no number that it has.
uint8_t number_code(TypeCode code);
// `found` and `wanted` are described as "an array of FOUND cannot `verb` WANTED".
int require_type(TypeCode found, const char* verb, TypeCode wanted);

#pragma GCC visibility pop
