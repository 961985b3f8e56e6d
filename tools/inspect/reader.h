// Reads one process's status page, with no help from that process.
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
  const ProcessInfo& facts() const { return page().facts; }
  const Secret& secret() const { return page().secret; }
  std::vector<HostRecord> hosts() const;

  Snapshot read(Detail detail) const;

 private:
  Reader(Mapping mapping, pid_t pid) : mapping_(std::move(mapping)), pid_(pid) {}

  const StatusPage& page() const { return *reinterpret_cast<const StatusPage*>(mapping_.data()); }
  void read_summary(Snapshot& snapshot) const;
  void read_waits(Snapshot& snapshot) const;
  std::optional<uint64_t> read_word(const WaitRecord& wait) const;
  std::vector<Event> read_events(size_t most) const;

  Mapping mapping_;
  pid_t pid_;
};

}  // namespace halyard::inspect
