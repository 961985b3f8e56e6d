#include "launcher/store/kept_claims.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <climits>

#include "archive/patience.h"
#include "base/threads.h"

namespace halyard::launcher::store {

// A touch may wait for the file system's server, and so may giving up the lock.
KeptClaims::Keeper::Keeper(Fd envelope) {
  archive::if_possible([&] {
    start_thread("halyard-claim", [own = std::make_shared<Fd>(std::move(envelope)),
                                   ended = living_.get_future().share()] {
      std::string path(PATH_MAX, '\0');
      recv(own->get(), path.data(), path.size(), MSG_PEEK | MSG_DONTWAIT);
      while (ended.wait_for(archive::kTouchPeriod) == std::future_status::timeout)
        utimensat(AT_FDCWD, path.c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
      *own = {};
    }).detach();
  });
}

std::optional<StoreAnswer> KeptClaims::serve(record::WorldId world, Rank rank, const StoreRequest& asked,
                                             Fd& envelope) {
  if (asked.kind != StoreRequest::Kind::kClaim && asked.kind != StoreRequest::Kind::kLastMount) return std::nullopt;
  Kept& kept = kept_[{world, rank, asked.outer_object != 0 ? 0 : asked.object}];
  const bool is_its_own = kept.object == asked.object;
  if (asked.kind == StoreRequest::Kind::kLastMount) return StoreAnswer{.count = is_its_own ? kept.mount : 0};
  if (envelope || is_its_own)
    kept = {asked.object, asked.count, envelope ? std::make_unique<Keeper>(std::move(envelope)) : nullptr};
  return StoreAnswer();
}

void KeptClaims::drop_ended(const record::Record& record) {
  std::erase_if(kept_, [&](const auto& each) { return !record.worlds.contains(std::get<0>(each.first)); });
}

}  // namespace halyard::launcher::store
