#include "halo/halo.h"

#include <algorithm>

#include "api/boundary.h"
#include "api/process.h"
#include "halo/placement.h"
#include "halyard/halo.h"

using namespace halyard;

template <>
inline constexpr HandleKind halyard::kHandleKind<Halo>{"halo object"};

namespace {

Halo& object(halyard_halo handle) {
  process();  // after halyard_finalize the error is HALYARD_NOT_STARTED
  return object_of<Halo>(handle);
}

}  // namespace

halyard_status halyard_halo_create(halyard_group handle, const halyard_edge* edges, size_t count, halyard_halo* halo) {
  return guarded([&] {
    Group& group = process().group(handle);
    halyard_halo& result = required(halo, "halo");
    result = make_handle<halyard_halo>(Halo::create(group, items(edges, count, "edges")), &group);
  });
}

halyard_status halyard_halo_destroy(halyard_halo halo) {
  return guarded([&] {
    Halo& destroyed = object(halo);
    retire_handle(halo);
    Halo::destroy(destroyed);
  });
}

halyard_status halyard_halo_outbox(halyard_halo halo, size_t edge, void** strip) {
  return guarded([&] { required(strip, "strip") = object(halo).outbox(edge); });
}

halyard_status halyard_halo_start(halyard_halo halo) {
  return guarded([&] { object(halo).start(); });
}

halyard_status halyard_halo_wait(halyard_halo halo) {
  return guarded([&] { object(halo).wait(); });
}

halyard_status halyard_halo_quiet(halyard_halo halo) {
  return guarded([&] { object(halo).quiet(); });
}

halyard_status halyard_halo_inbox(halyard_halo halo, size_t edge, const void** strip) {
  return guarded([&] { required(strip, "strip") = object(halo).inbox(edge); });
}

halyard_status halyard_grid_propose(halyard_group handle, int shape[3], int* members) {
  return guarded([&] {
    const Group& group = process().group(handle);
    required(shape, "shape");
    required(members, "members");
    const Shape whole = complete_shape({shape[0], shape[1], shape[2]}, group.members().size());
    std::ranges::copy(place_on_grid(whole, group.members().hosts(group.agent())), members);
    std::ranges::copy(whole, shape);
  });
}
