// What a member says that it is doing in a collective call, so that members who disagree get an error and not a hang.
#pragma once

#include <array>
#include <cstdint>
#include <exception>

#include "base/function_ref.h"
#include "base/ids.h"

namespace halyard {

struct CollectiveCall {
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
    kHaloDestroy,        // which of the group's
    kInit,               // whether set-up goes ahead despite a failure
    kCheckpointRestore,  // words, reduction
    kFinalize,
  };

  Kind kind = kSync;
  std::array<uint64_t, 3> arguments{};

  bool operator==(const CollectiveCall&) const = default;
};

// The calls of a subtree: its top's, or the first two that differ.
class ArgumentCheck {
 public:
  ArgumentCheck() = default;
  ArgumentCheck(Rank rank, const CollectiveCall& call) : rank_(rank), call_(call) {}

  void add(const ArgumentCheck& child);
  bool all_match() const { return differing_rank_ == kNoRank; }
  void require_match() const;

 private:
  Rank rank_ = kNoRank;
  Rank differing_rank_ = kNoRank;
  CollectiveCall call_;
  CollectiveCall differing_call_;
};

// Part of a collective call can fail at one member alone, which must then tell the rest before it throws.
std::exception_ptr capture_error(FunctionRef<void()> part);
// Throws this member's `fault`, or else a mismatch if there is a `failed_rank`.
void throw_if_any_failed(const std::exception_ptr& fault, Rank failed_rank, const char* call);

}  // namespace halyard
