// The asks on this host's disk. See archive/asks.h. Both functions may wait for the disk.
#pragma once

#include <fmt/format.h>

#include "archive/asks.h"
#include "launcher/store/store.h"

namespace halyard::launcher::store {

class AskNotes {
 public:
  explicit AskNotes(std::filesystem::path directory) : directory_(std::move(directory)) {}

  void add(std::span<const archive::Ask> asks) try {
    if (!directory_.empty()) all_ = note_asks(directory_, asks);
  } catch (const std::system_error& error) {
    if (!asks.empty()) error_ = error.what();  // the search reports a disk that cannot be read
  }

  StoreAnswer serve(const StoreRequest& asked) {
    if (asked.ask.date != 0) add({&asked.ask, 1});
    if (!all_) add({});
    if (!error_.empty())
      return refusal(
          HALYARD_NO_RESOURCES,
          fmt::format("--resume-step cannot be recorded in {}: {}; put that right, and give the option again",
                      directory_.c_str(), error_));
    if (!all_ || asked.count >= all_->size()) return {};
    return {.count = all_->size(), .ask = all_->at(asked.count)};
  }

 private:
  const std::filesystem::path directory_;
  std::optional<archive::Asks> all_;
  std::string error_;
};

}  // namespace halyard::launcher::store
