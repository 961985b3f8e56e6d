// Describes a collective call and its arguments. Members compare these, so that those who disagree get an error and not
// a hang.
#pragma once

#include <array>
#include <cstdint>
#include <exception>
#include <optional>
#include <string_view>
#include <type_traits>

#include "base/function_ref.h"
#include "base/ids.h"

namespace halyard {

struct CollectiveCall {
  // The comments list what `arguments` holds.
  enum Kind : uint64_t {
    kSync,
    kBarrier,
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
    kGroupDestroy,
    kFinalize,
  };

  Kind kind = kSync;
  std::array<uint64_t, 3> arguments{};

  bool operator==(const CollectiveCall&) const = default;
};

// Whether two calls in a row can have the same arguments. What a call has freed or destroyed, the next cannot name.
constexpr bool may_pass_for_its_predecessor(CollectiveCall::Kind kind) {
  return kind != CollectiveCall::kFree && kind != CollectiveCall::kHaloDestroy;
}

// The calls that a member has left out since its last round (see left_out_calls.h).
struct LeftOut {
  uint64_t digest = 0;  // of all their kinds
  uint32_t alike = 0;   // how many of them its present call could pass for
  Rank rank = kNoRank;
};

// The result of comparing the calls in a subtree: the call that all made, or the first two that differ.
class ArgumentCheck {
 public:
  ArgumentCheck() = default;
  ArgumentCheck(Rank rank, const CollectiveCall& call, LeftOut left_out = {})
      : rank_(rank), call_(call), left_out_{left_out.digest, left_out.alike, rank} {}

  void add(const ArgumentCheck& child);
  // A member has left the group by this call.
  void add_departure(Rank rank, const CollectiveCall& call) { add({rank, call, left_out_}); }
  bool all_match() const { return differing_rank_ == kNoRank; }
  // A rank that has left out more or other calls than the rest, if that may have put it a call behind.
  std::optional<Rank> out_of_step() const;
  // Throws HALYARD_MISMATCH if the calls differ, or a member is out of step.
  void require_match() const;

 private:
  Rank rank_ = kNoRank;
  Rank differing_rank_ = kNoRank;
  Rank uneven_rank_ = kNoRank;  // its left-out calls differ from another member's
  uint32_t alike_differ_ = 0;
  CollectiveCall call_;
  CollectiveCall differing_call_;
  LeftOut left_out_;
};

static_assert(std::has_unique_object_representations_v<ArgumentCheck>);  // it is sent, so it must have no padding

[[noreturn]] void fail_out_of_step(Rank rank, std::string_view preamble = "");

// Runs `part` and returns its exception, if any. A member whose own part of a collective call fails must tell the
// others before it throws, or they would wait for it.
std::exception_ptr capture_error(FunctionRef<void()> part);
// Rethrows this member's `fault`. Otherwise, if another rank's part failed, throws HALYARD_MISMATCH and names it.
void throw_if_any_failed(const std::exception_ptr& fault, Rank failed_rank, const char* call);

}  // namespace halyard
