#include "checkpoint/session/agreement.h"

#include <algorithm>

#include "collective/grace_period.h"
#include "collective/operations.h"

namespace halyard::checkpoint {
namespace {

void reduce_words(Group& group, std::span<uint64_t> words, halyard_reduction reduction) {
  const ByteSpan bytes = std::as_writable_bytes(words);
  allreduce(group, {CollectiveCall::kCheckpointRestore, {words.size(), reduction}},
            built_in_reduction(HALYARD_UINT64, reduction), bytes, bytes);
}

}  // namespace

void Agreement::attempt(FunctionRef<void()> work) {
  if (!error_) error_ = error_of(work);
}

// The barrier may fail because of such an exit, but by then every member has entered it.
void Agreement::wait_until_all_know() {
  completes_without_failure([&] { barrier(group_); });
}

void Agreement::maximum_of_each(std::span<uint64_t> words) {
  std::vector<uint64_t> with_error(words.begin(), words.end());
  with_error.push_back(error_.has_value());
  reduce_words(group_, with_error, HALYARD_MAX);
  if (with_error.back() != 0) throw_everywhere();
  std::copy_n(with_error.begin(), words.size(), words.begin());
}

void Agreement::throw_everywhere() {
  uint64_t first = error_ ? group_.members().self() : UINT64_MAX;
  reduce_words(group_, {&first, 1}, HALYARD_MIN);
  const auto root = static_cast<Member>(first);

  struct {
    halyard_status status;
    std::array<char, 1200> message;
  } shared{};
  if (error_) {
    shared.status = error_->status();
    std::string_view(error_->what()).copy(shared.message.data(), shared.message.size() - 1);
  }
  broadcast(group_, writable_bytes_of(shared), root);
  wait_until_all_know();
  const Rank rank = group_.members().rank_of(root);
  throw Error(shared.status, fmt::format("at rank {}, {}", rank, shared.message.data()), {rank});
}

}  // namespace halyard::checkpoint
