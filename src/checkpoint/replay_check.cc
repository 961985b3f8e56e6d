#include "checkpoint/replay_check.h"

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <functional>
#include <numeric>

#include "checkpoint/thresholds.h"

namespace halyard::checkpoint {
namespace {

// In an Exchanged, each field's bits are folded into 16. That can hide a difference, but never make one.
constexpr size_t kFolds = 4;
constexpr size_t kFoldedBits = 64 / kFolds;
constexpr uint64_t kOneFold = (uint64_t{1} << kFoldedBits) - 1;

std::string describe_mistake(Rank rank, uint64_t step) {
  return fmt::format(
      "rank {} exchanged another time level in step {} after the restore than before it; a restore "
      "does not put back variables that swap, so choose the levels by the step's number, or use "
      "halyard_checkpoint_add_pointer (in Python, swap the state's entries)",
      rank, step);
}

template <typename Visit>
void for_each_tree_neighbour(const Session& session, const Visit& visit) {
  const Tree& tree = session.group().members().tree();
  if (const std::optional<Member> parent = tree.parent()) visit(session.identity(*parent));
  for (const Tree::Branch child : tree.children()) visit(session.identity(tree.top(child)));
}

}  // namespace

// An array is named by its place in the saved state. If pointers are followed, that is their role at the step's start.
void ReplayCheck::begin_step(GenerationId checkpoint, uint64_t step, bool is_restored, const KeptMemory& memory) {
  watch_.reset();
  const size_t pointers = memory.pointers();
  present_ = {.checkpoint = checkpoint, .step = step, .is_restored = is_restored, .is_by_role = pointers > 0};
  std::vector<ByteSpan> spans = memory.spans();
  if (pointers > 0) spans.erase(spans.begin(), spans.end() - static_cast<ptrdiff_t>(pointers));
  watch_.emplace([this, spans = std::move(spans)](size_t field, const std::byte* array, size_t bytes) {
    size_t offset = 0;
    for (const ByteSpan span : spans) {
      const size_t distance = reinterpret_cast<uintptr_t>(array) - reinterpret_cast<uintptr_t>(span.data());
      if (distance < span.size())
        present_.arrays[field % present_.arrays.size()] |= uint64_t{1} << (offset + distance) / bytes % 64;
      offset += span.size();
    }
  });
}

Exchanged ReplayCheck::end_step(Session& session) {
  if (!watch_) return {};
  watch_.reset();
  if (present_.arrays == Record().arrays) return {};
  Agent& agent = session.group().agent();
  compare(agent.self().rank, present_);
  if (const std::optional<Record> earlier = std::exchange(of_earlier_job_, std::nullopt);
      earlier && first_save_of(earlier->checkpoint) == first_save_of(present_.checkpoint) && differ(*earlier, present_))
    std::fprintf(stderr, "halyard: warning: %s\n", describe_mistake(agent.self().rank, present_.step).c_str());
  for_each_tree_neighbour(session, [&](Identity neighbour) {
    agent.messages().send(neighbour, session.tag(Topic::kExchanged), bytes_of(present_));
  });

  Exchanged brief{};
  const Record* first = find(agent.self().rank, present_.checkpoint);
  for (size_t field = 0; first && !first->is_restored && field < first->arrays.size(); ++field)
    for (uint64_t bits = first->arrays[field]; bits != 0; bits >>= kFoldedBits)
      brief[field / kFolds] |= (bits & kOneFold) << field % kFolds * kFoldedBits;
  return brief;
}

void ReplayCheck::recall(Rank self, const Generation& restored) {
  const Exchanged& exchanged = restored.exchanged;
  if (exchanged == Exchanged{} || find(self, restored.label.id)) return;
  Record record{.checkpoint = restored.label.id, .step = restored.label.step};
  for (size_t field = 0; field < record.arrays.size(); ++field)
    record.arrays[field] =
        (exchanged[field / kFolds] >> field % kFolds * kFoldedBits & kOneFold) * (UINT64_MAX / kOneFold);
  if (restored.is_of_earlier_job)
    of_earlier_job_ = record;
  else
    compare(self, record);
}

void ReplayCheck::on_saved_again(GenerationId earlier, GenerationId later) {
  const GenerationId first = first_save_of(earlier);
  std::erase_if(first_saves_, [&](const auto& each) { return each.first != earlier; });
  first_saves_[later] = first;
}

GenerationId ReplayCheck::first_save_of(GenerationId checkpoint) const {
  const auto found = first_saves_.find(checkpoint);
  return found == first_saves_.end() ? checkpoint : found->second;
}

ReplayCheck::Record* ReplayCheck::find(Rank rank, GenerationId checkpoint) {
  std::deque<Record>& records = records_[rank];
  const auto found = std::ranges::find(records, first_save_of(checkpoint), &Record::checkpoint);
  return found == records.end() ? nullptr : &*found;
}

void ReplayCheck::receive(const Session& session) {
  Messages& messages = session.group().agent().messages();
  const uint64_t arrivals = messages.mailbox().arrivals().read();
  if (std::exchange(arrivals_, arrivals) == arrivals) return;
  for_each_tree_neighbour(session, [&](Identity neighbour) {
    while (const std::optional<Bytes> message = messages.take(neighbour, session.tag(Topic::kExchanged))) {
      Record record;
      if (message->size() != sizeof record) continue;
      std::memcpy(static_cast<void*>(&record), message->data(), sizeof record);
      compare(neighbour.rank, record);
    }
  });
}

// A program may exchange more in one of the two runs, as for output that a clock asks for. So only sets that have
// nothing in common are a mistake.
bool ReplayCheck::differ(const Record& first, const Record& record) {
  const auto agree = [](uint64_t one, uint64_t other) { return one == 0 || other == 0 || (one & other) != 0; };
  if (std::ranges::equal(first.arrays, record.arrays, agree)) return false;
  // A field that never moves may have either role, so the fields must also differ when taken together.
  const auto all_of = [](const Record& each) {
    return std::reduce(each.arrays.begin(), each.arrays.end(), uint64_t{0}, std::bit_or());
  };
  return !record.is_by_role || !agree(all_of(first), all_of(record));
}

void ReplayCheck::compare(Rank rank, Record record) {
  record.checkpoint = first_save_of(record.checkpoint);
  Record* const first = find(rank, record.checkpoint);
  if (!first) {
    std::deque<Record>& records = records_[rank];
    records.push_back(record);
    if (records.size() > kStepsKeptForReplay) records.pop_front();
    return;
  }
  if (!record.is_restored) return void(*first = record);
  if (differ(*first, record)) mistake_ = Error(HALYARD_INVALID_ARGUMENT, describe_mistake(rank, record.step));
}

}  // namespace halyard::checkpoint
