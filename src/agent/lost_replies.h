// The replies to one context's non-blocking requests that will never come: their rank has failed, or a failed quiet has
// cancelled them. Their destinations were not filled, so no thread's quiet may succeed before that thread has been
// told.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/error.h"
#include "base/function_ref.h"
#include "link/operation.h"

namespace halyard {

// A number for the calling thread that is never used again. A pthread_t would not do, since a later thread can get it.
OwnerThread this_owner_thread();

// Each thread is told of a loss once. The loss is forgotten when the thread that made the request has been told. If
// that thread has ended, the first whose quiet fails for this reason alone is told in its place.
class LostReplies {
 public:
  void add(OwnerThread owner, Rank rank, const Error& cause) { losses_.insert_or_assign({owner, rank}, Loss{cause}); }

  // For a quiet of the chosen ranks that would otherwise succeed: the error that this thread must be told, if any.
  std::optional<Error> take_untold(FunctionRef<bool(Rank)> chosen);
  // This thread is being told in another way that its operations with the chosen ranks may not have completed.
  void note_told(FunctionRef<bool(Rank)> chosen);

 private:
  struct Loss {
    Error cause;
    std::set<OwnerThread> told;
  };
  std::map<std::pair<OwnerThread, Rank>, Loss> losses_;
};

}  // namespace halyard
