#include "halo/refused_starts.h"

#include <algorithm>

#include "halo/thresholds.h"

namespace halyard {

void RefusedStarts::add(ReadDigests read, std::shared_ptr<UnnamedStart> unnamed) {
  const std::lock_guard lock(mutex_);
  if (count_ != UINT32_MAX) ++count_;
  if (refusals_.size() == thresholds::kMostRefusedStarts) return;
  if (Digests digests = read(); !digests.empty()) refusals_.push_back({std::move(digests), std::move(unnamed)});
}

MissedCalls RefusedStarts::take(Selection selection, ReadDigests read) {
  if (count_ == 0) return {};
  const std::lock_guard lock(mutex_);
  std::vector<Refusal> refusals = std::exchange(refusals_, {});
  MissedCalls missed{.most = count_.exchange(0)};
  std::erase_if(refusals, [](const Refusal& refusal) {
    UnnamedStart* const start = refusal.unnamed.get();
    return start && (start->thread != std::this_thread::get_id() || !std::exchange(start->is_pending, false));
  });
  if (refusals.empty()) return missed;
  refusals.push_back({read()});
  for (size_t next = 1; next < refusals.size(); ++next) {
    const auto has_changed = [&](uint32_t section) {
      return refusals[next].digests[section] != refusals[next - 1].digests[section];
    };
    missed.least += std::ranges::any_of(selection, has_changed) ? 1 : 0;
  }
  return missed;
}

void RefusedStarts::clear() {
  const std::lock_guard lock(mutex_);
  count_ = 0;
  refusals_.clear();
}

}  // namespace halyard
