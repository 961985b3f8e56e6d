#include "collective/collective_call.h"

#include <span>

#include "base/error.h"
#include "halyard/group.h"

namespace halyard {
namespace {

// The value came from another process, so it may be out of range.
std::string name_in(std::span<const char* const> names, uint64_t value) {
  return value < names.size() ? names[value] : fmt::format("the unknown value {}", value);
}

std::string describe_call(const CollectiveCall& call) {
  static constexpr std::array kPatterns{
      "a barrier",
      "halyard_broadcast of {} bytes from member {}",
      "halyard_allgather of {} bytes",
      "halyard_allreduce of {} elements of {} with {}",
      "halyard_allreduce_with on {} elements of {} bytes",
      "halyard_alloc of {} bytes, aligned to {}, in a heap of {} bytes",
      "halyard_free of the block at offset {}",
      "halyard_register of {} bytes, starting {} past a multiple of 8",
      "halyard_halo_create",
      "halyard_halo_destroy of the group's halo object {}",
      "halyard_init with set_up_despite_failure = {}",
      "halyard_checkpoint_loop or halyard_checkpoint_restore",
      "halyard_checkpoint_loop at the end of its steps",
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

}  // namespace

void ArgumentCheck::add(const ArgumentCheck& child) {
  if (!all_match()) return;
  if (!child.all_match()) {
    *this = child;
  } else if (child.call_ != call_) {
    differing_rank_ = child.rank_;
    differing_call_ = child.call_;
  }
}

void ArgumentCheck::require_match() const {
  if (all_match()) return;
  fail(HALYARD_MISMATCH, "rank {} called {}, but rank {} called {}", rank_, describe_call(call_), differing_rank_,
       describe_call(differing_call_));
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
  if (fault) std::rethrow_exception(fault);
  if (failed_rank != kNoRank)
    fail(HALYARD_MISMATCH, "{} failed at rank {}, whose own error says why", call, failed_rank);
}

}  // namespace halyard
