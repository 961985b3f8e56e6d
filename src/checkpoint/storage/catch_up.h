// Writes an object's latest save to the directory that it has skipped, when the job may be about to end: at a move, and
// when the object's work is done. A move finds the program in any loop, or in none, so this needs nothing of its
// threads.
//
// After each such save a thread waits at every member, until it wants the write or the object's next save comes. Each
// then votes once, and they write only if all want to. So members that hear of a move at different times stay in step.
#pragma once

#include "checkpoint/storage/storage.h"

namespace halyard::checkpoint {

// What those of one process share.
class CatchUps {
 public:
  // The process stands still for that move, so all are to write. Returns whether they have ended.
  bool finish_for(uint64_t move) {
    stands_for_ = move;
    return waiting_ == 0;
  }

 private:
  friend class CatchUp;

  std::atomic<uint64_t> stands_for_ = 0;
  std::atomic<int> waiting_ = 0;
};

class CatchUp {
 public:
  CatchUp(CatchUps& all, Session& session, Storage& storage, const std::atomic<uint64_t>& present_step)
      : all_(all), session_(session), storage_(storage), present_step_(present_step) {}
  CatchUp(const CatchUp&) = delete;
  // If this member has voted, and the others have not, this breaks the group.
  ~CatchUp();

  // Collective, after each save or restore. It does nothing if the directory has the latest.
  void begin();
  // Before the next one. Returns whether this member had asked for the write, which may then be using the object's
  // messenger.
  bool decline();
  // Before that uses the storage. Throws if the session has broken.
  void join();

  void ask();
  // Collective. Returns why the directory still lacks the latest save, if it does.
  std::optional<Error> finish();

 private:
  enum class Stance : uint8_t { kUndecided, kWants, kDeclines, kLeaves };

  Stance decide(Stance stance);
  Stance await_decision();
  void vote_and_write(bool wants);

  CatchUps& all_;
  Session& session_;
  Storage& storage_;
  const std::atomic<uint64_t>& present_step_;
  Messenger messenger_{session_, Topic::kCatchUp};
  std::mutex mutex_;
  std::condition_variable decided_;
  Stance stance_ = Stance::kDeclines;
  std::optional<Error> error_;
  std::unique_ptr<BackgroundTask> task_;  // last, so that it is joined first
};

}  // namespace halyard::checkpoint
