// The collective steps of SharedDirectory. In a *round* each member does some work, member 0 decides on their results,
// and all get its decision. An Error in either is thrown at every member, so all leave at the same point and can say
// why.
#pragma once

#include "archive/shared_directory.h"
#include "base/error.h"
#include "base/function_ref.h"

namespace halyard::archive {

// Every member throws this one. Any other exception from a round is the team's, and nobody knows how the round ended.
struct AgreedError : Error {
  using Error::Error;
};

class Rounds {
 public:
  Rounds(Team& team, std::span<const Rank> ranks, int member) : team_(team), ranks_(ranks), member_(member) {}

  size_t member() const { return member_; }
  size_t members() const { return ranks_.size(); }

  template <typename Result>
  Bytes run(FunctionRef<Result()> work, FunctionRef<Bytes(const std::vector<Result>&)> decide) {
    static_assert(std::has_unique_object_representations_v<Result>);
    std::vector<Result> results(member_ == 0 ? ranks_.size() : 0);
    return run_on_bytes(
        sizeof(Result), [&](ByteSpan own) { copy_bytes(bytes_of(work()), own); },
        std::as_writable_bytes(std::span(results)), [&] { return decide(results); });
  }
  Bytes run(FunctionRef<void()> work, FunctionRef<Bytes()> decide) {
    return run_on_bytes(
        0, [&](ByteSpan) { work(); }, {}, decide);
  }
  // For results whose size is known only at run time. Member 0 gets them all in `results`.
  Bytes run_on_bytes(size_t result_bytes, FunctionRef<void(ByteSpan)> work, ByteSpan results,
                     FunctionRef<Bytes()> decide);

 private:
  [[noreturn]] void throw_everywhere(int root, const std::optional<Error>& own);

  Team& team_;
  std::span<const Rank> ranks_;
  int member_;
};

}  // namespace halyard::archive
