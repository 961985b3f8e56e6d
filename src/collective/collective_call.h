// Describes a collective call and its arguments. Members compare these, so that those who disagree get an error and not
// a hang.
#pragma once

#include <array>
#include <cstdint>
#include <exception>
#include <type_traits>

#include "base/error.h"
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
    kAlloc,          // bytes, alignment
    kFree,           // offset
    kRegister,       // bytes, address modulo 8
    kHaloCreate,
    kHaloDestroy,        // the object's position among the group's attachments
    kInit,               // whether it leaves SIGTERM to the launcher
    kCheckpointRestore,  // words, reduction
    kCheckpointLoopEnd,
    kScatter,  // field, root, a digest of the field and the blocks; so do the next three
    kGather,
    kReadNpy,
    kWriteNpy,
    kGroupDestroy,
    kFinalize,
  };

  static constexpr std::array<uint64_t, 3> kTypeParts{0xff, 0xffff'ff00, 0xffff'ffff'0000'0000};

  Kind kind = kSync;
  std::array<uint64_t, 3> arguments{};
  uint64_t type = 0;  // of the array, as in api/binding_calls.h

  bool operator==(const CollectiveCall&) const = default;
};

// The result of comparing some members' calls: the call that all made, or the first two that differ.
struct ArgumentCheck {
  // What any one member can tell all the others in a round.
  enum Note : uint32_t {
    kCallsDiffer = 1,
    kFoldsItsOwnWay = 2,  // the same operands might give other bits here
    kSumMayOverflow = 4,
    kHasLongPayload = 8,  // too long for a flat round
  };
  struct Entry {
    Rank rank = kNoRank;
    uint32_t notes = 0;
    CollectiveCall call;
  };

  void add(const ArgumentCheck& other);
  bool all_match() const { return !(first.notes & kCallsDiffer); }
  // These throw HALYARD_MISMATCH if the calls differ. The second throws a TypeMismatch, and only if their arrays do.
  void require_match() const;
  void require_same_types() const;

  Entry first;  // with the notes of all
  Entry differing;
};

struct TypeMismatch : Error {
  TypeMismatch(const Error& error, uint64_t one, uint64_t other) : Error(error), types{one, other} {}

  std::array<uint64_t, 2> types;
};

static_assert(std::has_unique_object_representations_v<ArgumentCheck>);  // it is sent, so it must have no padding

[[noreturn]] void fail_after_refusal(Identity refused);

// Runs `part` and returns its exception, if any. A member whose own part of a collective call fails must tell the
// others before it throws, or they would wait for it.
std::exception_ptr capture_error(FunctionRef<void()> part);
// Rethrows this member's `fault`. Otherwise, if another rank's part failed, throws HALYARD_MISMATCH and names it.
void throw_if_any_failed(const std::exception_ptr& fault, Rank failed_rank, const char* call);

}  // namespace halyard
