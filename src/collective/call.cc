#include "collective/call.h"

#include "base/error.h"

namespace halyard {
namespace {

std::string describe(const Call& call) {
  static constexpr std::array kPatterns{
      "a barrier",
      "halyard_broadcast of {} bytes from member {}",
      "halyard_allgather of {} bytes",
      "halyard_allreduce of {} elements, with datatype {} and reduction {}",
      "halyard_allreduce_with on {} elements of {} bytes",
      "halyard_alloc of {} bytes, aligned to {}, in a heap of {} bytes",
      "halyard_free of the block at offset {}",
      "halyard_register of {} bytes, starting {} past a multiple of 8",
      "halyard_halo_create",
      "halyard_halo_destroy of the group's halo object {}",
      "halyard_init with set_up_despite_failure = {}",
      "halyard_finalize",
  };
  static_assert(kPatterns.size() == Call::kFinalize + 1);
  if (call.kind >= kPatterns.size()) return "something unknown";
  return fmt::format(fmt::runtime(kPatterns[call.kind]), call.arguments[0], call.arguments[1], call.arguments[2]);
}

}  // namespace

void Ballot::add(const Ballot& child) {
  if (!unanimous()) return;
  if (!child.unanimous()) {
    *this = child;
  } else if (child.call_ != call_) {
    dissenter_ = child.rank_;
    dissent_ = child.call_;
  }
}

void Ballot::require_unanimous() const {
  if (unanimous()) return;
  fail(HALYARD_MISMATCH, "rank {} called {}, but rank {} called {}", rank_, describe(call_), dissenter_,
       describe(dissent_));
}

std::exception_ptr trouble_in(FunctionRef<void()> part) {
  try {
    part();
    return nullptr;
  } catch (const std::exception&) {
    return std::current_exception();
  }
}

void share_blame(const std::exception_ptr& trouble, Rank culprit, const char* call) {
  if (trouble) std::rethrow_exception(trouble);
  if (culprit != kNoRank) fail(HALYARD_MISMATCH, "{} failed at rank {}, whose own error says why", call, culprit);
}

}  // namespace halyard
