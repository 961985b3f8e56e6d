#include "halyard/group.h"

#include "api/boundary.h"
#include "api/process.h"
#include "checkpoint/move_consent.h"
#include "collective/operations.h"
#include "collective/recover.h"

using namespace halyard;

namespace {

// Returns a buffer argument of `count` items as bytes, and throws if its size overflows.
template <typename Byte, typename Void>
std::span<Byte> buffer(Void* memory, size_t count, size_t item_bytes, const char* name) {
  size_t bytes = 0;
  if (__builtin_mul_overflow(count, item_bytes, &bytes) || bytes > PTRDIFF_MAX)
    fail(HALYARD_INVALID_ARGUMENT, "{} cannot be {} times {} bytes long", name, count, item_bytes);
  return items(static_cast<Byte*>(memory), bytes, name);
}

void reduce(halyard_group handle, const CollectiveCall& call, FunctionRef<Reduction()> checked_reduction,
            const void* mine, void* result, size_t count) {
  Group& group = process().group_for(call.kind, handle);
  Reduction reduction{};
  ByteView given;
  ByteSpan wanted;
  Bytes copy;
  group.check_arguments(call.kind, [&] {
    reduction = checked_reduction();
    given = buffer<const std::byte>(mine, count, reduction.element_bytes, "mine");
    wanted = buffer<std::byte>(result, count, reduction.element_bytes, "result");
    // The result is written piece by piece, and must not land on a piece that is still to be read.
    if (const uintptr_t ahead = reinterpret_cast<uintptr_t>(result) - reinterpret_cast<uintptr_t>(mine);
        ahead != 0 && std::min(ahead, -ahead) < given.size()) {
      copy.assign(given.begin(), given.end());
      given = copy;
    }
  });
  allreduce(group, call, reduction, given, wanted);
}

void create(std::optional<halyard_group> within, const int* ranks, size_t count, uint64_t tag, halyard_group* group) {
  Groups& groups = process().groups();
  const GroupState* parent = nullptr;
  std::span<const int> list;
  std::optional<NewHandle> reserved;
  groups.refused_creations().check_arguments(tag, group, [&] {
    if (within) parent = &process().group(*within).state();
    required(group, "group");
    list = items(ranks, count, "ranks");
    reserved.emplace();
  });
  *group = reserved->give_to<halyard_group>(groups.create({list.begin(), list.end()}, tag, parent, group));
}

}  // namespace

halyard_status halyard_group_create(const int* ranks, size_t count, uint64_t tag, halyard_group* group) {
  return guarded([&] { create(std::nullopt, ranks, count, tag, group); });
}

halyard_status halyard_group_create_within(halyard_group parent, const int* ranks, size_t count, uint64_t tag,
                                           halyard_group* group) {
  return guarded([&] { create(parent, ranks, count, tag, group); });
}

halyard_status halyard_group_destroy(halyard_group handle) {
  return guarded([&] {
    Group& group = process().group(handle);
    if (!handle) fail(HALYARD_INVALID_ARGUMENT, "HALYARD_WORLD cannot be destroyed");
    if (const HandleKind* child = handle_table().child_of(&group))
      fail(HALYARD_INVALID_ARGUMENT, "destroy the group's {}s first", child->name);
    process().destroy_group(handle);
  });
}

halyard_status halyard_group_size(halyard_group group, int* members) {
  return guarded([&] { required(members, "members") = process().group(group).members().size(); });
}

halyard_status halyard_group_member(halyard_group group, int* member) {
  return guarded([&] { required(member, "member") = process().group(group).members().self(); });
}

halyard_status halyard_group_rank_of(halyard_group group, int member, int* rank) {
  return guarded([&] {
    const Members& members = process().group(group).members();
    members.require(member, "the member");
    required(rank, "rank") = members.rank_of(member);
  });
}

halyard_status halyard_sync(halyard_group group) {
  return guarded([&] { process().group_for(CollectiveCall::kSync, group).agree({CollectiveCall::kSync}); });
}

halyard_status halyard_barrier(halyard_group group) {
  return guarded([&] { barrier(process().group_for(CollectiveCall::kBarrier, group)); });
}

halyard_status halyard_broadcast(halyard_group handle, void* data, size_t bytes, int root) {
  return guarded([&] {
    Group& group = process().group_for(CollectiveCall::kBroadcast, handle);
    ByteSpan given;
    group.check_arguments(CollectiveCall::kBroadcast, [&] {
      group.members().require(root, "the root");
      given = buffer<std::byte>(data, 1, bytes, "data");
    });
    broadcast(group, given, root);
  });
}

halyard_status halyard_allgather(halyard_group handle, const void* mine, void* all, size_t bytes) {
  return guarded([&] {
    Group& group = process().group_for(CollectiveCall::kAllgather, handle);
    ByteView given;
    ByteSpan wanted;
    group.check_arguments(CollectiveCall::kAllgather, [&] {
      given = buffer<const std::byte>(mine, 1, bytes, "mine");
      wanted = buffer<std::byte>(all, group.members().size(), bytes, "all");
    });
    allgather(group, given, wanted);
  });
}

halyard_status halyard_allreduce_with(halyard_group handle, const void* mine, void* result, size_t count,
                                      size_t element_bytes, halyard_combine combine, void* argument) {
  const CollectiveCall call{CollectiveCall::kAllreduceWith, {count, element_bytes}};
  const auto checked_reduction = [&] {
    required(combine, "combine");
    if (element_bytes == 0) fail(HALYARD_INVALID_ARGUMENT, "element_bytes must not be 0");
    return Reduction{element_bytes, combine, argument};
  };
  return guarded([&] { reduce(handle, call, checked_reduction, mine, result, count); });
}

halyard_status halyard_allreduce(halyard_group handle, const void* mine, void* result, size_t count,
                                 halyard_datatype type, halyard_reduction reduction) {
  const CollectiveCall call{CollectiveCall::kAllreduce, {count, type, reduction}};
  const auto checked_reduction = [&] { return built_in_reduction(call.arguments[1], call.arguments[2]); };
  return guarded([&] { reduce(handle, call, checked_reduction, mine, result, count); });
}

halyard_status halyard_recover(halyard_group group) {
  return guarded([&] {
    Process& self = process();
    recover(self.groups(), self.group(group), self.heap());
  });
}

halyard_status halyard_is_out(int* out) {
  return guarded([&] {
    required(out, "out") = process().agent().view().own_eviction().has_value();
    if (*out) checkpoint::hand_over_if_going();  // the program may now end with no exit handlers
  });
}
