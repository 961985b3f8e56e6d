#include "launcher/store/kept_claims.h"

#include <memory>

#include "base/threads.h"

namespace halyard::launcher::store {
namespace {

// Giving up a lock may wait for the file system's server.
void close_aside(Fd envelope) try {
  if (!envelope) return;
  start_thread("halyard-unlock", [own = std::make_shared<Fd>(std::move(envelope))] { *own = {}; }).detach();
} catch (const std::exception&) {
  return;  // with no thread, it has been closed here
}

}  // namespace

std::optional<StoreAnswer> KeptClaims::serve(record::WorldId world, Rank rank, const StoreRequest& asked,
                                             Fd& envelope) {
  if (asked.kind != StoreRequest::Kind::kClaim && asked.kind != StoreRequest::Kind::kLastMount) return std::nullopt;
  Kept& kept = kept_[{world, rank, asked.outer_object != 0 ? 0 : asked.object}];
  const bool is_its_own = kept.object == asked.object;
  if (asked.kind == StoreRequest::Kind::kLastMount) return StoreAnswer{.count = is_its_own ? kept.mount : 0};
  if (envelope || is_its_own)
    close_aside(std::exchange(kept, {asked.object, asked.count, std::move(envelope)}).envelope);
  return StoreAnswer();
}

void KeptClaims::drop_ended(const record::Record& record) {
  for (auto each = kept_.begin(); each != kept_.end();) {
    if (record.worlds.contains(std::get<0>(each->first)))
      ++each;
    else
      close_aside(std::move(kept_.extract(each++).mapped().envelope));
  }
}

}  // namespace halyard::launcher::store
