// The background part of saving one checkpoint. The snapshot has been taken already.
//
// Each member sends its shards to their holders, receives those that it is to hold, writes its file if there is a
// directory, and votes. The checkpoint is saved when the vote ends, since every member has then done all of that.
#pragma once

#include "checkpoint/move_consent.h"
#include "checkpoint/store.h"

namespace halyard::checkpoint {

// A member's failure to write its file, in one word that members can merge by taking the maximum. 0 means none.
struct DiskError {
  DiskError() = default;
  DiskError(GenerationId id, Member member, int error_number)
      : word(sequence_of(id) << 32 | static_cast<uint64_t>(member) << 8 | (error_number & 0xff)) {}

  Member member() const { return static_cast<Member>(word >> 8 & 0xffffff); }
  int error_number() const { return static_cast<int>(word & 0xff); }

  uint64_t word = 0;
};

// Collective. Sends the generation's shards, and gives it those that this member is to hold. Only what has changed
// since `previous` is sent, if there is one.
void spread(Messenger& messenger, Store& store, const ShardMap& shard_map, Generation& generation,
            const Generation* previous);

class Save {
 public:
  struct Outcome {
    Tolerance tolerance;  // this and the next are the same at every member
    DiskError disk_error;
    Duration processor_time{};
    uint64_t progress = 0;  // as in Position
  };

  // Starts to save `store.pending`. `leaves_others`: this member is about to move, and some others are not. `consent`
  // must outlive the save.
  Save(Store& store, std::shared_ptr<Session> session, std::shared_ptr<const ShardMap> shard_map, bool leaves_others,
       int hosts_that_job_survives, MoveConsent& consent);

  bool is_done() const { return task_.is_done(); }
  // Returns when the checkpoint has been saved.
  Outcome wait();
  void wait_for(Duration time) { task_.wait_for(time); }

 private:
  void run(Messenger& messenger);
  std::span<const uint64_t> own_directories(const Session& session) const;
  int write_file(const Session& session) const;
  bool has_earlier_file() const;
  bool keeps_larger_file() const;
  void commit_file(const Session& session) const;

  // After a failure the thread may outlive its session, blocked on a disk. So of the store it uses only what never
  // changes and the pools, and it has its own copies of the rest.
  Store& store_;
  std::shared_ptr<Generation> generation_;
  const std::shared_ptr<const Generation> previous_;  // may be null
  const GenerationId previous_in_directory_;
  const GenerationId older_in_directory_;  // than that
  const GenerationId without_room_;        // as in History
  const FileName file_;
  const bool directory_is_local_;
  const std::shared_ptr<const ShardMap> shard_map_;
  const bool leaves_others_;
  const int hosts_that_job_survives_;  // as far as this member has heard; the vote takes the least
  MoveConsent& consent_;
  Outcome outcome_;
  BackgroundTask task_;  // last, since it starts the thread
};

}  // namespace halyard::checkpoint
