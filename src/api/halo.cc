#include "halo/halo.h"

#include <algorithm>

#include "api/boundary.h"
#include "api/checks.h"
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

// `types` is empty if every edge holds bytes.
std::vector<HaloEdge> halo_edges(std::span<const halyard_edge> edges, std::span<const halyard_strip_type> types) {
  static_assert(int{HALYARD_STRIP_FLOAT} == int(Element::kFloat32) &&
                int{HALYARD_STRIP_DOUBLE} == int(Element::kFloat64));
  std::vector<HaloEdge> result;
  for (const auto& [member, send_tag, receive_tag, send_bytes, receive_bytes] : edges) {
    const halyard_strip_type type = types.empty()
                                        ? HALYARD_STRIP_BYTES
                                        : checked_choice(types[result.size()], HALYARD_STRIP_DOUBLE, "a strip type");
    result.push_back({member, send_tag, receive_tag, {{send_bytes, receive_bytes, static_cast<Element>(type)}}});
  }
  return result;
}

void create_halo(halyard_group handle, FunctionRef<std::vector<HaloEdge>()> checked_edges, halyard_halo* halo) {
  Group& group = process().group_for(CollectiveCall::kHaloCreate, handle);
  std::vector<HaloEdge> edges;
  std::optional<NewHandle> reserved;
  group.check_arguments(CollectiveCall::kHaloCreate, [&] {
    required(halo, "halo");
    edges = checked_edges();
    reserved.emplace();
  });
  *halo = reserved->give_to<halyard_halo>(Halo::create(group, std::move(edges)), &group);
}

}  // namespace

halyard_status halyard_halo_create(halyard_group handle, const halyard_edge* edges, size_t count, halyard_halo* halo) {
  const auto checked_edges = [&] { return halo_edges(items(edges, count, "edges"), {}); };
  return guarded([&] { create_halo(handle, checked_edges, halo); });
}

halyard_status halyard_halo_create_typed(halyard_group handle, const halyard_edge* edges,
                                         const halyard_strip_type* types, size_t count, halyard_halo* halo) {
  const auto checked_edges = [&] { return halo_edges(items(edges, count, "edges"), items(types, count, "types")); };
  return guarded([&] { create_halo(handle, checked_edges, halo); });
}

halyard_status halyard_halo_destroy(halyard_halo halo) {
  return guarded([&] {
    Halo& destroyed = process().object_for<Halo>(CollectiveCall::kHaloDestroy, halo);
    retire_handle(halo);
    Halo::destroy(destroyed);
  });
}

halyard_status halyard_halo_outbox(halyard_halo halo, size_t edge, void** strip) {
  return guarded([&] { required(strip, "strip") = object(halo).program_outbox(edge); });
}

halyard_status halyard_halo_start(halyard_halo halo) {
  return guarded([&] { process().object_to_start<Halo>(halo).start(); });
}

halyard_status halyard_halo_wait(halyard_halo halo) {
  return guarded([&] { object(halo).wait(); });
}

halyard_status halyard_halo_test(halyard_halo halo, int* done) {
  return guarded([&] {
    int& result = required(done, "done");
    result = 0;
    result = object(halo).test();
  });
}

halyard_status halyard_halo_quiet(halyard_halo halo) {
  return guarded([&] { object(halo).quiet(); });
}

halyard_status halyard_halo_inbox(halyard_halo halo, size_t edge, const void** strip) {
  return guarded([&] { required(strip, "strip") = object(halo).program_inbox(edge); });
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
