// The contact logs of one incarnation's ranks on this host.
#pragma once

#include "bootstrap/contact_log.h"
#include "launcher/record/old_ranks.h"

namespace halyard::launcher {

class ContactLogs {
 public:
  explicit ContactLogs(Time now) : began_at_(now) {}

  // Returns whether it can be used. A rank's next log comes only after it has ceased to write its last.
  bool add(Rank rank, const Fd& file, Time now);
  bool has_all(size_t tables_given) const { return added_ == tables_given; }
  // Once every rank has gone. Each that was given a table of ranks may have talked to the others.
  record::Contacts read(size_t tables_given) const;

 private:
  Time began_at_;
  size_t added_ = 0;
  std::map<Rank, ContactLog> logs_;
  record::Contacts earlier_;  // of a script's earlier programs
};

}  // namespace halyard::launcher
