// Which checkpoints a store's disk keeps, and its notes that they were committed. Without those a later job could not
// tell a checkpoint that it misses from one whose writing was cut short.
#pragma once

#include "launcher/store/context.h"

namespace halyard::launcher::store {

class Receipts {
 public:
  explicit Receipts(Context& context) : context_(context) {}

  void inherit(const Checkpoint& checkpoint, bool same_command, const record::Receipt& receipt,
               std::unique_ptr<Space> file);
  // The inherited ones that the leader may still need.
  std::vector<record::Finding> findings() const;

  // These follow each new version of the record.
  void write_new(Disk& disk, uint64_t least_run);
  void drop_old();

  // An object has the files of at most three checkpoints: the two newest, and one that is being saved. Those of other
  // lineages are not this job's to remove.
  bool keeps_files_of(const Checkpoint& checkpoint) const;

 private:
  struct Filed {
    Checkpoint checkpoint;
    record::Receipt receipt;
    std::unique_ptr<Space> file;
    bool inherited = false;
    bool same_command = false;
    bool judged = false;  // whether the job has passed it over
  };

  record::Receipt receipt_for(const record::Saved& saved) const;
  void write(Disk& disk, const record::Saved& saved, uint64_t run);
  void warn_if_passed_over(Filed& filed);

  Context& context_;
  std::multimap<std::pair<record::WorldId, record::ObjectId>, Filed> filed_;
};

}  // namespace halyard::launcher::store
