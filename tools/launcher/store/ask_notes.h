// The asks of this job, and those on this host's disk. See archive/asks.h.
#pragma once

#include <fmt/format.h>

#include <algorithm>

#include "archive/asks.h"
#include "launcher/store/store.h"

namespace halyard::launcher::store {

struct JobAsks {
  archive::Asks asks;
  bool must_last = false;
};

// Each function may wait for the disk.
class AskNotes {
 public:
  explicit AskNotes(std::filesystem::path directory) : directory_(std::move(directory)) {}

  void add(const JobAsks& own) {
    if (own.must_last && !directory_.empty())
      note(own.asks);
    else
      in_memory_ = own.asks;
  }

  StoreAnswer serve(const StoreRequest& asked) {
    if (asked.ask.date != 0) note({&asked.ask, 1});
    if (!has_read_) note({});
    if (!error_.empty())
      return refusal(
          HALYARD_NO_RESOURCES,
          fmt::format("--resume-step or --redo cannot be recorded in {}: {}; put that right, and give the option again",
                      directory_.c_str(), error_));
    const size_t count = on_disk_.size() + in_memory_.size();
    if (asked.count >= count) return {};
    const bool is_on_disk = asked.count < on_disk_.size();
    return {.count = count, .ask = is_on_disk ? on_disk_[asked.count] : in_memory_[asked.count - on_disk_.size()]};
  }

 private:
  void note(std::span<const archive::Ask> asks) try {
    if (!directory_.empty()) on_disk_ = note_asks(directory_, asks);
    for (const archive::Ask& each : asks)
      if (directory_.empty() && std::ranges::count(in_memory_, each) == 0) in_memory_.push_back(each);
    has_read_ = true;
  } catch (const std::system_error& error) {
    if (!asks.empty()) error_ = error.what();  // the search reports a disk that cannot be read
  }

  const std::filesystem::path directory_;
  archive::Asks on_disk_;
  archive::Asks in_memory_;
  bool has_read_ = false;
  std::string error_;
};

}  // namespace halyard::launcher::store
