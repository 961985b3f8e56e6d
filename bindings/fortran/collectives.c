// Collective calls on Fortran arrays.
#include <halyard.h>

#include "api/binding_calls.h"
#include "arrays.h"
#include "bytes_calls.h"
#include "errors.h"

// Whether the group was made. If not, it has ended the call with an error. It is in Fortran.
bool halyard_fortran_is_made(const halyard_group* group, int* stat);

// Passes on the result of the module's own checks. After a refusal it makes a call that the library refuses too, which
// breaks the group.
static int checked(halyard_group group, int status) {
  if (status) halyard_broadcast(group, NULL, 0, -1);
  return status;
}

static bool is_made(const halyard_group* group, int* stat) {
  static char not_a_group;
  return !checked((halyard_group)&not_a_group, !halyard_fortran_is_made(group, stat));
}

// What the library is to compare, as in binding_calls.h.
static uint64_t compared(TypeCode type) { return (uint32_t)type << 8 | number_code(type); }

// The status of a call that may have found two members' arrays to differ.
static int status_with(int status, const uint64_t* types) {
  if (!types[0] && !types[1]) return status;
  const TypeCode one = (uint32_t)types[0] >> 8, other = (uint32_t)types[1] >> 8;
  if (one && other && one != other) return require_type(one, "be exchanged with another member's", other);
  return refuse(BAD_ARRAY, "%s", halyard_last_error()->message);
}

static int broadcast(halyard_group group, const CFI_cdesc_t* data, const size_t* bytes, int root) {
  Layout array;
  char* packed = NULL;
  int status = read_layout(data, bytes, &array);
  if (!status) status = make_contiguous(&array, &packed);
  uint64_t types[2] = {0};
  if (!checked(group, status))
    status =
        status_with(halyard_private_broadcast(group, packed, array.bytes, root, compared(array.type), types), types);
  release_contiguous(&array, packed, true);
  return status;
}

static int allgather(halyard_group group, const CFI_cdesc_t* mine, const CFI_cdesc_t* all, const size_t* bytes) {
  Layout part = {0}, whole = {0};
  char *from = NULL, *to = NULL;
  int members = 0;
  int status = halyard_group_size(group, &members);
  if (!status) status = read_layout(mine, bytes, &part);
  const size_t total = members * part.bytes;
  if (!status) status = read_layout(all, bytes ? &total : NULL, &whole);
  if (!status) status = require_bytes(&whole, total);
  if (!status) status = make_contiguous(&part, &from);
  if (!status) status = make_contiguous(&whole, &to);
  uint64_t types[2] = {0};
  if (!checked(group, status))
    status = status_with(halyard_private_allgather(group, from, to, part.bytes, compared(part.type), types), types);
  release_contiguous(&part, from, false);
  release_contiguous(&whole, to, true);
  return status;
}

static int allreduce(halyard_group group, const CFI_cdesc_t* data, int reduction) {
  const CFI_type_t given = data->type;
  const bool is_complex = given == CFI_type_float_Complex || given == CFI_type_double_Complex;
  const int type = given == CFI_type_float || given == CFI_type_float_Complex     ? HALYARD_FLOAT
                   : given == CFI_type_double || given == CFI_type_double_Complex ? HALYARD_DOUBLE
                   : given == CFI_type_int32_t                                    ? HALYARD_INT32
                                                                                  : HALYARD_INT64;
  if (is_complex && reduction != HALYARD_SUM)
    return checked(group, refuse(BAD_ARRAY, "complex numbers can only be summed"));

  Layout array;
  char* packed = NULL;
  int status = read_layout(data, NULL, &array);
  if (!status) status = make_contiguous(&array, &packed);
  const size_t count = array.bytes / data->elem_len * (is_complex ? 2 : 1);
  uint64_t types[2] = {0};
  if (!checked(group, status))
    status = status_with(
        halyard_private_allreduce(group, packed, packed, count, type, reduction, compared(array.type), types, 0),
        types);
  release_contiguous(&array, packed, true);
  return status;
}

// The module's type(halyard_group) begins with the handle.
void halyard_fortran_broadcast(const halyard_group* group, const CFI_cdesc_t* data, int root, int* stat,
                               const size_t* bytes) {
  if (is_made(group, stat)) halyard_fortran_report(broadcast(*group, data, bytes, root), stat);
}

void halyard_fortran_allgather(const halyard_group* group, const CFI_cdesc_t* mine, const CFI_cdesc_t* all, int* stat,
                               const size_t* bytes) {
  if (is_made(group, stat)) halyard_fortran_report(allgather(*group, mine, all, bytes), stat);
}

void halyard_fortran_allreduce(const halyard_group* group, const CFI_cdesc_t* data, int reduction, int* stat) {
  if (is_made(group, stat)) halyard_fortran_report(allreduce(*group, data, reduction), stat);
}
