// One checkpoint object's dealings with the declared files. It follows the object's calls, to know which of them is the
// point of the restored save, and which will be that of the next.
#pragma once

#include "archive/part.h"
#include "checkpoint/files/declared/declared_files.h"
#include "checkpoint/session/agreement.h"

namespace halyard::checkpoint {

class DeclaredLoop {
 public:
  DeclaredLoop(const Session& session, DeclaredFiles& files) : session_(session), files_(files) {}
  DeclaredLoop(const DeclaredLoop&) = delete;
  ~DeclaredLoop() { files_.forget(session_.identity()); }

  static bool names_any(const archive::NotesOfParts& saved);
  // Collective after a recut. It leaves an error with `agreement` if saved bytes are nowhere. `plain_lengths` has those
  // of the undeclared files at that save, in case the program declares one of them now.
  void compare(Agreement& agreement, const archive::NotesOfParts& saved,
               const std::map<std::string, uint64_t>& plain_lengths, bool is_recut, bool is_of_this_job);
  // After that, unless the loop starts from its initial state.
  void restore(uint64_t step, bool has_body);
  void start();
  // As the restored save has noted it, until the first call.
  bool are_shared() const { return saved_ && saved_->are_shared; }
  // Instead of either.
  void put_back();

  void on_call(uint64_t step, bool is_step) {
    if (phase_ != Phase::kInSteps) on_rare_call(step, is_step);
    call_ = {step, is_step};
    if (is_step) latest_step_ = step;
  }
  // The program's buffers have been flushed.
  DeclaredSave begin_save(const ClosedFiles::Sight& sight);
  void finish();
  void interrupt();

 private:
  enum class Phase : uint8_t { kBeforeAnyCall, kAtFirstStep, kInSteps, kAfterASaveByHand };
  using Point = DeclaredNotes::Point;

  void share_after_recut(Agreement& agreement);
  void on_rare_call(uint64_t step, bool is_step);
  Point point_of_call() const;

  const Session& session_;
  DeclaredFiles& files_;
  std::optional<DeclaredNotes> saved_;  // as they were restored, until the first call
  DeclaredFiles::Restored found_;
  Phase phase_ = Phase::kInSteps;
  uint64_t first_step_ = 0;
  std::optional<Point> awaited_;  // until the call of that kind has come
  bool had_step_calls_ = false;   // before the restored save
  struct {
    uint64_t step = 0;
    bool is_step = false;
  } call_;
  std::optional<uint64_t> latest_step_;  // of a step call
};

}  // namespace halyard::checkpoint
