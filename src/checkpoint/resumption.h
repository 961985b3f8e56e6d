// Whether a checkpoint is of this work's input. Its command has been compared already.
//
// Declared inputs must be the same. With none, the library cannot tell an interrupted job from one that is run again on
// an edited file, except that the first has not ended with 0. So a finished checkpoint is refused, and any other is
// restored with a note.
#pragma once

#include "checkpoint/former_inputs.h"
#include "checkpoint/storage/storage.h"

namespace halyard::checkpoint {

class Resumption {
 public:
  // `own` is what this job saves. `are_inputs_declared` is the same at every member.
  Resumption(const Session& session, const Options& options, archive::Provenance own, bool are_inputs_declared)
      : session_(session), options_(options), own_(std::move(own)), are_inputs_declared_(are_inputs_declared) {}

  // Of the job that saved the checkpoint. Members merge these by taking the maximum of each word.
  struct Vote {
    static Vote of(const Storage::Loaded& loaded);

    uint64_t exists, job, all_inputs, has_former_inputs;
  };
  // If that holds at every member, `judge` has nothing to do.
  static bool is_beyond_doubt(const Storage::Loaded& loaded, const archive::Provenance& own,
                              const FormerInputs& former);
  // Before any memory is changed. Throws if this member refuses the checkpoint.
  void judge(const Storage::Loaded& loaded, const Vote& found);
  // Collective, and likewise. Returns those inputs as they are now.
  archive::Inputs judge_former_inputs(const Storage::Loaded& loaded, const Vote& found, const FormerInputs& former,
                                      Agreement& agreement) const;
  // Once every member goes on, from that or afresh.
  void accept() const;
  bool is_of_earlier_run(const Storage::Loaded& loaded, const Vote& found) const;

 private:
  std::optional<std::string> other_input(const archive::Provenance& saved, bool is_recut) const;
  void object_to_input(const Storage::Loaded& loaded, const Vote& found, const std::string& words) const;
  bool is_finished() const;
  void mark_at_end(JobId saver) const;

  const Session& session_;
  const Options& options_;
  const archive::Provenance own_;
  const bool are_inputs_declared_;
  std::optional<JobId> unchecked_saver_;  // the earlier job whose checkpoint is restored with no input compared
  uint64_t step_ = 0;
};

}  // namespace halyard::checkpoint
