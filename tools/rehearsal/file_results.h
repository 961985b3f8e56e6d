// What a rehearsal expects of the program's files: all that the runs with no restart have in common.
#pragma once

#include <set>

#include "rehearsal/stage.h"

namespace halyard::rehearsal {

class FileResults {
 public:
  using Paths = std::set<std::filesystem::path>;

  explicit FileResults(const Written& undisturbed);

  // Whatever differs in a run with no restart is compared no further.
  void learn(const Written& control);

  // Of the files that every run writes alike, those that this one has not.
  Paths changed_in(const Written& restarted) const;
  // Of the files to which every run appends the same, those to which this one has appended as much, but other bytes.
  Paths changed_additions_in(const Written& restarted) const;
  // The files of which only the length is known, and to which the first run has written more than the second.
  Paths longer_in(const Written& one, const Written& other) const;
  Paths longer_in(const Written& restarted) const { return longer_in(restarted, undisturbed_); }

  Failure failure(const Disturbance& disturbance, const std::filesystem::path& file, const Written& restarted) const;
  // Says which files have been compared, and which not.
  void report(const Paths& left_in_place) const;
  const Paths& compared_whole() const { return whole_; }

 private:
  const Written undisturbed_;
  Paths whole_, added_;                // their bytes are compared
  Paths whole_length_, added_length_;  // of the same two, the lengths are
};

}  // namespace halyard::rehearsal
