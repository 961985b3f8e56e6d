// The inputs of one checkpoint object: its own, those of the loops around it, and the job's.
#pragma once

#include <memory>

#include "archive/part.h"
#include "base/settings.h"
#include "checkpoint/session/unanimous.h"

namespace halyard {
struct Launch;
}

namespace halyard::checkpoint {

class Agreement;
class Session;

// Collective. Fills in their sizes and digests. Members that name one large file each read a share of it.
void read_inputs(Agreement& agreement, const Session& session, std::span<archive::Input> inputs);
// Of the job. It does not throw.
bool was_changed_since_the_start(const archive::Input& input, const Launch& launch);
struct InputDates {
  uint64_t outline = 0;  // as in InputListing, if that has been the same since the start, and any change would alter it
  int64_t changed_at = 0;
};
InputDates dates_of_input(const std::filesystem::path& path);

class DeclaredInputs {
 public:
  // `outer` is that of the innermost loop around the object, if any, which has read its inputs already.
  DeclaredInputs(const Settings& settings, const DeclaredInputs* outer);

  void add(const std::filesystem::path& path, const std::filesystem::path& directory);
  // It is true, too, if the program has said that there are none.
  bool are_declared() const { return are_declared_; }

  // Members merge these by taking the maximum of each word.
  struct Vote {
    uint64_t needs_others = 0;  // members that name one large file each read a share of it
    Unanimous lists{};
  };
  // Reads what this member can by itself.
  Vote begin_to_read(const Session& session);
  // Collective, with the merged vote. It takes no round if all have the same inputs, and have read them.
  void finish_reading(Agreement& agreement, const Session& session, Vote vote);
  archive::Provenance provenance(JobId job) const { return {job, all_inputs_, inputs_}; }

 private:
  void note(const std::string& path);
  Unanimous check_what_was_read(const Settings& settings) const;
  void compare_with_survey(const Settings& settings) const;

  archive::Inputs inputs_;
  size_t known_ = 0;  // so many of the first have been read
  uint64_t all_inputs_ = 0;
  bool are_declared_ = false;
};

}  // namespace halyard::checkpoint
