#include "checkpoint/name_claim.h"

#include <algorithm>
#include <mutex>
#include <set>

#include "base/error.h"

namespace halyard::checkpoint {
namespace {

struct Claims {
  std::mutex mutex;
  std::set<std::filesystem::path> paths;
};

// It is never destroyed, since a program may finalize in an exit handler.
Claims& claims() {
  static auto* const all = new Claims;
  return *all;
}

}  // namespace

NameClaim::NameClaim(const Options& options) {
  if (options.directory.empty()) return;
  std::error_code error;  // the first restore reports a directory that cannot be used
  const std::filesystem::path resolved = std::filesystem::weakly_canonical(options.directory, error);
  path_ = (error ? options.directory : resolved) / options.name;
  const std::lock_guard lock(claims().mutex);
  namesakes_ = std::ranges::count(claims().paths, path_.filename(), &std::filesystem::path::filename);
  if (!claims().paths.insert(path_).second)
    fail(HALYARD_INVALID_ARGUMENT, "another checkpoint object has the name '{}' in {}; give each its own name",
         options.name, options.directory.c_str());
}

NameClaim::~NameClaim() {
  if (path_.empty()) return;
  const std::lock_guard lock(claims().mutex);
  claims().paths.erase(path_);
}

}  // namespace halyard::checkpoint
