// Keeps on this host's disk what HALYARD_SAME_WORK has said of any checkpoint that the job has taken up.
#pragma once

#include "archive/patience.h"
#include "archive/same_work.h"
#include "launcher/record/record.h"

namespace halyard::launcher::store {

class SameWorkNotes {
 public:
  explicit SameWorkNotes(std::filesystem::path directory) : directory_(std::move(directory)) {}

  const std::vector<SameWork>& known() const { return known_; }

  // It may wait for the disk.
  void follow(const record::Record& record) {
    if (directory_.empty()) return;
    if (!std::exchange(has_read_, true)) archive::if_possible([&] { known_ = archive::read_same_work(directory_); });
    for (const auto& [world, stored] : record.catalog.worlds)
      for (const auto& [id, object] : stored.objects) note(object);
  }

 private:
  void note(const record::StoredObject& object) {
    if (!object.choice.requester || !object.choice.requester->is_same_work || !object.is_accepted()) return;
    const CommandIdentity earlier = object.saved->checkpoint.command.identity();
    const SameWork commands{earlier.key(), object.choice.requester->command.key()};
    const bool may_differ =
        object.saved->checkpoint.command.has_only_words() || difference(earlier, object.choice.requester->command);
    if (!may_differ || std::ranges::count(known_, commands) != 0) return;
    known_.push_back(commands);
    archive::if_possible([&] { archive::note_same_work(directory_, commands); });
  }

  const std::filesystem::path directory_;
  std::vector<SameWork> known_;
  bool has_read_ = false;
};

}  // namespace halyard::launcher::store
