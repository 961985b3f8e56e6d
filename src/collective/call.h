// What a member says that it is doing in a collective call, so that members who disagree get an error and not a hang.
#pragma once

#include <array>
#include <cstdint>
#include <exception>

#include "base/function_ref.h"
#include "base/ids.h"

namespace halyard {

struct Call {
  // Each with its arguments.
  enum Kind : uint64_t {
    kSync,
    kBroadcast,      // bytes, root
    kAllgather,      // bytes
    kAllreduce,      // count, datatype, reduction
    kAllreduceWith,  // count, element bytes
    kAlloc,          // bytes, alignment, heap size
    kFree,           // offset
    kRegister,       // bytes, skew
    kHaloCreate,
    kHaloDestroy,  // which of the group's
    kInit,         // whether set-up goes ahead despite a failure
    kFinalize,
  };

  Kind kind = kSync;
  std::array<uint64_t, 3> arguments{};

  bool operator==(const Call&) const = default;
};

// The calls of a subtree: its top's, or the first two that differ.
class Ballot {
 public:
  Ballot() = default;
  Ballot(Rank rank, const Call& call) : rank_(rank), call_(call) {}

  void add(const Ballot& child);
  bool unanimous() const { return dissenter_ == kNoRank; }
  void require_unanimous() const;

 private:
  Rank rank_ = kNoRank;
  Rank dissenter_ = kNoRank;
  Call call_;
  Call dissent_;
};

// Part of a collective call can fail at one member alone, which must then tell the rest before it throws.
std::exception_ptr trouble_in(FunctionRef<void()> part);
// Throws this member's `trouble`, or else a mismatch if there is a `culprit`.
void share_blame(const std::exception_ptr& trouble, Rank culprit, const char* call);

}  // namespace halyard
