#include "halyard/group.h"

#include "api/boundary.h"
#include "api/process.h"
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

void reduce(Group& group, const CollectiveCall& call, const Reduction& reduction, const void* mine, void* result,
            size_t count) {
  const ByteView given = buffer<const std::byte>(mine, count, reduction.element_bytes, "mine");
  allreduce(group, call, reduction, given, buffer<std::byte>(result, count, reduction.element_bytes, "result"));
}

void create(const GroupState* parent, const int* ranks, size_t count, uint64_t tag, halyard_group* group) {
  Groups& groups = process().groups();
  halyard_group& handle = required(group, "group");
  const std::span list = items(ranks, count, "ranks");
  handle = make_handle<halyard_group>(groups.create({list.begin(), list.end()}, tag, parent));
}

}  // namespace

halyard_status halyard_group_create(const int* ranks, size_t count, uint64_t tag, halyard_group* group) {
  return guarded([&] { create(nullptr, ranks, count, tag, group); });
}

halyard_status halyard_group_create_within(halyard_group parent, const int* ranks, size_t count, uint64_t tag,
                                           halyard_group* group) {
  return guarded([&] { create(&process().group(parent).state(), ranks, count, tag, group); });
}

halyard_status halyard_group_destroy(halyard_group handle) {
  return guarded([&] {
    Group& group = process().group(handle);
    if (!handle) fail(HALYARD_INVALID_ARGUMENT, "HALYARD_WORLD cannot be destroyed");
    if (const HandleKind* child = handle_table().child_of(&group))
      fail(HALYARD_INVALID_ARGUMENT, "destroy the group's {}s first", child->name);
    retire_handle(handle);
    process().groups().destroy(&group);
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
  return guarded([&] { process().group(group).agree({CollectiveCall::kSync}); });
}

halyard_status halyard_barrier(halyard_group group) {
  return guarded([&] { barrier(process().group(group)); });
}

halyard_status halyard_broadcast(halyard_group handle, void* data, size_t bytes, int root) {
  return guarded([&] {
    Group& group = process().group(handle);
    group.members().require(root, "the root");
    broadcast(group, buffer<std::byte>(data, 1, bytes, "data"), root);
  });
}

halyard_status halyard_allgather(halyard_group handle, const void* mine, void* all, size_t bytes) {
  return guarded([&] {
    Group& group = process().group(handle);
    const ByteView given = buffer<const std::byte>(mine, 1, bytes, "mine");
    allgather(group, given, buffer<std::byte>(all, group.members().size(), bytes, "all"));
  });
}

halyard_status halyard_allreduce_with(halyard_group handle, const void* mine, void* result, size_t count,
                                      size_t element_bytes, halyard_combine combine, void* argument) {
  return guarded([&] {
    Group& group = process().group(handle);
    required(combine, "combine");
    if (element_bytes == 0) fail(HALYARD_INVALID_ARGUMENT, "element_bytes must not be 0");
    reduce(group, {CollectiveCall::kAllreduceWith, {count, element_bytes}}, {element_bytes, combine, argument}, mine,
           result, count);
  });
}

halyard_status halyard_allreduce(halyard_group handle, const void* mine, void* result, size_t count,
                                 halyard_datatype type, halyard_reduction reduction) {
  const CollectiveCall call{CollectiveCall::kAllreduce, {count, type, reduction}};
  return guarded([&] {
    Group& group = process().group(handle);
    reduce(group, call, built_in_reduction(call.arguments[1], call.arguments[2]), mine, result, count);
  });
}

halyard_status halyard_recover(halyard_group group) {
  return guarded([&] {
    Process& self = process();
    recover(self.groups(), self.group(group), self.heap().layout());
  });
}

halyard_status halyard_is_out(int* out) {
  return guarded([&] { required(out, "out") = process().agent().view().own_eviction().has_value(); });
}
