// Reads one process's status page, with no help from that process. The page may be another user's, and forged. That
// user can change it at any moment, so everything is copied first, and then checked.
#pragma once

#include "base/handles.h"
#include "inspect/snapshot.h"

namespace halyard::inspect {

class Reader {
 public:
  // Nothing if the file is not a whole page of this version. The reader keeps the page, though not the descriptor, so
  // it can still be read when the process has gone.
  static std::optional<Reader> open(const Fd& file, std::optional<pid_t> pid = {});

  pid_t pid() const { return pid_; }
  uid_t owner() const { return owner_; }
  const ProcessInfo& facts() const { return facts_; }
  const Secret& secret() const { return secret_; }
  // Whether the other page is of the same job. Only someone who has the job's secret can make that so.
  bool shares_job_with(const ProcessInfo& facts, const Secret& secret) const;
  std::vector<HostRecord> hosts() const;

  const Counters& counters() const { return page().counters; }
  GridRecord grid() const { return page().grid.load(); }  // unchecked
  Snapshot read(Detail detail) const;

 private:
  Reader(Mapping mapping, uid_t owner, std::optional<pid_t> pid);

  const StatusPage& page() const { return *reinterpret_cast<const StatusPage*>(mapping_.data()); }
  void read_summary(Snapshot& snapshot) const;
  void read_waits(Snapshot& snapshot) const;
  std::optional<uint64_t> read_word(const WaitRecord& wait) const;
  std::vector<Event> read_events(size_t most) const;

  Mapping mapping_;
  ProcessInfo facts_;
  Secret secret_;
  uid_t owner_;
  pid_t pid_;
};

}  // namespace halyard::inspect
