// The collective steps of a restore. A member's own error, such as an unreadable directory, is carried by the next step
// and thrown at every member, with its message. So all leave the restore at the same point, and all can say why.
#pragma once

#include "checkpoint/session/session.h"

namespace halyard::checkpoint {

class Agreement {
 public:
  explicit Agreement(Group& group, std::optional<Error> error = {}) : group_(group), error_(std::move(error)) {}

  // Runs work that needs no other member, and keeps its error for the next collective step.
  void attempt(FunctionRef<void()> work);

  // `Words` is a uint64_t, or a struct or array of them.
  template <typename Words>
  void maximum(Words& words) {
    maximum_of_each(Messenger::words_of(words));
  }
  void maximum_of_each(std::span<uint64_t> words);
  // Call it before a result that is likely to make the program exit. A member that exited at once could otherwise take
  // the result with it, and the rest would report only that exit.
  void wait_until_all_know();

 private:
  [[noreturn]] void throw_everywhere();

  Group& group_;
  std::optional<Error> error_;
};

}  // namespace halyard::checkpoint
