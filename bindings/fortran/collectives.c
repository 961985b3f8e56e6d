// Collective calls on Fortran arrays.
#include <halyard.h>

#include "arrays.h"
#include "errors.h"

// Whether the group was made. If not, it has ended the call with an error. It is in Fortran.
bool halyard_fortran_is_made(const halyard_group* group, int* stat);

typedef enum { BROADCAST, ALLGATHER, ALLREDUCE } Call;

// Whether some members have joined the job from another language than others. All then make just the calls of C.
static bool is_mixed(halyard_group group) {
  int members = 0, first = 0;
  if (halyard_group_size(group, &members)) return false;
  for (int member = 0, rank, way; member < members; ++member) {
    if (halyard_group_rank_of(group, member, &rank) || halyard_compares_types(rank, &way)) return false;
    if (member == 0) first = way;
    if (way != first) return true;
  }
  return false;
}

// Passes on the result of checking a call's arguments. A refusal is repeated to the library, so that it knows that this
// member may be a call behind the others. Each call begins with a reduction, unless the group is mixed. A handle that
// names no group may have been meant for either sort.
static int checked(Call call, halyard_group group, int status) {
  if (!status) return status;
  int members = 0;
  const bool exists = !halyard_group_size(group, &members);
  const bool may_be_mixed = call != ALLREDUCE && is_mixed(exists ? group : HALYARD_WORLD);
  if (!may_be_mixed || !exists) halyard_allreduce(group, NULL, NULL, 1, HALYARD_INT64, HALYARD_MAX);
  if (may_be_mixed && call == BROADCAST) halyard_broadcast(group, NULL, 0, -1);
  if (may_be_mixed && call == ALLGATHER) halyard_allgather(group, NULL, NULL, 1);
  return status;
}

static bool is_made(Call call, const halyard_group* group, int* stat) {
  static char not_a_group;
  return !checked(call, (halyard_group)&not_a_group, !halyard_fortran_is_made(group, stat));
}

// The library compares only sizes in a broadcast or an allgather. This extra round fails at every member if their
// types differ, or if one has a component that it cannot send.
static int agree_on_type(halyard_group group, const CFI_cdesc_t* array, bool has_component) {
  if (is_mixed(group)) return HALYARD_OK;
  TypeCode extremes[2] = {has_component ? INT64_MAX : type_of(array), -type_of(array)};
  const int status = halyard_allreduce(group, extremes, extremes, 2, HALYARD_INT64, HALYARD_MAX);
  if (!status && extremes[0] == INT64_MAX) return refuse_component();
  return status ? status : require_type(extremes[0], "be exchanged with another member's", -extremes[1]);
}

static int broadcast(halyard_group group, const CFI_cdesc_t* data, int root) {
  Layout array;
  char* packed = NULL;
  int status = read_destination(data, &array), member = -1;
  const bool is_root = !status && !halyard_group_member(group, &member) && member == root;
  const bool has_component = is_root && require_no_descriptor(data, &array);
  if (has_component && is_mixed(group)) status = refuse_component();
  if (!status) status = make_contiguous(&array, &packed);
  if (!checked(BROADCAST, group, status)) status = agree_on_type(group, data, has_component);
  if (!status) status = halyard_broadcast(group, packed, array.bytes, root);
  release_contiguous(&array, packed, true);
  return status;
}

static int allgather(halyard_group group, const CFI_cdesc_t* mine, const CFI_cdesc_t* all) {
  Layout part = {0}, whole = {0};
  char *from = NULL, *to = NULL;
  int members = 0;
  int status = read_layout(mine, &part);
  if (!status) status = read_destination(all, &whole);
  if (!status) status = require_type(type_of(mine), "be gathered into one of", type_of(all));
  if (!status) status = halyard_group_size(group, &members);
  if (!status) status = require_bytes(&whole, members * part.bytes);
  if (!status) status = make_contiguous(&part, &from);
  if (!status) status = make_contiguous(&whole, &to);
  if (!checked(ALLGATHER, group, status)) status = agree_on_type(group, mine, false);
  if (!status) status = halyard_allgather(group, from, to, part.bytes);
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
                   : given == CFI_type_int64_t                                    ? HALYARD_INT64
                                                                                  : -1;
  if (type < 0)
    return checked(ALLREDUCE, group,
                   refuse(BAD_ARRAY, "a reduction takes integers, reals or complex numbers of kind 4 or 8"));
  if (is_complex && reduction != HALYARD_SUM)
    return checked(ALLREDUCE, group, refuse(BAD_ARRAY, "complex numbers can only be summed"));

  Layout array;
  char* packed = NULL;
  int status = read_layout(data, &array);
  if (!status) status = make_contiguous(&array, &packed);
  const size_t count = array.bytes / data->elem_len * (is_complex ? 2 : 1);
  if (!checked(ALLREDUCE, group, status)) status = halyard_allreduce(group, packed, packed, count, type, reduction);
  release_contiguous(&array, packed, true);
  return status;
}

// The module's type(halyard_group) begins with the handle.
void halyard_fortran_broadcast(const halyard_group* group, const CFI_cdesc_t* data, int root, int* stat) {
  if (is_made(BROADCAST, group, stat)) halyard_fortran_report(broadcast(*group, data, root), stat);
}

void halyard_fortran_allgather(const halyard_group* group, const CFI_cdesc_t* mine, const CFI_cdesc_t* all, int* stat) {
  if (is_made(ALLGATHER, group, stat)) halyard_fortran_report(allgather(*group, mine, all), stat);
}

void halyard_fortran_allreduce(const halyard_group* group, const CFI_cdesc_t* data, int reduction, int* stat) {
  if (is_made(ALLREDUCE, group, stat)) halyard_fortran_report(allreduce(*group, data, reduction), stat);
}
