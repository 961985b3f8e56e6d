#include "archive/rounds.h"

#include "archive/patience.h"

namespace halyard::archive {
namespace {

std::optional<Error> error_of(FunctionRef<void()> work) try {
  work();
  return std::nullopt;
} catch (const Error& error) {
  return error;
} catch (const std::bad_alloc&) {
  return out_of_memory_error();
}

}  // namespace

Bytes Rounds::run_on_bytes(size_t result_bytes, FunctionRef<void(ByteSpan)> work, ByteSpan results,
                           FunctionRef<Bytes()> decide) {
  Bytes own(result_bytes + 1);  // the last byte says whether the work has failed
  Bytes all(own.size() * ranks_.size());
  std::optional<Error> error = error_of([&] { work(own); });
  own.back() = std::byte{error.has_value()};
  team_.gather(own, all);

  struct {
    int64_t failed_member = -1;
    uint64_t decision_bytes = 0;
  } outcome;
  Bytes decision;
  if (member_ == 0) {
    for (size_t member = ranks_.size(); member-- > 0;) {
      const ByteView report = ByteView(all).subspan(member * own.size(), own.size());
      copy_bytes(report.first(result_bytes), results.subspan(member * result_bytes));
      if (report.back() != std::byte{0}) outcome.failed_member = static_cast<int64_t>(member);
    }
    if (outcome.failed_member < 0) error = error_of([&] { decision = decide(); });
    if (error) outcome.failed_member = 0;
    outcome.decision_bytes = decision.size();
  }
  team_.broadcast(writable_bytes_of(outcome), 0);
  if (outcome.failed_member >= 0) throw_everywhere(static_cast<int>(outcome.failed_member), error);
  decision.resize(outcome.decision_bytes);
  if (!decision.empty()) team_.broadcast(decision, 0);
  return decision;
}

void Rounds::throw_everywhere(int root, const std::optional<Error>& own) {
  struct {
    halyard_status status = HALYARD_OK;
    std::array<char, 1276> message{};
  } shared;
  if (own) {
    shared.status = own->status();
    std::string_view(own->what()).copy(shared.message.data(), shared.message.size() - 1);
  }
  team_.broadcast(writable_bytes_of(shared), root);
  // A member that exited at once could take the message with it, and the rest would report only that exit. This barrier
  // may fail because of such an exit, but by then every member has entered it.
  if_possible([&] {
    std::byte nothing{};
    Bytes all(ranks_.size());
    team_.gather(bytes_of(nothing), all);
    team_.broadcast(writable_bytes_of(nothing), 0);
  });
  throw AgreedError(shared.status, shared.message.data(), {ranks_[root]});
}

}  // namespace halyard::archive
