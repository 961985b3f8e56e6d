// Describes a collective call and its arguments. Members compare these, so that those who disagree get an error and not
// a hang.
#pragma once

#include <array>
#include <cstdint>
#include <exception>

#include "base/function_ref.h"
#include "base/ids.h"

namespace halyard {

struct CollectiveCall {
  // The comments list what `arguments` holds.
  enum Kind : uint64_t {
    kSync,
    kBroadcast,      // bytes, root
    kAllgather,      // bytes
    kAllreduce,      // count, datatype, reduction
    kAllreduceWith,  // count, element bytes
    kAlloc,          // bytes, alignment, heap size
    kFree,           // offset
    kRegister,       // bytes, address modulo 8
    kHaloCreate,
    kHaloDestroy,        // the object's position among the group's attachments
    kInit,               // whether set-up goes ahead despite a failure
    kCheckpointRestore,  // words, reduction
    kCheckpointLoopEnd,
    kFinalize,
  };

  Kind kind = kSync;
  std::array<uint64_t, 3> arguments{};

  bool operator==(const CollectiveCall&) const = default;
};

// The result of comparing the calls in a subtree: the call that all made, or the first two that differ.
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

// Runs `part` and returns its exception, if any. A member whose own part of a collective call fails must tell the
// others before it throws, or they would wait for it.
std::exception_ptr capture_error(FunctionRef<void()> part);
// Rethrows this member's `fault`. Otherwise, if another rank's part failed, throws HALYARD_MISMATCH and names it.
void throw_if_any_failed(const std::exception_ptr& fault, Rank failed_rank, const char* call);

}  // namespace halyard
