// The calls of plain.inc, by the names that gfortran gives them.
#include "arrays.h"
#include "bytes_calls.h"
#include "errors.h"

typedef void* const* Typed;               // a class(*) dummy
typedef const GfortranDescriptor* Other;  // a type(*) one

#define DESCRIBED(other) translate(other, NEW_DESCRIPTOR)
#define VIEW_Typed(variable, rank)          \
  CFI_cdesc_t* const view = NEW_DESCRIPTOR; \
  const size_t count = view_as_bytes(variable, rank, *bytes, __builtin_return_address(0), view)
#define VIEW_Other(variable, rank)                     \
  const CFI_cdesc_t* const view = DESCRIBED(variable); \
  const size_t count = *bytes

// To pass cells%inner to a bind(c) dummy, gfortran adds the component's offset to the program's own descriptor of
// `cells`, for good. Nothing here can undo that, or tell it from a section with gaps, so the program may not go on.
static void add_untyped(const halyard_checkpoint* checkpoint, const CFI_cdesc_t* name, const CFI_cdesc_t* array,
                        const size_t* bytes, int* stat) {
  if (array->base_addr && array->dim[0].sm != (CFI_index_t)array->elem_len)
    halyard_fortran_report(refuse(BAD_ARRAY,
                                  "'%.*s' is not contiguous, and gfortran may have moved the array that it is a part "
                                  "of; add the whole array to the checkpoint",
                                  (int)name->elem_len, (const char*)name->base_addr),
                           NULL);
  halyard_fortran_checkpoint_add_bytes(checkpoint, name, array, bytes, stat);
}

#define TRANSFERS(suffix, Variable, n)                                                                                 \
  void halyard_plain_broadcast_##suffix##_(const halyard_group* group, Variable data, const size_t* bytes,             \
                                           const int* root, int* stat) {                                               \
    VIEW_##Variable(data, n);                                                                                          \
    halyard_fortran_broadcast(group, view, *root, stat, &count);                                                       \
  }                                                                                                                    \
  void halyard_plain_allgather_##suffix##_(const halyard_group* group, Variable mine, Other all, const size_t* bytes,  \
                                           int* stat) {                                                                \
    VIEW_##Variable(mine, n);                                                                                          \
    halyard_fortran_allgather(group, view, DESCRIBED(all), stat, &count);                                              \
  }                                                                                                                    \
  void halyard_plain_put_##suffix##_(Other target, Variable source, const size_t* bytes, const int* rank, int* stat) { \
    VIEW_##Variable(source, n);                                                                                        \
    halyard_fortran_put(DESCRIBED(target), view, NULL, 0, 0, *rank, stat, &count);                                     \
  }                                                                                                                    \
  void halyard_plain_put_signal_##suffix##_(Other target, Variable source, const size_t* bytes, uint64_t* signal,      \
                                            const uint64_t* value, const int* op, const int* rank, int* stat) {        \
    VIEW_##Variable(source, n);                                                                                        \
    halyard_fortran_put(DESCRIBED(target), view, signal, *value, *op, *rank, stat, &count);                            \
  }                                                                                                                    \
  void halyard_plain_get_##suffix##_(Variable destination, Other target, const size_t* bytes, const int* rank,         \
                                     int* stat) {                                                                      \
    VIEW_##Variable(destination, n);                                                                                   \
    halyard_fortran_get(view, DESCRIBED(target), *rank, stat, &count);                                                 \
  }                                                                                                                    \
  void halyard_plain_halo_pack_##suffix##_(const halyard_halo* halo, const int* edge, Variable data,                   \
                                           const size_t* bytes, int* stat) {                                           \
    VIEW_##Variable(data, n);                                                                                          \
    halyard_fortran_halo_pack(halo, *edge, view, stat, &count);                                                        \
  }                                                                                                                    \
  void halyard_plain_halo_unpack_##suffix##_(const halyard_halo* halo, const int* edge, Variable data,                 \
                                             const size_t* bytes, int* stat) {                                         \
    VIEW_##Variable(data, n);                                                                                          \
    halyard_fortran_halo_unpack(halo, *edge, view, stat, &count);                                                      \
  }

#define CALLS_OF_RANK(n)                                                                                  \
  TRANSFERS(n, Typed, n)                                                                                  \
  void halyard_plain_checkpoint_add_##n##_(const halyard_checkpoint* checkpoint, char* name, Typed array, \
                                           const size_t* bytes, int* stat, size_t name_length) {          \
    VIEW_Typed(array, n);                                                                                 \
    const CFI_cdesc_t text = {.base_addr = name, .elem_len = name_length};                                \
    halyard_fortran_checkpoint_add_bytes(checkpoint, &text, view, &count, stat);                          \
  }

#define CALLS_FOR_ARRAYS(n)                                                                                    \
  CALLS_OF_RANK(n)                                                                                             \
  TRANSFERS(untyped_##n, Other, n)                                                                             \
  void halyard_plain_checkpoint_add_untyped_##n(const halyard_checkpoint* checkpoint, const CFI_cdesc_t* name, \
                                                const CFI_cdesc_t* array, const size_t* bytes, int* stat) {    \
    add_untyped(checkpoint, name, array, bytes, stat);                                                         \
  }

CALLS_OF_RANK(0)
CALLS_FOR_ARRAYS(1)
CALLS_FOR_ARRAYS(2)
CALLS_FOR_ARRAYS(3)
CALLS_FOR_ARRAYS(4)
CALLS_FOR_ARRAYS(5)
CALLS_FOR_ARRAYS(6)
CALLS_FOR_ARRAYS(7)
