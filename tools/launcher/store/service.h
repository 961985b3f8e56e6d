// A host's store: it keeps the checkpoints of the host's ranks, and shards of other hosts' checkpoints. It outlives the
// ranks and moves data without them. Its work is done on a thread of its own, so no call here waits.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include "archive/asks.h"

#include "base/handles.h"
#include "launcher/core/loop.h"
#include "launcher/core/transport.h"
#include "launcher/record/record.h"
#include "launcher/record/thresholds.h"

namespace halyard::launcher::store {

struct Options {
  Token self = kNoToken;
  record::Timing timing;
  std::string directory;           // --checkpoint-dir, or empty
  std::string command;             // the job's program and arguments, which tell its files from a stranger's
  size_t window = 4 * kMiB;        // HALYARD_CHECKPOINT_WINDOW
  bool forces_resumption = false;  // HALYARD_FORCE_RESUME
};

class Service {
 public:
  // These are called from the loop, never from inside a call of the service.
  struct Listener {
    std::function<void()> on_change;                     // of `report` or `is_writing`
    std::function<void(const std::string&)> on_warning;  // a sentence for the user
  };

  // It subscribes to Channel::kStore and Channel::kShards, and starts no thread until it has work. Throws if the
  // directory cannot hold checkpoints.
  Service(Loop& loop, Transport& transport, const Options& options, Listener listener);
  ~Service();

  // Takes each new version, before any rank that the version places here is started.
  void set_record(const record::Record& record);
  // Takes the socket that came with a rank's Report::kStoreRequest. `incarnation` is World::incarnation.
  // Objects that differ in `series` have nothing to do with each other.
  void serve(Fd socket, record::WorldId world, Incarnation incarnation, Rank rank, uint64_t series = 0);

  // The job's, before any rank starts. A host that founds the job notes them on its disk, or its ranks are refused.
  void note_asks(archive::Asks asks, bool is_founder);
  bool has_asks() const { return has_asks_; }

  // For HostReport::store.
  record::StoreReport report();
  // If ranks here wait for a save or a restore in vain, what is wrong with this host.
  std::string_view obstacle_to(record::WorldId world, Incarnation incarnation);
  // How often it has found no memory for a part or a shard.
  uint64_t count_shortages() const;
  // This host's disk has yet to be told of the latest record. A launcher that has the time does not exit yet.
  bool is_writing() const;
  // A launcher that is cut off does not know whether its job lives, and so must keep no other out of a directory.
  void drop_claims();
  // The job has ended with 0. This alone may wait for a disk, for a few seconds.
  void mark_finished();

 private:
  class Worker;
  std::unique_ptr<Worker> worker_;
  bool has_asks_ = false;
};

}  // namespace halyard::launcher::store
