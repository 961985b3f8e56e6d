#include "launcher/job_keys.h"

#include <algorithm>

namespace halyard::launcher {
namespace {

// Whether one of the sorted `keys` agrees with `key` in so many parts.
bool any_key_agrees(std::span<const JobKey> keys, const JobKey& key, size_t parts) {
  const auto start = [&](JobKey each) {
    std::fill(each.parts.begin() + parts, each.parts.end(), 0);
    return each;
  };
  return std::ranges::binary_search(keys, start(key), {}, start);
}

// More than there are, if none do. A key that first differs in a build may be the same code, built anew.
uint32_t parts_that_tell_apart(std::span<const JobKey> job, const JobKey& key) {
  for (uint32_t part = 0; part < JobKey::kParts; ++part) {
    if (any_key_agrees(job, key, part + 1)) continue;
    if (part == JobKey::kProgramBuild || part == JobKey::kLibrariesBuild) break;
    return part + 1;
  }
  return JobKey::kParts + 1;
}

}  // namespace

void JobKeys::begin_job(std::vector<JobKey> keys, bool follows_present) {
  const bool is_repeat = !earlier_sizes_.empty() && earlier_sizes_.back() == present_.size() &&
                         std::ranges::equal(std::span(earlier_).last(present_.size()), present_);
  if (follows_present && !present_.empty() && !is_repeat) {
    earlier_.insert(earlier_.end(), present_.begin(), present_.end());
    earlier_sizes_.push_back(present_.size());
  }
  present_ = std::move(keys);
  std::ranges::sort(present_);
  present_.erase(std::unique(present_.begin(), present_.end()), present_.end());

  parts_needed_ = JobKey::kLibrariesBuild;
  std::span<const JobKey> rest = earlier_;
  for (const size_t size : earlier_sizes_) {
    const std::span<const JobKey> job = rest.first(std::min(size, rest.size()));
    for (const JobKey& key : present_) parts_needed_ = std::max(parts_needed_, parts_that_tell_apart(job, key));
    rest = rest.subspan(job.size());
  }
}

// A first job's replacement may come by another path than its predecessor, so only names are compared there.
bool JobKeys::is_for_present_job(const JobKey& key) const {
  const bool has_names = !present_.empty() && (key.is_named || std::ranges::any_of(present_, &JobKey::is_named));
  return (earlier_.empty() && !has_names) || (are_distinct() && any_key_agrees(present_, key, parts_needed_));
}

bool JobKeys::replacements_are_sure() const {
  return earlier_.empty() || (are_distinct() && std::ranges::all_of(present_, &JobKey::is_named));
}

}  // namespace halyard::launcher
