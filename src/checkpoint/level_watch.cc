#include "checkpoint/level_watch.h"

#include "checkpoint/store_call.h"

namespace halyard::checkpoint {

void LevelWatch::on_restored(const ExchangeNotes& earlier) {
  watch_.reset();
  latest_call_.reset();
  notes_ = earlier;
}

void LevelWatch::on_call(uint64_t step, bool saves) {
  if (!session_.launch().restarts || !session_.launch().has_store() || do_steps_repeat_) return;
  const std::optional<uint64_t> before = std::exchange(latest_call_, step);
  if (step < before) {
    do_steps_repeat_ = true;
    on_restored({});
    return tell_store();
  }
  if (step != before) end_step();
  if (saves || !before) watch(step);
}

// The levels may also lie one after another in one entry.
void LevelWatch::watch(uint64_t step) {
  watch_.reset();
  seen_ = {step};
  watch_.emplace([this, kept = memory_.fixed_arrays()](size_t field, const std::byte* array, size_t bytes) {
    for (size_t entry = 0; entry < kept.size() && bytes > 0; ++entry) {
      const uintptr_t offset = reinterpret_cast<uintptr_t>(array) - reinterpret_cast<uintptr_t>(kept[entry].data());
      if (offset < kept[entry].size())
        seen_.arrays[field % seen_.arrays.size()] |= uint64_t{1} << (entry + offset / bytes) % 64;
    }
  });
}

void LevelWatch::end_step() {
  if (!watch_) return;
  watch_.reset();
  if (seen_.arrays == ExchangeNote().arrays) return;
  for (const ExchangeNote& note : notes_)
    for (size_t field = 0; note.step == seen_.step && field < note.arrays.size(); ++field)
      if (note.arrays[field] != 0 && seen_.arrays[field] != 0 && (note.arrays[field] & seen_.arrays[field]) == 0)
        fail(HALYARD_INVALID_ARGUMENT,
             "step {} has exchanged other arrays than it did before the restart, so the time levels have changed "
             "places; choose each by the step's number, or add it with halyard_checkpoint_add_pointer",
             seen_.step);
  notes_ = {seen_, notes_[notes_[0].step == seen_.step ? 1 : 0]};
  tell_store();
}

void LevelWatch::tell_store() const {
  error_of([&] { const StoreCall unawaited(session_, {.kind = StoreRequest::Kind::kExchanges, .exchanges = notes_}); });
}

}  // namespace halyard::checkpoint
