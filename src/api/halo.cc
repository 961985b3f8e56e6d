#include "halo/halo.h"

#include <algorithm>

#include "api/binding_calls.h"
#include "api/boundary.h"
#include "api/checks.h"
#include "api/process.h"
#include "checkpoint/checkpoint.h"
#include "cuts/placement.h"
#include "halyard/halo.h"

using namespace halyard;

template <>
inline constexpr HandleKind halyard::kHandleKind<Halo>{"halo object"};

namespace {

Halo& object(halyard_halo handle) {
  process();  // after halyard_finalize the error is HALYARD_NOT_STARTED
  require_no_strip_lent();
  return object_of<Halo>(handle);
}

// A start, wait or test that is refused breaks the object.
Halo& for_exchange(Halo& halo, bool has_function = true) try {
  require_no_strip_lent();
  if (!has_function) fail(HALYARD_INVALID_ARGUMENT, "the function that packs or unpacks must not be NULL");
  return halo;
} catch (const Error&) {
  halo.break_for_good();
  throw;
}

Halo& to_start(halyard_halo handle, bool has_function = true) {
  return for_exchange(process().object_to_start<Halo>(handle), has_function);
}

Halo& to_complete(halyard_halo handle, bool has_function = true) {
  process();
  return for_exchange(object_of<Halo>(handle), has_function);
}

// Makes a Halo::Pack or a Halo::Unpack of the program's function.
template <typename Function>
auto lending_to(Function function, void* argument) {
  return [=](size_t edge, size_t /*section*/, auto strip) {
    struct Loan {
      Loan() { is_strip_lent = true; }
      Loan(const Loan&) = delete;
      ~Loan() { is_strip_lent = false; }
    } const loan;
    function(edge, strip.data(), strip.size(), argument);
  };
}

halyard_status wait_with(halyard_halo halo, halyard_unpack unpack, void* argument, Halo::Order order) {
  return guarded([&] { to_complete(halo, unpack != nullptr).wait(Halo::Unpack(lending_to(unpack, argument)), order); });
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
  Group& group = process().group_for(handle);
  std::vector<HaloEdge> edges;
  std::optional<NewHandle> reserved;
  group.check_arguments([&] {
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

halyard_status halyard_halo_create_rounded(halyard_group handle, const halyard_edge* edges,
                                           const halyard_strip_type* types, const int* bits, size_t count,
                                           halyard_halo* halo) {
  const auto checked_edges = [&] {
    std::vector<HaloEdge> result = halo_edges(items(edges, count, "edges"), items(types, count, "types"));
    const std::span all_bits = items(bits, count, "bits");
    for (size_t edge = 0; edge < count; ++edge) result[edge].sections[0].bits = all_bits[edge];
    return result;
  };
  return guarded([&] { create_halo(handle, checked_edges, halo); });
}

halyard_status halyard_halo_destroy(halyard_halo halo) {
  return guarded([&] {
    Halo& destroyed = object(halo);
    retire_handle(halo);
    Halo::destroy(destroyed);
  });
}

halyard_status halyard_halo_outbox(halyard_halo halo, size_t edge, void** strip) {
  return guarded([&] { required(strip, "strip") = object(halo).outbox(edge, Use::kForGood); });
}

halyard_status halyard_private_halo_outbox(halyard_halo halo, size_t edge, void** strip) {
  return guarded(
      [&] { strip ? void(*strip = object(halo).outbox(edge, Use::kAtOnce)) : object(halo).require_outbox(edge); });
}

halyard_status halyard_halo_start(halyard_halo halo) {
  return guarded([&] { to_start(halo).start(); });
}

halyard_status halyard_halo_start_with(halyard_halo halo, halyard_pack pack, void* argument) {
  return guarded([&] { to_start(halo, pack != nullptr).start(lending_to(pack, argument)); });
}

halyard_status halyard_halo_wait(halyard_halo halo) {
  return guarded([&] { to_complete(halo).wait(std::nullopt, Halo::Order::kAsTheyCome); });
}

halyard_status halyard_halo_wait_with(halyard_halo halo, halyard_unpack unpack, void* argument) {
  return wait_with(halo, unpack, argument, Halo::Order::kAsListed);
}

halyard_status halyard_halo_wait_each(halyard_halo halo, halyard_unpack unpack, void* argument) {
  return wait_with(halo, unpack, argument, Halo::Order::kAsTheyCome);
}

halyard_status halyard_halo_test(halyard_halo halo, int* done) {
  return guarded([&] {
    int& result = required(done, "done");
    result = 0;
    result = to_complete(halo).test(std::nullopt);
  });
}

halyard_status halyard_halo_test_with(halyard_halo halo, halyard_unpack unpack, void* argument, int* done) {
  return guarded([&] {
    int& result = required(done, "done");
    result = 0;
    result = to_complete(halo, unpack != nullptr).test(Halo::Unpack(lending_to(unpack, argument)));
  });
}

halyard_status halyard_halo_quiet(halyard_halo halo) {
  return guarded([&] { object(halo).quiet(); });
}

halyard_status halyard_halo_inbox(halyard_halo halo, size_t edge, const void** strip) {
  return guarded([&] { required(strip, "strip") = object(halo).inbox(edge, Use::kForGood); });
}

halyard_status halyard_private_halo_inbox(halyard_halo halo, size_t edge, const void** strip) {
  return guarded([&] { *strip = object(halo).inbox(edge, Use::kAtOnce); });
}

halyard_status halyard_grid_propose(halyard_group handle, int shape[3], int* members) {
  return guarded([&] {
    const Group& group = process().group(handle);
    required(shape, "shape");
    required(members, "members");
    const Shape whole = complete_shape({shape[0], shape[1], shape[2]}, group.members().size());
    checkpoint::Placement& placement = process().checkpoints().placement;
    std::ranges::copy(place_on_grid(whole, placement.hosts_for_proposal(group, whole)), members);
    std::ranges::copy(whole, shape);
  });
}
