#include "halyard/group.h"

#include "api/binding_calls.h"
#include "api/boundary.h"
#include "api/process.h"
#include "collective/operations.h"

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

// Returns false if an exact sum does not fit.
bool reduce(halyard_group handle, const CollectiveCall& call, FunctionRef<Reduction()> checked_reduction,
            const void* mine, void* result, size_t count, bool is_exact_sum = false) {
  Group& group = process().group_for(handle);
  Reduction reduction{};
  ByteView given;
  ByteSpan wanted;
  Bytes copy;
  group.check_arguments([&] {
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
  // A member in Python needs to know of large terms in any language.
  if ((is_exact_sum || process().has_python_rank()) && call.kind == CollectiveCall::kAllreduce &&
      call.arguments[2] == HALYARD_SUM && sum_may_overflow(call.arguments[1], given, group.members().size()))
    reduction.notes |= ArgumentCheck::kSumMayOverflow;
  return allreduce(group, call, reduction, given, wanted) ||
         sum_in_halves(group, call.arguments[1], given, wanted, !is_exact_sum) || !is_exact_sum;
}

halyard_status guarded_with_types(uint64_t* differing_types, FunctionRef<void()> body) {
  return guarded([&] {
    try {
      body();
    } catch (const TypeMismatch& mismatch) {
      if (differing_types) std::ranges::copy(mismatch.types, differing_types);
      throw;
    }
  });
}

void create(std::optional<halyard_group> within, const int* ranks, size_t count, uint64_t tag, halyard_group* group) {
  Groups& groups = process().groups();
  std::optional<NewHandle> reserved;
  try {
    const std::shared_ptr<const GroupState> parent = within ? process().group(*within).shared_state() : nullptr;
    required(group, "group");
    const std::span<const int> list = items(ranks, count, "ranks");
    reserved.emplace();
    *group = reserved->give_to<halyard_group>(groups.create({list.begin(), list.end()}, tag, parent));
  } catch (const Error& error) {
    if (!reserved || error.status() == HALYARD_INVALID_ARGUMENT) groups.note_refusal();
    throw;
  }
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
  return guarded([&] { process().group_for(group).agree({CollectiveCall::kSync}); });
}

halyard_status halyard_barrier(halyard_group group) {
  return guarded([&] { barrier(process().group_for(group)); });
}

halyard_status halyard_broadcast(halyard_group handle, void* data, size_t bytes, int root) {
  return halyard_private_broadcast(handle, data, bytes, root, 0, nullptr);
}

halyard_status halyard_private_broadcast(halyard_group handle, void* data, size_t bytes, int root, uint64_t type,
                                         uint64_t* differing_types) {
  return guarded_with_types(differing_types, [&] {
    Group& group = process().group_for(handle);
    ByteSpan given;
    group.check_arguments([&] {
      group.members().require(root, "the root");
      given = buffer<std::byte>(data, 1, bytes, "data");
    });
    broadcast(group, given, root, type);
  });
}

halyard_status halyard_allgather(halyard_group handle, const void* mine, void* all, size_t bytes) {
  return halyard_private_allgather(handle, mine, all, bytes, 0, nullptr);
}

halyard_status halyard_private_allgather(halyard_group handle, const void* mine, void* all, size_t bytes, uint64_t type,
                                         uint64_t* differing_types) {
  return guarded_with_types(differing_types, [&] {
    Group& group = process().group_for(handle);
    ByteView given;
    ByteSpan wanted;
    group.check_arguments([&] {
      given = buffer<const std::byte>(mine, 1, bytes, "mine");
      wanted = buffer<std::byte>(all, group.members().size(), bytes, "all");
    });
    allgather(group, given, wanted, type);
  });
}

halyard_status halyard_allreduce_with(halyard_group handle, const void* mine, void* result, size_t count,
                                      size_t element_bytes, halyard_combine combine, void* argument) {
  const CollectiveCall call{CollectiveCall::kAllreduceWith, {count, element_bytes}};
  const auto checked_reduction = [&] {
    required(combine, "combine");
    if (element_bytes == 0) fail(HALYARD_INVALID_ARGUMENT, "element_bytes must not be 0");
    return Reduction{element_bytes, combine, argument, ArgumentCheck::kFoldsItsOwnWay};
  };
  return guarded([&] { reduce(handle, call, checked_reduction, mine, result, count); });
}

halyard_status halyard_allreduce(halyard_group handle, const void* mine, void* result, size_t count,
                                 halyard_datatype type, halyard_reduction reduction) {
  return static_cast<halyard_status>(
      halyard_private_allreduce(handle, mine, result, count, type, reduction, 0, nullptr, false));
}

int halyard_private_allreduce(halyard_group handle, const void* mine, void* result, size_t count, unsigned datatype,
                              unsigned reduction, uint64_t type, uint64_t* differing_types, int is_exact_sum) {
  const CollectiveCall call{CollectiveCall::kAllreduce, {count, datatype, reduction}, type};
  const auto checked_reduction = [&] { return built_in_reduction(datatype, reduction); };
  bool fits = true;
  const int status = guarded_with_types(
      differing_types, [&] { fits = reduce(handle, call, checked_reduction, mine, result, count, is_exact_sum); });
  return fits ? status : -1;
}

halyard_status halyard_is_out(int* out) {
  return guarded([&] { required(out, "out") = process().agent().is_out(); });
}
