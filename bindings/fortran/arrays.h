// Reads the descriptor of a Fortran array of any type and rank, or of any section of one.
#pragma once

#include <ISO_Fortran_binding.h>
#include <stdbool.h>
#include <stdint.h>

#include "components.h"

#pragma GCC visibility push(hidden)

// An array's elements, in order, as equal blocks of contiguous bytes that are repeated along `dimensions` strides.
typedef struct {
  char* base;
  size_t bytes;
  size_t block_bytes;
  int dimensions;
  CFI_index_t count[CFI_MAX_RANK];
  CFI_index_t stride[CFI_MAX_RANK];
} Layout;

// The functions that return an int give HALYARD_OK, or a refusal.
int read_layout(const CFI_cdesc_t* array, Layout* layout);
// Its two parts. An array that is only written may be unset, and hold the descriptor of any array that was there
// before.
int read_destination(const CFI_cdesc_t* array, Layout* layout);
int require_no_descriptor(const CFI_cdesc_t* array, const Layout* layout);
// For an array of a derived type. read_layout includes it. `allocating_type` is a Description's, or NULL.
int require_no_component(const Layout* array, size_t element_bytes, const TypeTable* allocating_type);
int require_bytes(const Layout* array, size_t bytes);
// A copy of a Fortran string without its trailing blanks, which the caller frees. An absent string is empty.
int read_string(const CFI_cdesc_t* text, char** copy);

void pack(const Layout* array, char* packed);
void unpack(const Layout* array, const char* packed);

// Gives the array's elements side by side: in place if they already are, and otherwise in a copy.
int make_contiguous(const Layout* array, char** packed);
// Frees such a copy, if there is one. If it was `changed`, it first goes back into the array.
void release_contiguous(const Layout* array, char* packed, bool changed);

// A number for the array's type and kind, never 0, that is the same in every process. Derived types are told apart
// only by their sizes.
typedef int64_t TypeCode;
TypeCode type_of(const CFI_cdesc_t* array);
// `found` and `wanted` are described as "an array of FOUND cannot `verb` WANTED".
int require_type(TypeCode found, const char* verb, TypeCode wanted);

#pragma GCC visibility pop
