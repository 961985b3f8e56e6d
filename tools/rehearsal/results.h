// What a restarted program prints from a loop's last step on. That is a result, and no word about the restart.
#pragma once

#include <set>

#include "rehearsal/stage.h"

namespace halyard::rehearsal {

// The line without its numbers, which are the words that have a digit, and "nan" and "inf".
Line form_of(const Line& line);

class Results {
 public:
  Results(const Run& undisturbed, const Plan& plan);

  // A number that differs in a run with no restart is compared no further.
  void learn_times(const Run& control);
  // Nor is a form of line that a restart changes before the loop has ended.
  void learn_announcements(const Run& restarted);
  // Those that the undisturbed run did not print.
  std::vector<Line> new_in(const Run& restarted) const;

 private:
  using Columns = std::map<size_t, std::set<std::string>>;  // the values of each number of a form
  using Forms = std::map<Line, Columns>;
  static Forms forms_in(const Run& run);
  bool counts_fewer_steps(const std::string& number, const std::set<std::string>& expected) const;
  bool is_new(const Line& line) const;

  const std::set<Line> lines_;
  const Forms forms_;
  std::set<uint64_t> loop_lengths_;
  Forms timed_;  // the forms that show a time, with the numbers that do not
  std::set<Line> announcements_;
};

}  // namespace halyard::rehearsal
