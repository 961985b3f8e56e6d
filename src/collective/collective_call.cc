#include "collective/collective_call.h"

#include <algorithm>
#include <span>

#include "halyard/group.h"

namespace halyard {
namespace {

// The value came from another process, so it may be out of range.
std::string name_in(std::span<const char* const> names, uint64_t value) {
  return value < names.size() ? names[value] : fmt::format("the unknown value {}", value);
}

std::string describe_call(const CollectiveCall& call) {
  static constexpr std::array kPatterns{
      "a barrier that completes no writes (halyard_sync)",
      "halyard_barrier",
      "halyard_broadcast of {} bytes from member {}",
      "halyard_allgather of {} bytes",
      "halyard_allreduce of {} elements of {} with {}",
      "halyard_allreduce_with on {} elements of {} bytes",
      "halyard_alloc of {} bytes, aligned to {}",
      "halyard_free of the block at offset {}",
      "halyard_register of {} bytes, starting {} past a multiple of 8",
      "halyard_halo_create",
      "halyard_halo_destroy of the group's halo object {}",
      "halyard_init with set_up_despite_failure = {}",
      "halyard_checkpoint_loop or halyard_checkpoint_restore",
      "halyard_checkpoint_loop at the end of its steps",
      "halyard_grid_scatter of field {} from member {}, with types and blocks {:x}",
      "halyard_grid_gather of field {} to member {}, with types and blocks {:x}",
      "halyard_grid_read_npy of field {0}, with types and blocks {2:x}",
      "halyard_grid_write_npy of field {0}, with types and blocks {2:x}",
      "halyard_group_destroy",
      "halyard_finalize",
  };
  static_assert(kPatterns.size() == CollectiveCall::kFinalize + 1);
  if (call.kind >= kPatterns.size()) return "something unknown";
  if (call.kind == CollectiveCall::kAllreduce) {
    static constexpr std::array kTypes{"HALYARD_INT32",  "HALYARD_UINT32", "HALYARD_INT64",
                                       "HALYARD_UINT64", "HALYARD_FLOAT",  "HALYARD_DOUBLE"};
    static constexpr std::array kReductions{"HALYARD_SUM", "HALYARD_MIN", "HALYARD_MAX"};
    static_assert(kTypes.size() == HALYARD_DOUBLE + 1 && kReductions.size() == HALYARD_MAX + 1);
    return fmt::format(fmt::runtime(kPatterns[call.kind]), call.arguments[0], name_in(kTypes, call.arguments[1]),
                       name_in(kReductions, call.arguments[2]));
  }
  return fmt::format(fmt::runtime(kPatterns[call.kind]), call.arguments[0], call.arguments[1], call.arguments[2]);
}

// A part of a type is compared if both calls give it.
bool types_differ(const CollectiveCall& a, const CollectiveCall& b) {
  return a.type != b.type && std::ranges::any_of(CollectiveCall::kTypeParts, [&](uint64_t part) {
           return (a.type & part) != 0 && (b.type & part) != 0 && (a.type & part) != (b.type & part);
         });
}

bool sizes_differ(const CollectiveCall& a, const CollectiveCall& b) {
  return a.kind == b.kind && (a.arguments[0] != b.arguments[0] ||
                              (a.kind == CollectiveCall::kAllreduce && a.arguments[1] != b.arguments[1]));
}

}  // namespace

void ArgumentCheck::add(const ArgumentCheck& other) {
  if (!all_match()) return;
  const CollectiveCall& theirs = other.first.call;
  first.notes |= other.first.notes;
  if (!other.all_match()) {
    *this = other;
  } else if (theirs.kind != first.call.kind || theirs.arguments != first.call.arguments ||
             types_differ(theirs, first.call)) {
    first.notes |= kCallsDiffer;
    differing = other.first;
  } else {  // a member that gives no type must not hide a difference between two that do
    if (theirs.type > first.call.type) first.rank = other.first.rank;
    first.call.type |= theirs.type;
  }
}

void ArgumentCheck::require_match() const {
  if (all_match()) return;
  fail(HALYARD_MISMATCH, "rank {} called {}, but rank {} called {}{}, which has broken the group for good", first.rank,
       describe_call(first.call), differing.rank, describe_call(differing.call),
       types_differ(first.call, differing.call) ? ", on an array of another type or shape" : "");
}

void ArgumentCheck::require_same_types() const try {
  if (types_differ(first.call, differing.call) || sizes_differ(first.call, differing.call)) require_match();
} catch (const Error& error) {
  throw TypeMismatch(error, first.call.type, differing.call.type);
}

void fail_after_refusal(Identity refused) {
  throw Error(HALYARD_MISMATCH,
              fmt::format("rank {} has had a call refused, which has broken the group for good; correct the call that "
                          "failed first there",
                          refused.rank),
              refused);
}

std::exception_ptr capture_error(FunctionRef<void()> part) {
  try {
    part();
    return nullptr;
  } catch (const std::exception&) {
    return std::current_exception();
  }
}

void throw_if_any_failed(const std::exception_ptr& fault, Rank failed_rank, const char* call) {
  try {
    if (fault) std::rethrow_exception(fault);
  } catch (const std::bad_alloc&) {
    throw Error(out_of_memory_error());  // the others have been told, so the job can go on
  }
  if (failed_rank != kNoRank)
    fail(HALYARD_MISMATCH, "{} failed at rank {}, whose own error says why", call, failed_rank);
}

}  // namespace halyard
