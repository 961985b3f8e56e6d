// The launcher's budget of descriptors.
#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <string_view>

#include "base/error.h"

namespace halyard::launcher {

// The launcher's ends of the ranks' descriptors are kept at or above this, so that a new rank can leave them behind
// without looking at each.
constexpr int kFirstKeptDescriptor = 256;

// Two streams, the control socket and PMI's.
constexpr size_t descriptors_for(Rank ranks) { return kFirstKeptDescriptor + size_t{4} * ranks; }

constexpr size_t ranks_for_descriptors(size_t limit) {
  return (limit - std::min<size_t>(limit, kFirstKeptDescriptor)) / 4;
}

// The hard limit, to which the launcher raises its own soft one.
inline size_t descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_max;
}

// Strangers at the launcher's ports may have the other half of what the ranks leave. The store can make do with a few,
// which fit below kFirstKeptDescriptor.
inline size_t descriptors_for_store(Rank ranks) {
  constexpr size_t kLeast = 32;
  const size_t limit = descriptor_limit();
  return kLeast + (limit - std::min(limit, descriptors_for(ranks))) / 2;
}

inline void require_descriptors(size_t needed, std::string_view purpose) {
  if (needed > descriptor_limit())
    fail(HALYARD_NO_RESOURCES, "the launcher needs {} descriptors to {}, and may have {}; raise ulimit -Hn", needed,
         purpose, descriptor_limit());
}

// Returns the limit as it was.
inline rlimit raise_descriptor_limit(size_t needed, std::string_view purpose) {
  rlimit before{};
  getrlimit(RLIMIT_NOFILE, &before);
  const rlimit raised{before.rlim_max, before.rlim_max};
  setrlimit(RLIMIT_NOFILE, &raised);
  require_descriptors(needed, purpose);
  return before;
}

}  // namespace halyard::launcher
