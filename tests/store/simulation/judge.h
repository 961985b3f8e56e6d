// Holds the stores to the record, at every step of a simulated job. Group judges what the ranks are told: that a
// restore gives all of them the latest saved state, whole, and never "nothing" or an older one in silence.
#pragma once

#include "launcher/store/store.h"
#include "store/simulation/media.h"

namespace halyard::launcher::store {

class Judge {
 public:
  // A checkpoint never changes, is committed only in an open incarnation, and gives way only to a newer one, or
  // with a warning to the one before.
  void note_version(const record::Record& before, const record::Record& after);
  // From its commit until it is superseded, each holder has its shard, and on its disk if that was reported.
  void check_holder(Token host, const Store& store) const;
  // Marks the files of what that version has just committed on the disks.
  static void note_commits(const record::Record& before, const record::Record& after, FakeDisk& disk);
  // Of what other jobs have committed, a job removes only its own ancestors, done tasks and inner loops.
  static void check_removals(const record::Record& record, FakeDisk& disk);
  // No live checkpoint needs a host that has been let go.
  void check_leaver(Token host, const record::Record& record) const;

  bool may_go_back = false;  // the test has damaged a checkpoint

 private:
  struct Owed {
    ShardId id;
    bool on_disk;
  };

  void check_commit(const record::Record& before, const record::Record& after, const record::Saved& saved);

  std::map<CheckpointId, std::pair<uint64_t, uint64_t>> steps_and_digests_;
  std::multimap<Token, Owed> owed_;
};

}  // namespace halyard::launcher::store
