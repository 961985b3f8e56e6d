// The creations of groups that this process has refused. Its next with that tag may be a repeat, or one of a later
// group. It is no repeat if the thread has meanwhile made a collective call on the group that it did not get.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "collective/missed_calls.h"

namespace halyard {

// Any thread may use it.
class RefusedCreations {
 public:
  // If `checks` throws, the creation has been refused.
  template <typename Checks>
  auto check_arguments(uint64_t tag, const Checks& checks) {
    try {
      return checks();
    } catch (const Error&) {
      const std::lock_guard lock(mutex_);
      Refused& refused = by_tag_[tag];
      ++refused.missed.most;
      refused.undecided_in = std::this_thread::get_id();
      throw;
    }
  }

  void note_call_on_no_group() {
    const std::lock_guard lock(mutex_);
    for (auto& [tag, refused] : by_tag_) {
      if (refused.undecided_in != std::this_thread::get_id()) continue;
      ++refused.missed.least;
      refused.undecided_in = {};
    }
  }

  // The refusals with this tag count against the group of this name, until one has been made.
  void begin(uint64_t tag, uint64_t name) {
    const std::lock_guard lock(mutex_);
    if (const auto entry = by_tag_.extract(tag)) {
      by_name_[name].least += entry.mapped().missed.least;
      by_name_[name].most += entry.mapped().missed.most;
    }
  }
  MissedCalls missed(uint64_t name) {
    const std::lock_guard lock(mutex_);
    const auto found = by_name_.find(name);
    return found == by_name_.end() ? MissedCalls() : found->second;
  }
  void end(uint64_t name) {
    const std::lock_guard lock(mutex_);
    by_name_.erase(name);
  }
  // After a recovery the program may start afresh, or go on in step with ranks that had no part in it.
  // Or a replacement may yet repeat a refusal. Where `all_are_level`, doubts that were kept would only hide a later
  // miss.
  void note_recovery(bool all_are_level) {
    const std::lock_guard lock(mutex_);
    if (all_are_level) by_tag_.clear(), by_name_.clear();
    for (auto& [tag, refused] : by_tag_) refused = {.missed = {.most = refused.missed.most}};
    for (auto& [name, missed] : by_name_) missed.least = 0;
  }

 private:
  struct Refused {
    MissedCalls missed;
    std::thread::id undecided_in;  // the thread of the latest, until that one has been counted as missed
  };

  std::mutex mutex_;
  std::map<uint64_t, Refused> by_tag_;
  std::map<uint64_t, MissedCalls> by_name_;
};

}  // namespace halyard
