// The notes on a host's disk that the user has chosen an older checkpoint. See archive/rejection.h.
#pragma once

#include "launcher/store/context.h"

namespace halyard::launcher::store {

// The latest choice of each object, among the names of a disk's notes.
using NotedChoices = std::map<std::pair<record::WorldId, record::ObjectId>, archive::Label>;
NotedChoices choices_among(std::span<const std::string> names);

class ChoiceNotes {
 public:
  explicit ChoiceNotes(const Context& context) : context_(context) {}

  // These two throw if the disk refuses.
  void read(const Disk& disk);
  void write(Disk& disk, const Checkpoint& committed);
  void add_to(std::vector<record::Finding>& findings) const;

 private:
  const Context& context_;
  NotedChoices noted_;
};

}  // namespace halyard::launcher::store
