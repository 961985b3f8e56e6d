// The calls of plain.inc, by the names that gfortran gives them.
#include "arrays.h"
#include "bytes_calls.h"

typedef void* const* Variable;            // a class(*) dummy
typedef const GfortranDescriptor* Other;  // a type(*) one, of assumed rank

#define VIEW(variable, rank)                \
  CFI_cdesc_t* const view = NEW_DESCRIPTOR; \
  const size_t count = view_as_bytes(variable, rank, *bytes, view)
#define DESCRIBED(other) translate(other, NEW_DESCRIPTOR)

#define CALLS_OF_RANK(n)                                                                                               \
  void halyard_plain_broadcast_##n##_(const halyard_group* group, Variable data, const size_t* bytes, const int* root, \
                                      int* stat) {                                                                     \
    VIEW(data, n);                                                                                                     \
    halyard_fortran_broadcast(group, view, *root, stat, &count);                                                       \
  }                                                                                                                    \
  void halyard_plain_allgather_##n##_(const halyard_group* group, Variable mine, Other all, const size_t* bytes,       \
                                      int* stat) {                                                                     \
    VIEW(mine, n);                                                                                                     \
    halyard_fortran_allgather(group, view, DESCRIBED(all), stat, &count);                                              \
  }                                                                                                                    \
  void halyard_plain_put_##n##_(Other target, Variable source, const size_t* bytes, const int* rank, int* stat) {      \
    VIEW(source, n);                                                                                                   \
    halyard_fortran_put(DESCRIBED(target), view, NULL, 0, 0, *rank, stat, &count);                                     \
  }                                                                                                                    \
  void halyard_plain_put_signal_##n##_(Other target, Variable source, const size_t* bytes, uint64_t* signal,           \
                                       const uint64_t* value, const int* op, const int* rank, int* stat) {             \
    VIEW(source, n);                                                                                                   \
    halyard_fortran_put(DESCRIBED(target), view, signal, *value, *op, *rank, stat, &count);                            \
  }                                                                                                                    \
  void halyard_plain_get_##n##_(Variable destination, Other target, const size_t* bytes, const int* rank, int* stat) { \
    VIEW(destination, n);                                                                                              \
    halyard_fortran_get(view, DESCRIBED(target), *rank, stat, &count);                                                 \
  }                                                                                                                    \
  void halyard_plain_halo_pack_##n##_(const halyard_halo* halo, const int* edge, Variable data, const size_t* bytes,   \
                                      int* stat) {                                                                     \
    VIEW(data, n);                                                                                                     \
    halyard_fortran_halo_pack(halo, *edge, view, stat, &count);                                                        \
  }                                                                                                                    \
  void halyard_plain_halo_unpack_##n##_(const halyard_halo* halo, const int* edge, Variable data, const size_t* bytes, \
                                        int* stat) {                                                                   \
    VIEW(data, n);                                                                                                     \
    halyard_fortran_halo_unpack(halo, *edge, view, stat, &count);                                                      \
  }                                                                                                                    \
  void halyard_plain_checkpoint_add_##n##_(const halyard_checkpoint* checkpoint, char* name, Variable array,           \
                                           const size_t* bytes, int* stat, size_t name_length) {                       \
    VIEW(array, n);                                                                                                    \
    const CFI_cdesc_t text = {.base_addr = name, .elem_len = name_length};                                             \
    halyard_fortran_checkpoint_add_bytes(checkpoint, &text, view, &count, stat);                                       \
  }

CALLS_OF_RANK(0)
CALLS_OF_RANK(1)
CALLS_OF_RANK(2)
CALLS_OF_RANK(3)
CALLS_OF_RANK(4)
CALLS_OF_RANK(5)
CALLS_OF_RANK(6)
CALLS_OF_RANK(7)
