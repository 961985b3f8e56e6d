// A rank that a context has used may fail, and be in no group that this process will ever recover. Its failure then
// fails each thread's quiets until that thread has been told of it, and the process has then recovered some other
// group. A thread that makes its first call after that had no part in the use, and is not concerned.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "agent/lost_replies.h"

namespace halyard {

class UnsettledRanks {
 public:
  // Whether some threads have settled with that rank's failure, but not the calling one.
  bool concerns_this_thread(Rank rank) const;
  // A quiet of the calling thread has reported that rank. With no memory to note it, its next quiet does so again.
  void note_told(Rank rank) noexcept;
  // The process has recovered a group, which settles what its threads were told. `take_use` says whether the context
  // has used that rank since a thread last settled with it, which concerns every other thread anew, and forgets that
  // use.
  void settle(FunctionRef<bool(Rank)> take_use) noexcept;
  void forget(Rank rank);

 private:
  struct Settled {
    std::set<OwnerThread> threads;
    uint64_t first_newcomer = 0;  // as Caller::ordinal
  };

  mutable std::mutex mutex_;
  std::map<OwnerThread, Rank> told_;
  std::map<Rank, Settled> settled_;
};

}  // namespace halyard
