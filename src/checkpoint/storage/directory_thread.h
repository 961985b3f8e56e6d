// The thread on which an object uses its shared directory. No thread can be called out of a stalled disk, so this one
// owns all that it touches. Once the session has broken it is left behind, and ends when the disk answers. Its files
// are then fenced as those of a paused process are.
#pragma once

#include "base/threads.h"
#include "checkpoint/storage/directory.h"

namespace halyard::checkpoint {

class DirectoryThread {
 public:
  // The thread's only way to the rest of the library. Each call throws once it has been left behind.
  class Link : public archive::Team {
   public:
    virtual void call_back(FunctionRef<void()> body) = 0;
  };
  using Files = std::unique_ptr<archive::SharedDirectory>;
  // It may outlive its caller, so it must own what it captures, but for what it uses only inside `call_back`.
  using Call = std::function<void(Files& files, Link& link)>;

  DirectoryThread(const Session& session, archive::Team& team);
  DirectoryThread(const DirectoryThread&) = delete;
  // Closing the files can stall too, so the thread does that.
  ~DirectoryThread();

  // Throws what `call` does, or else the session's error if the thread is left behind.
  void run(Call call);
  // Null unless they are open, and the thread is idle.
  const archive::SharedDirectory* files() const;
  Duration processor_time() const;

 private:
  class State;

  // Sets the thread going, and waits for it. Returns false if it has left it behind.
  bool take_turn(std::unique_lock<std::mutex>& lock);

  const Session& session_;
  std::shared_ptr<State> state_;
  Thread thread_;  // from the first call on
};

}  // namespace halyard::checkpoint
