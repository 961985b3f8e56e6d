// The bodies of field.inc's procedures, by gfortran's names and calling convention. They describe their arguments for
// those of grids.c.
#include <halyard.h>

#include "components.h"
#include "errors.h"
#include "grids.h"

#ifdef GENERICS_OVERLAP
static bool is_usable(const Descriptor* grid, const Description* array, int* stat) {
  if (grid->rank == 0 && array->elements != MISPLACED) return true;
  halyard_fortran_report(
      grid->rank != 0 ? refuse(HALYARD_INVALID_ARGUMENT, "give one grid, and not an array of them")
                      : refuse(BAD_ARRAY,
                               "gfortran cannot give the address of a part of each element, such as cells%%p or z%%im; "
                               "declare a pointer, set v => cells(:)%%p, and give v as the field"),
      stat);
  return false;
}

static void add(const halyard_grid* grid, const Description* array, const Descriptor* ghost, const char* name,
                const int* fill, const Description* lower_bounds, int* field, int* stat, size_t letters) {
  const bool is_integer = ghost->type == DESCRIBES_INTEGERS;
  const CFI_type_t type = is_integer && ghost->element_bytes == 4   ? CFI_type_int32_t
                          : is_integer && ghost->element_bytes == 8 ? CFI_type_int64_t
                                                                    : CFI_type_other;
  const Description widths = describe_own(ghost, ghost->rank, type, ghost->element_bytes);
  const CFI_cdesc_t text = {.base_addr = (char*)name, .elem_len = letters, .type = CFI_type_char};
  halyard_fortran_grid_add_field(grid, (const CFI_cdesc_t*)array, (const CFI_cdesc_t*)&widths, name ? &text : NULL,
                                 fill, (const CFI_cdesc_t*)lower_bounds, field, stat);
}

// An optional array that is absent may have a descriptor, with no address.
static bool is_present(const Descriptor* array) { return array && array->base; }

static void add_any(const Descriptor* grid, const Descriptor* array, int rank, const Descriptor* ghost,
                    const char* name, const int* fill, const Descriptor* lower_bounds, int* field, int* stat,
                    size_t letters) {
  const Description cells = describe_typed(array, rank);
  if (!is_usable(grid, &cells, stat)) return;
  Description bounds;
  if (is_present(lower_bounds)) bounds = describe_typed(lower_bounds, 1);
  if (is_present(lower_bounds) && bounds.elements == MISPLACED) {
    halyard_fortran_report(refuse(BAD_ARRAY,
                                  "gfortran cannot give the address of a part of each element, such as axes%%lowest; "
                                  "write lower_bounds=[axes%%lowest]"),
                           stat);
    return;
  }
  add((const halyard_grid*)grid->base, &cells, ghost, name, fill, is_present(lower_bounds) ? &bounds : NULL, field,
      stat, letters);
}

static void bind_any(const Descriptor* grid, int field, const Descriptor* array, int rank, int* stat) {
  const Description cells = describe_typed(array, rank);
  if (is_usable(grid, &cells, stat))
    halyard_fortran_grid_bind((const halyard_grid*)grid->base, field, (const CFI_cdesc_t*)&cells, stat);
}

#define RANK(rank)                                                                                                    \
  void __halyard_fields_MOD_add_##rank(const Descriptor* grid, const Descriptor* array, const Descriptor* ghost,      \
                                       const char* name, const int* fill, const Descriptor* lower_bounds, int* field, \
                                       int* stat, size_t letters) {                                                   \
    add_any(grid, array, rank, ghost, name, fill, lower_bounds, field, stat, letters);                                \
  }                                                                                                                   \
  void __halyard_fields_MOD_bind_##rank(const Descriptor* grid, const int* field, const Descriptor* array,            \
                                        int* stat) {                                                                  \
    bind_any(grid, *field, array, rank, stat);                                                                        \
  }

#define LINE(bits)                                                                                                     \
  void __halyard_fields_MOD_line_##bits(const Descriptor* grid, const Descriptor* array, const Descriptor* ghost,      \
                                        const char* name, const int* fill, char* lower_bound, int* field, int* stat,   \
                                        size_t letters) {                                                              \
    const Description cells = describe_typed(array, 1);                                                                \
    const Description bound = describe_own(&(Descriptor){.base = lower_bound}, 0, CFI_type_int##bits##_t, (bits) / 8); \
    if (is_usable(grid, &cells, stat))                                                                                 \
      add((const halyard_grid*)grid->base, &cells, ghost, name, fill, lower_bound ? &bound : NULL, field, stat,        \
          letters);                                                                                                    \
  }

#define ADD_POINTER(procedure, type, bytes, bits)                                                                      \
  void __halyard_fields_MOD_##procedure(const halyard_grid* grid, const Descriptor* array, const Descriptor* ghost,    \
                                        const char* name, const int* fill, const Descriptor* lower_bounds, int* field, \
                                        int* stat, size_t letters) {                                                   \
    const Description cells = describe_own(array, array->rank, type, bytes);                                           \
    Description bounds;                                                                                                \
    if (is_present(lower_bounds)) bounds = describe_own(lower_bounds, 1, CFI_type_int##bits##_t, (bits) / 8);          \
    add(grid, &cells, ghost, name, fill, is_present(lower_bounds) ? &bounds : NULL, field, stat, letters);             \
  }

#define POINTER(form, type, bytes)                                                                           \
  ADD_POINTER(add_##form, type, bytes, 32)                                                                   \
  ADD_POINTER(long_##form, type, bytes, 64)                                                                  \
  void __halyard_fields_MOD_bind_##form(const halyard_grid* grid, const int* field, const Descriptor* array, \
                                        int* stat) {                                                         \
    const Description cells = describe_own(array, array->rank, type, bytes);                                 \
    halyard_fortran_grid_bind(grid, *field, (const CFI_cdesc_t*)&cells, stat);                               \
  }

// clang-format off
RANK(1) RANK(2) RANK(3) RANK(4) LINE(32) LINE(64)
POINTER(real32, CFI_type_float, 4) POINTER(real64, CFI_type_double, 8)
POINTER(complex32, CFI_type_float_Complex, 8) POINTER(complex64, CFI_type_double_Complex, 16)
POINTER(int8, CFI_type_int8_t, 1) POINTER(int16, CFI_type_int16_t, 2)
POINTER(int32, CFI_type_int32_t, 4) POINTER(int64, CFI_type_int64_t, 8)
#endif
