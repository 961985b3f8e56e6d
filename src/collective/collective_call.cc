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
      "a barrier that completes no writes (halyard_sync)",
      "halyard_barrier",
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

}  // namespace

void ArgumentCheck::add(const ArgumentCheck& child) {
  if (uneven_rank_ == kNoRank) uneven_rank_ = child.uneven_rank_;
  if (uneven_rank_ == kNoRank && child.left_out_.digest != left_out_.digest)
    uneven_rank_ = (child.left_out_.digest != 0 ? child.left_out_ : left_out_).rank;
  alike_differ_ |= child.alike_differ_ || child.left_out_.alike != left_out_.alike;

  if (!all_match()) return;
  if (!child.all_match()) {
    rank_ = child.rank_;
    call_ = child.call_;
    differing_rank_ = child.differing_rank_;
    differing_call_ = child.differing_call_;
  } else if (child.call_ != call_) {
    differing_rank_ = child.rank_;
    differing_call_ = child.call_;
  }
}

// If all are in one call, and it is of another kind than those left out, then nobody else has made those.
std::optional<Rank> ArgumentCheck::out_of_step() const {
  return uneven_rank_ != kNoRank && (alike_differ_ || !all_match()) ? std::optional(uneven_rank_) : std::nullopt;
}

void ArgumentCheck::require_match() const {
  const std::optional<Rank> behind = out_of_step();
  if (all_match()) return behind ? fail_out_of_step(*behind) : void();
  const std::string difference = fmt::format("rank {} called {}, but rank {} called {}", rank_, describe_call(call_),
                                             differing_rank_, describe_call(differing_call_));
  if (behind) fail_out_of_step(*behind, difference + "; ");
  fail(HALYARD_MISMATCH, "{}", difference);
}

void fail_out_of_step(Rank rank, std::string_view preamble) {
  fail(HALYARD_MISMATCH,
       "{}rank {} has left out a collective call, by an invalid argument or halyard_free(NULL), so the group makes no "
       "more until halyard_recover",
       preamble, rank);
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
