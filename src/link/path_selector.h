// Chooses the path for a frame, from which paths are up, which are suspect and which have a backlog.
#pragma once

#include <array>
#include <optional>
#include <tuple>

#include "link/environment.h"

namespace halyard {

// A path whose order is at least this leads through a relay.
constexpr uint32_t kRelayedOrder = 1U << 17;

class PathSelector {
 public:
  // Both ends give a path the same `order` and prefer the lowest. Traffic in both directions then shares one
  // connection, so TCP's acknowledgements travel with data.
  void add(PathId path, uint32_t order) {
    up_.add(path);
    paths_[path] = {order, kNever};
  }
  void remove(PathId path) {
    up_.remove(path);
    paths_[path] = {};
    if (recommended_ == path) recommended_.reset();
  }
  PathMask up() const { return up_; }
  bool is_relayed(PathId path) const { return paths_[path].order >= kRelayedOrder; }

  // A path is suspect if it left probes unanswered while another path answered. It is used only when all are suspect.
  void suspect(PathId path, Time now) { paths_[path].suspect_since = std::min(paths_[path].suspect_since, now); }
  void clear(PathId path) { paths_[path].suspect_since = kNever; }
  Time suspect_since(PathId path) const { return paths_[path].suspect_since; }
  bool is_suspect(PathId path) const { return suspect_since(path) != kNever; }
  bool any_suspect() const {
    for (const PathId path : up_)
      if (is_suspect(path)) return true;
    return false;
  }
  // The peer suspects some other path than this one. Following its advice spares this end a timeout of its own.
  void recommend(std::optional<PathId> path) { recommended_ = path; }

  // The best path with no backlog. If all have one, it returns the best of them if `must`, and otherwise none. A relay
  // is no way round a backlog.
  std::optional<PathId> pick(const Transport& transport, bool must) const {
    const auto first = best([](PathId) { return true; });
    if (!first || transport.ready(*first)) return first;
    const auto other = best([&](PathId path) {
      return is_suspect(path) == is_suspect(*first) && is_relayed(path) <= is_relayed(*first) && transport.ready(path);
    });
    return other || !must ? other : first;
  }

  // The same, but never another than the best.
  std::optional<PathId> pick_best(const Transport& transport, bool must) const {
    const auto first = best([](PathId) { return true; });
    return first && (must || transport.ready(*first)) ? first : std::nullopt;
  }

  // The best path other than `first` that is neither suspect nor backlogged. There is none while the peer recommends
  // one.
  std::optional<PathId> second_best(const Transport& transport, PathId first) const {
    if (recommended_) return std::nullopt;
    return best([&](PathId path) { return path != first && !is_suspect(path) && transport.ready(path); });
  }

 private:
  struct Entry {
    uint32_t order = 0;
    Time suspect_since = kNever;
  };

  template <typename Allowed>
  std::optional<PathId> best(const Allowed& allowed) const {
    const auto rank = [&](PathId path) {
      return std::tuple(is_suspect(path), path != recommended_, paths_[path].order);
    };
    std::optional<PathId> found;
    for (const PathId path : up_)
      if (allowed(path) && (!found || rank(path) < rank(*found))) found = path;
    return found;
  }

  PathMask up_;
  std::optional<PathId> recommended_;
  std::array<Entry, kMaxPaths> paths_;
};

}  // namespace halyard
